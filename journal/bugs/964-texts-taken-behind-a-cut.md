# 964. Texts that a replaced handset acknowledged behind a cut never reached the member

**State:** fixed where the old handset later stands down, or the sender writes again. Open otherwise.

**Found by** the model that fixed [824](824-a-replaced-handset-acknowledged-texts.md), which has the proof that the ack cannot be prevented.

**Cause.** A sender took an ack for final, and the new handset passed over whatever the sender called acknowledged.

**Fix.** The sender is told the date of the takeover, and takes back the acks of what it has written since ([texts.md](../../docs/texts.md#texts-that-a-replaced-handset-took)).
824 expected that to need the reader's tenure under each ack, and a saved date for each. It needs neither. Each text has the date of its writing already, and to send one that the new handset has stored does no harm.

| not built | why |
|---|---|
| Send again all that an earlier tenure acknowledged | Years of texts that the member has read |
| The old handset forwards what it took | Nothing, if it dies. And the new one may have passed over those positions |
| Seconds since the takeover, in place of its date | A timer does not outlast a restart, and a recording would mean another time |

**Tests.** `a_replaced_handset_that_is_cut_off_with_the_sender_acknowledges_no_text` demanded what the proof rules out. In its place two stories in `sim/tests/replacements` demand delivery in six valleys, once and in order, and that no earlier text comes again. `post/tests/redelivery.rs` has five more, and two planted bugs.

**Cost.** Nothing without a takeover. After one, the first challenge to each sender is seven bytes longer. The old handset sends four short parcels to each sender whose text it took since.

**Left.** One test is expected to fail: the old handset dies behind the cut, and the sender never writes again. Nobody then knows whom to tell, short of a flood for each takeover. By reading, three more cases stay:
- The text was written before the takeover, and acknowledged after it.
- Its sender has deleted it, or a later one.
- The new handset had stored a text of that sender's already, and passes over the lost one for a later text before the old handset's word arrives. The sender then shows it as delivered.

A model, attacking the fix on real processes, showed three more, which have no test. The old handset's notices are not saved, so they are lost if it is switched off while the sender is away.
A backup that is restored on the replacement seems to move the takeover's date past the text. And after a move to a new key the old handset tells nobody.
