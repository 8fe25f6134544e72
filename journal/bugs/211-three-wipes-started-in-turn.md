# 211. Three forgotten votes were made up to a certificate if the third wiped relay started late
**State:** fixed where the late signer has heard one of the three start. The rest is as in bug [201](201-three-forgotten-votes.md).

**How it showed.** A model, testing on real processes, in 2 tries of 5. Two of three wiped relays started, a paused fourth voter resumed, and a fifth finished the tour. The third then woke without those two, and a rival was certified.

**Cause.** The fence took three losses, and a loss is noted only once that relay runs.

**Fix.** A witness also adds nothing to a tally that holds the vote of any one seat that has lost its memory since the batch's stamp.
Barring every batch after one loss was weighed and not built: a wiped relay that cannot wake keeps asking, and would hold up its ward's payments.

**Test.** `and_though_the_third_is_started_only_after_the_tour_has_gone_on` failed first.

**Cost.** After a single wipe, a batch in flight that the relay signs, before or after, may have to be sent again. A forged question in one seat's name can cause that too.
