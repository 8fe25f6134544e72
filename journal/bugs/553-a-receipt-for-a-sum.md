# 553. A stall receipted a payment whose certificate it never stored or showed
**State:** fixed. **Found by** `a_taking_that_was_never_receipted_is_still_taken_in…`, once [552](552-two-liars-drawn-in-a-row.md) had changed its luck.

**How it showed.** The payer saw *completed*, and the balance was right, but the stall had no line for it.

**Cause.** The stall had taken that payment as a sum, and so counted as complete. It then archived the payer's later takings, and took the certificate below them for a repeat.

**Fix.** While any sum lacks its certificates, a taking is archived only once its payer has signed that all before it are receipted. A payer who says so falsely harms no balance.

**Cost.** Such a stall keeps the takings of a payer who has an unreceipted payment to anyone.
