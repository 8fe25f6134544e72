# 924. A part payment had the whole price's tick

**State:** fixed.

**Found by** a model, trying the pages as a stallholder.

**How it showed.** A customer changed 20.00 to 2.00. The tile over the keypad was green and ticked, and the line said *Paid*.

**Cause.** The till's line for a payment always had an `owed` of zero, so no client could tell that its sale was short.

**Fix.** It has what its sale still lacks. The tile is amber and says "Only 2.00". The line, the receipt, the screen reader and `harrow till` give the rest.

**Tests.** `a part payment has no tick…` in `tests/browser/settled.test.js`.

**Cost.** None.

**Left.** The chime is the same for any payment.

**Review.** A model, testing the fix, found that `since_tick` did not list a part again when the rest came, and that a part for a cancelled sale was shown as a debt, with no prompt for a refund. A new part now brings the earlier ones into the list, though not into its sums, and a part that comes after the end has `was_cancelled` and owes nothing. The tests are `the rest of a price has its earlier part listed again…` and, in the daemon's `till.rs`, `a_part_is_late…`. A part is still not listed again after a refund, or to a phone that may only sell.
