# 751. A frozen payment with two votes is finished, where 0.4.0 let its payer release it
**State:** open. **Found by** a model, reading `a_doubt_ends_once_a_third_peer…` against its form in 0.4.0.

Two seats are off at the freeze and later restart, and a third is wiped meanwhile. The two take the vote up, and the payment is completed although its payer has asked for a release. The payer is told so truly.

**Cause.** It is a cost of mending [bug 430](430-a-restored-witness-kept-no-doubts.md). Those two hold and hear what two restored signers would, and signers who swore against the payment would let a number be certified twice. No fix was tried.

**Test.** The old story is back as `a_frozen_payment_with_two_votes_is_released…`, and is expected to fail.
