# 923. A withdrawn bill was paid

**State:** fixed.

**Found by** a model, trying the pages as a member.

**How it showed.** A bill was withdrawn while *Check and pay* was open, and the tap paid it. The command line and the pocket handset's last step did the same, also for a bill that others had paid.

**Cause.** A request's standing decided only whether its button was drawn. Nothing looked at it when the payment was made.

**Fix.** `Standing::closed` in `crates/member`. Both kinds of handset refuse a new payment for a closed request. A repeat of one that a lost disk made is still answered, and gets 409 while the handset cannot tell. The page follows the request, and asks again if others have paid a part.

**Tests.** `a bill that is withdrawn while…` and `a bill that others pay…` in `tests/browser/settled.test.js`, and `a_request_that_is_withdrawn_at_the_last_step_is_not_paid` in the pocket handset's.

**Cost.** A payment for a sale reads the texts from its payee. No airtime.

**Left.** A payment that is pending when the withdrawal comes goes ahead, unless it is cancelled.

**Review.** A model, testing the fix, paid a withdrawn bill from a shelf, and by confirming a held payment. Both now make the same check. `a withdrawn bill is not paid from a shelf` tests the first, and only the finder's script the second. The held payment's page still offers its button, which is then refused.
It also had the payment of what was owed refused, because the till counted a refunded part as paid by others. While a sale is unpaid the till now counts only what it keeps (`a_refunded_part_counts_for_nothing…` in the daemon's `till.rs`). A sum that it has told already is not taken back, so the customer can be asked for too little. A till of 0.6.0 can still close a bill so, which is then paid by name.
