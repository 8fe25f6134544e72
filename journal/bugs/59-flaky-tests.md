# 59. Tests failed now and then on a busy machine

**State:** partly fixed. Four races are mended. Two failures, each seen once, have not been traced.

## How it showed
`phones.test.js` failed in 2 runs of 7, `founding.test.js` in 1 of 7, and `lost.test.js` in 1 of 49. Later, `a_machine_that_dies…` failed once on a machine at twice its capacity.

## Cause
The first sent a request from a page that was about to reload. The second asked the network for new members before the admission had reached the relays, and a second question was then ignored ([43](43-stale-charter.md)).
The last counted all of a rehearsal's processes, and then waited for eleven fewer. By reading, that count can be taken while other nodes are still starting.

## Fix
The first waits for the reload, and the second asks again, which the handset now heeds. The last waits until the dying machine's own processes are up, and then until none of them is left.

## Tests
Those tests themselves. No limit or seed was changed.

A later reading saw `a_new_relay_is_not_taken_for_a_wiped_one…` fail once, with "is running already". It starts a node twice in one process, and the first had given up its lock on the folder only by closing the file.
By reading, another test was starting `tar` just then, and that child held a copy. The lock is now released outright: `a_claim_ends_though_a_copy_of_its_file_is_still_open` in `daemon/src/folder.rs`.

## Cost
None.

## What is left
The first story of `lost.test.js` has not failed again, so there is no failing case to keep as a test. At `7b2ac43` it passed 79 times out of 79, on an overloaded machine.
Nothing was kept of the one failure, so its cause is unknown, and may or may not be among the bugs that have been mended since.

`a_deadlocked_account_says_so…` failed once on an overloaded machine, in a tree with unfinished changes: `harrow steward audit --json` printed nothing, and the test did not keep its error. It does now. It then passed twelve times out of twelve, eight of them side by side.
