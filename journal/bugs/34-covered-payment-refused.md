# 34. A payment that the checked balance covered was refused
**State:** fixed.
## How it showed
A payer's handset died before delivering a certificate. A later statement counted that payment, so the payee's balance showed it, but spending it was refused.
## Cause
The upper bound on takings was what the till held plus what it could have forgotten at its start. A payment that never came is neither, so the upper bound fell below the lower.
## Fix
The upper bound is never less than what statements have proved (`Drawer::held_with`).
## Tests
`stories/spending_takings.rs`: `a_payment_that_the_checked_balance_covers_is_not_refused`, which is the first case.
## Cost
None.
## Review
A second reader checked that every upper bound, the one from a statement of certificates alone included, goes through `held_with`, and found nothing wrong.
