# 920. A held refund hid another handset's

**State:** fixed.

**Found by** a model, trying the pages as a stallholder.

**How it showed.** Take 10.00, back up, refund 7.00, restore, and refund 7.00 again at once. The second is held. The receipt said that 3.00 was refunded from another handset, or nothing after a full refund. The held refund's page offered to pay it, and its refusal advised paying by name.

**Cause.** `receipt.js` worked the other handset's sum out by subtraction, from a figure that stops at zero and counts the held refund. The wallet has one refusal for a refund that may have been made and one that is known to have been.

**Fix.** The handset gives the sum itself, as `refunded_elsewhere`. The API's refusal names it, on the command line too. The held refund's page shows it, and has only *Cancel it*.

**Tests.** `a refund that repeats a lost handset's…` in `tests/browser/settled.test.js`.

**Cost.** None.

**Left.** The rest of a payment that another handset refunded in part is still paid by name.
