# 213. A wiped relay votes without an early freeze that two peers hold, or blames sound peers where more do
**State:** fixed. See *Later*.

**How it showed.** A model, testing bug 179's fix on real processes. A freeze reached three witnesses, one of them was wiped, and the member paid.
Where all held the freeze, the wiped relay rightly waited, but named six running peers and advised replacing one.

**Cause.** An answer's tag covers the early curbs, so an answer from a peer that holds more looks like silence. By reading, the tag leaves them out for a relay on an unnoticed image.

**Done.** The trouble advises no replacement, and says to switch the steward's handset on if the relays that it names are running.

**Not tried.** Holding the witness back on one peer's word would let one liar keep it from waking. So the answer must hand the curb over with the steward's signature, which changes a frame.

**Test.** `an_early_freeze_that_three_witnesses_hold…` is expected to fail.

## Later
An answer now states the peer's early curbs, and its tag no longer covers them. The witness wakes without the desk, and abstains from what they forbid (`catch_up/early_curbs.rs`). That also ends K47, since nothing rests on how soon the desk sends them again.
A signed curb was not built: it would add 48 bytes to the desk's most urgent frame, and a liar could replay one that was taken back. Objecting for funds on a peer's word would let two liars have a payment refused.

`an_early_freeze_that_three…`, `whichever_three_they_are` and `one_that_five_hold…` failed first. `a_wiped_witness_does_not_vote_until_it_has_the_curbs…` asked that it stay asleep. Its successor asks for no vote against any of 391 curbs, from a restarted one too.

The cost: a wiped witness always asks all six peers, and so waits out a dead one. Two liars, or one with a relay dead, can keep a wiped witness from a member's payments until it restarts.
