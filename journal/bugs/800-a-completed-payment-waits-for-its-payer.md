# 800. A completed payment is not credited until its payer comes back

**State:** fixed.

**Found by** a model that attacked the proof of bug 27, and widened by another that tried eight fates of the payer against six faults.

**How it showed.** The payee loses the only certificate with their handset, and a voter dies or is wiped. The payer has tried to cancel, lost their own handset, been frozen or moved to a new key.
The payee's new handset shows 0, unchecked, for good. The same cause left a payee unchecked behind a payment with four votes (bug 20), and let a wiped and a dead relay stop a new key after a split (bug 27).

**Cause.** Only the key could open a round or sign a ballot. Once a seat had promised a later round, or heard of a curb, the ward could not gather a fifth vote.

**Fix.** Three reports of a vote stand in for the signature: [finishing.md](../finishing.md).

**Tests.** `lost_certificates.rs`, whose first story plays 108 cases, and the model `finishing.rs`. Four planted bugs. Three expected failures became plain tests.

**Cost.** Nothing in an order, and nothing until a number has been open for 40 minutes. A payment with three votes is now paid unasked, a thief's too.

**Left.** A cheat's split with a lying voter, with [its proof](../finishing.md#what-no-ward-can-do).

**A price.** In 0.6.0 a freeze that three witnesses held stopped a payment that nobody pressed. The ward now finishes it on the other four votes. That is [962](962-three-holders-did-not-stop-a-payment.md).
