# 85. A routine scrub showed a checked balance as unchecked, and its handset as unsettled
**State:** fixed.

## How it showed
`harrow sim` exited with 3 on half of the seeds of `hamlet-rush` and on 4 of 16 of `hamlet-storm`, whose records were clean.

## Cause
Some time after each start a handset [fetches proof](../../docs/recovery.md#after-a-handset-starts) of a disk that summaries have already borne out. It used the fields that say there is cause for doubt, so the balance went back to unchecked until the proof came.
That takes a few minutes, or hours if the question is put off for busy relays. Among 80 members one scrub begins about every ten minutes, so a valley was seldom at rest as a whole.

## Fix
A scrub is as prompt as before, but one that begins on a checked balance is counted as upkeep, like a witness's hourly comparison. The balance was called checked a moment earlier, on evidence that still stands.
No member's request waits for it, and the same handset was called settled while the scrub was still to come.

It stops being upkeep as soon as there is anything to it: a payment needs the statement, the answer is inexact, the fence meets another order, or the question has to be sent a second time. A fence that is sent again unsettles the handset, and leaves its balance checked.
So a scrub that cannot finish still shows. A shared fence is counted in the same way. A scrub that begins before the summaries have agreed is what checks the balance, and counts as before.

## Tests
`a_routine_scrub_puts_nothing_in_doubt_unless_it_goes_unanswered` in `crates/ledger/tests/stories/restarting_handsets.rs`. [58](58-jams.md) has the runs of both scenarios.

## Cost
Nothing on the air. If all the summaries were wrong, the old balance is called checked until the scrub's answer comes, where it used to be until the scrub began.

## Review
Every cause for doubt goes through `Drawer::doubt` or sets `fence_at`, but for one. A replacement's [lease](33-stale-balances.md) did not run out while any question was open, and a scrub's question waits out a market however long.
Its balance was then called checked with no limit. The lease now ignores a routine question: `a_routine_scrub_that_is_put_off_does_not_keep_a_replacements_balance_checked` in `lost_handsets.rs`.

`harrow sim` can end with a routine question or a fence's first try still out, and with nothing that a member waits for. Its early stop ignores hop acks, but not the frames that they answer, and still needs every node to be settled.

A later reader attacked that change. It holds, but the lease could be renewed falsely in four other ways, which are [bug 105](105-false-leases.md).
