# 924. A part payment had the whole price's tick

**State:** fixed.

**Found by** a model, trying the pages as a stallholder.

**How it showed.** A customer changed 20.00 to 2.00. The tile over the keypad was green and ticked, and the line said *Paid*.

**Cause.** The till's line for a payment always had an `owed` of zero, so no client could tell that its sale was short.

**Fix.** It has what its sale still lacks. The tile is amber and says "Only 2.00". The line, the receipt, the screen reader and `harrow till` give the rest.

**Tests.** `a part payment has no tick…` in `tests/browser/settled.test.js`.

**Cost.** None.

**Left.** The chime is the same for any payment.
