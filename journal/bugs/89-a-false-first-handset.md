# 89. A payment was released unasked on a handset that had falsely been called the household's first
**State:** fixed since by [holding the request](221-held-requests.md). What follows is how it stood before.

## How it showed
The account's very first order had been signed by a blank handset. Another was then set up with `harrow recover --first`. A payment was keyed in on it, and it restarted before it had heard from its ward. The payment was released.

## Cause
A first handset is like a backup from the day that the account was opened. It met a takeover at its open number, and released what was pending, as a lost handset must.

## Fix
None is possible on the handset. Take a true first handset that is lost with a payment pending, before it has heard from its ward. A blank one takes over, the member pays again, and the first comes back.
It has the same disk and meets the same certificate, and there the payment must be released, or it is made twice. Only the order of two events on two devices differs, and bug 5 found the date wrong about that both ways.
To trust no `--first` at all would make this the blank handset's case, which pays twice in the other history. To take no payment until the ward has answered would stop a newcomer who is out of reach.

The members' guide now says what a false answer costs.

## Tests
In `crates/ledger/tests/stories/restarting_handsets.rs`: `a_payment_on_a_handset_that_is_falsely_called_the_first_outlives_a_restart` is expected to fail.
`what_was_pending_on_a_true_first_handset_is_not_paid_once_another_has_taken_over` is the other history.

## Cost
None.

## What is left
All of it. It takes the false answer, an account that began on a blank handset, and a restart or 15 minutes before the ward is reached. The payment has `taken_over`, and the page and the command line say to pay again.
