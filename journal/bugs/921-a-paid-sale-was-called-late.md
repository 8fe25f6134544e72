# 921. A paid sale was called late

**State:** fixed.

**Found by** a model, trying the pages as a stallholder.

**How it showed.** A backup with an open sale, which was paid minutes later, was restored the next day. The till said that the payment came after the sale had lapsed, and advised a refund. So it did if the seller cancelled the sale before its payment was back.

**Cause.** The till ends a sale by what it holds, and a restored one has yet to fetch its takings. Any payment of an ended sale counted as late.

**Fix.** `Sale::was_ended_in_error` in `wallet/pairing.rs`. A recovered payment that is stamped before the sale's end is in time, if the sale lapsed or the disk was replaced since it was opened. To hold the lapse back while the till is in doubt was rejected: the doubt can last for good, and the seller can cancel too.

**Tests.** `a paid sale that a restored till ends…` in `tests/browser/settled.test.js`. It ends the sale by a cancellation. A lapse sets the same field, and was not staged: with all relays up the payment came back before it, and with some down after a leap of the clocks it had not come back in 50 minutes, under 0.6.0 too.

**Cost.** None. It is worked out at each look.

**Left.** A restored till gives no prompt for a payment that was stamped just before a cancellation which the backup holds. An old image that nothing has shown to be old still calls a payment late if its seller cancels the sale.

**Review.** A model, testing the fix, found that it took a bill's withdrawal after 12 hours for a lapse, so a payment that crossed it had no prompt. A bill is now left out of that clause, and the rule is `Paid::is_late`. The test is `a_payment_that_was_made_before_a_lapse_is_in_time…` in the daemon's `till.rs`.

Its browser test failed once in 15 runs. By reading, a taking that arrives before the date is dated by its own stamp, so the sale seemed to have ended before it. Such a taking now counts as made first. That failure was not repeated, so the cause is not proved.
