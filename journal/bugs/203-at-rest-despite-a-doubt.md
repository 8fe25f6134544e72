# 203. A wiped witness called an account at rest, though it may have voted for a payment of it
**State:** fixed.

A model found it by reading. The desk could then let a member leave while a payment with five votes was open.

**Cause.** `net_position` looked at the votes that the witness held, and not at those that it doubted.

**Fix.** It uses `unsettled_votes`, as totals do. It costs nothing.

**Test.** `nor_do_they_say_that_its_accounts_are_at_rest`, which failed first.
