# 10. A client that repeated a payment's id after a restore paid twice
**State:** partly fixed. The pages and the command line are safe, and so is any client that sends `start`.

## How it showed
It was found by reading. The test of bug 9 shows it: with the disk from before the first try, the same id was keyed in as a new payment.

## Cause
Only the disk knew the id, and a handset cannot tell that its disk is old.

## Fix
The status has a `start`, drawn at random by each process, and again if its database comes back with a shorter feed.
A payment may name the `start` from before its first try. If that is not the present one and the id is unknown, the answer is 409, "cannot tell".
The pay page remembers it in the browser, and `harrow pay` prints it with its advice.

## Tests
`commands.rs`, as for bug 9. `tests/browser/paying.test.js`: "a second try on a handset that has lost the first…".

## Cost
A new optional field. If the power fails before a first try is saved, the second is answered "cannot tell", where it used to be paid.

## What is left
A client that sends no `start` is paid again, as is `harrow pay --id` with no `--start`. Its repeat looks exactly like a new payment, so the only other cure
is to put every id in the ledger. Whoever writes a client should send `start`, as `docs/api.md` says.
`an_id_with_no_start_is_not_paid_again_on_an_old_disk` in `commands.rs` is expected to fail.
