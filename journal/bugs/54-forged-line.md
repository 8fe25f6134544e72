# 54. One forged frame held a payment for up to two days
**State:** partly fixed. It holds one for under an hour, unless the relays at the payer's home have truly run dry.

## How it showed
`docs/threats.md` admitted it. A member tells the square of a long line of batches, and a payer who goes home with a payment pending holds it there.

## Cause
The line is hearsay, and on its word alone a payment waited an hour and a half, or five hours and more on a narrow band. For two days the handset then tried a silent payee only hourly.

## Fix
Hearsay alone holds a payment for 40 minutes, which with the longest line that can be told of is within an hour (`wallet/admission.rs`). All that lasts longer needs the relays' present word that they are pressed, and a forgery of that dies in 15 minutes, or 48 for word of a jam.

Tried and failed: ending every hold at 40 minutes. On `market-day-one-channel --seed 901` that left 1,915 payments unpaid at 36 hours, against 159 before and 200 with the fix (one run each).

## Tests
`overload::a_forged_line_holds_a_payment_that_is_taken_home_for_an_hour_at_most` replaces one that allowed an hour and a half. `narrow_band::one_who_goes_home_from_a_line_pays_within_the_hour_if_the_relays_there_are_at_ease` replaces one that demanded a hold of over an hour and allowed six.
The hourly tries have no test of their own.

## Cost
In that run 3,479 texts were left, against 4,126 before. `market-day-double`, where a wide band has real lines, was not measured.

## What is left
While the relays at home are truly pressed, a payment that a forged line sent home waits for them to ease, as one from a true line does, for two days at most. The member can release it, or restart the handset.
`overload::a_forged_line_holds_no_payment_for_over_an_hour_though_the_relays_at_home_are_pressed` is expected to fail.
