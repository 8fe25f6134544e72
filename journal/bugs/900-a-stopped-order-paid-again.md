# 900. A stopped standing order paid again after a restore

**State:** fixed.

## How it showed

A model, testing restores, saved a backup while a takeover was under way, stopped the order, and restored it. It paid unasked. So did an old image of the card that had missed no payment.

## Cause

A row that was saved during a takeover named no tenure, and that stood for whichever came next, on any disk. And a stop left no trace outside the disk.

## Fix

`Consent` names the run whose takeover it was given in, and any other run reads it as lacking. Rows of 0.6.0 that named no tenure come up paused. A stop or a change has a void signed, and an instalment that nobody has asked for is keyed in only once a claim has shown the disk to be current.

## Tests

`stories/standing_orders.rs`, and `a_consent_given_during_a_takeover_holds_in_that_run_and_that_takeover_alone`.

## Cost

One void for each stop or change. After a start with no mark, the claim comes a minute before the instalment, and not with it.

## Left

An image that is put back, with no mark, before the stop's void has been certified cannot know of it: nothing has left the lost disk.
