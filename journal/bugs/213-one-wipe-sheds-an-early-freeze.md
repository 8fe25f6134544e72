# 213. A wiped relay votes without an early freeze that two peers hold, or blames sound peers where more do
**State:** open. Only the advice is mended.

**How it showed.** A model, testing bug 179's fix on real processes. A freeze reached three witnesses, one of them was wiped, and the member paid.
Where all held the freeze, the wiped relay rightly waited, but named six running peers and advised replacing one.

**Cause.** An answer's tag covers the early curbs, so an answer from a peer that holds more looks like silence. By reading, the tag leaves them out for a relay on an unnoticed image.

**Done.** The trouble advises no replacement, and says to switch the steward's handset on if the relays that it names are running.

**Not tried.** Holding the witness back on one peer's word would let one liar keep it from waking. So the answer must hand the curb over with the steward's signature, which changes a frame.

**Test.** `an_early_freeze_that_three_witnesses_hold…` is expected to fail.
