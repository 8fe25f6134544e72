# 981. A restored till reopened a paid bill

**State:** fixed.

**Found by** a model, attacking the repairs of restores.

**How it showed.** Back up, take a bill in two parts, refund one, and restore: the bill was owed again. A repair or a shelf dropped any bill with a refunded part.

**Cause.** The till ordered parts and refunds by when it learned of them. A restored one reads its refunds before it has fetched its takings.

**Fix.** `wallet/settlement.rs` compares the stamps wherever either was fetched, and takes the parts in any order. So any wallet can judge such a sale, and `sales_in_doubt` is gone.
The first try failed its own test: a reissued certificate bears the earliest stamp of its orders, so a last part seemed to come before the refund, and a short bill was called paid.
Such a part is now reissued alone (`purse/stamps.rs`), and until it has come the sale may be paid.

**Tests.** `a_sale_with_a_refunded_part_stands_as_it_did…`, which replaces `…is_judged_by_no_other_wallet`, and `a_restored_till_that_refunds_a_part_before…`.

**Cost.** One question and one certificate for each fetched part of a sale that has another part refunded.

**Left.** The stamps can disagree with the lost disk if the last part and the refund crossed, or if a payer's date was out by more than the time between them. The restored till then tells the customer its own verdict, so the two still agree.
