# 156. A payment keyed in just after a start with a wrong clock was left out of the payee's total for the day
**State:** fixed.

## How it showed
A tester of the clients found it on real processes. Customers whose clocks were from 30 minutes to 10 hours wrong switched on and paid at once. A till that was not yet checked listed two of the four as *earlier payments*, and all four if the customer heard nothing for 45 s. A replaced till also refused to refund them.

## Cause
A batch was stamped by the handset's own clock if no relay had given the date yet. It waited in the mesh until one had, and then left with the false stamp, by which a till tells old payments from new.

## Fix
When a relay first gives the date, a clerk takes back each batch that it had stamped over a minute wrong, and stamps its orders afresh (`stamp_afresh` in `wallet/clerk/dispatch.rs`). No relay can have opened such a batch. Waiting for the date before stamping was not chosen, since it is the wish to send that makes a handset ask for it.

## Tests
`a_payment_that_is_keyed_in_before_a_relay_has_given_the_date_bears_that_date` in `sim/tests/beliefs.rs` fails without the fix. The first case was run again.

## Cost
None on the air.

## A relay with a wrong clock too
A tester showed on real processes that 7 payments of 60 were still listed as earlier ones, when one relay had restarted with a wrong clock at the same moment as the customers. A handset that hears only that relay takes its date, and the relay carries the batch.
The handset cannot tell that date from the true one. To wait for a second relay would stop every village that hears only one, so that was not built. No money is lost: the payment is in the balance, and only out of the day's total.
`and_the_true_one_though_a_relay_has_started_with_a_wrong_clock_too` failed on 13 seeds of 30 in 0.2.0, and on 8 of 59 in 0.3.0. In seven of those eight the two clocks had the same error, so the handset never had to ask the time.

The first witness that could vote now sends such a batch back with the date (`Misdated`), and the clerk submits it again. That witness is awake, so it has heard four peers. It does so once for a batch, and the clerk keeps its first copy, so a false word costs one tour.
The test passes, with those eight seeds. The limit is 25 minutes, since an honest batch can be nearly that old. A smaller error can still have a payment listed as an earlier one at a till that has just started, but it counts in the day.
The rule is off during a market or a jam, where a second trip would cost too much.
