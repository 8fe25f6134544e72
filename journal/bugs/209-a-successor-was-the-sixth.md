# 209. Doing what a waiting ward advised spent a completed payment twice
**State:** fixed. See *Later*.

**How it showed.** A model, testing bug [200](200-waking-peers-were-trusted.md)'s fix on real processes. Three signers were put back to images and two were off. The ward said to replace one, and then certified the number again.

**Cause.** `Sources::will_do` counted a successor as the sixth seat, though it tells nothing. So a replacement was a keeper's word for five disks, which nobody had given.

**Fix.** A seat that has been replaced and has lost its memory counts as silent, both towards six seats and towards all seven, and so does the witness's own. It still serves as the fourth peer beside three current seats, so keepers have a way on.
Each witness reads that from its charter, so no frame or row changed. The trouble and the guide no longer advise a replacement.

**Tests.** `a_successor_does_not_wake_three_restored_relays` failed first. `a_waiting_ward_and_a_successor_go_on…` takes the place of `or_once_the_steward_has_replaced_one_of_the_dead`, which required the bug. No story replaces both of the two.

**Cost.** A ward that loses power with two seats dead or newly replaced needs three keepers' words. A relay that was replaced long ago, and is wiped, counts as a successor too.

**What is left.** A wiped relay still counts as the sixth, and `nor_does_a_fourth_signer_that_was_wiped` is expected to fail. Leaving it out would halt a ward after a power cut with one relay dead and one wiped, which is within the fault envelope. That was not tried.

## Later
A wiped relay is none of the six either (`includes_a_signer`), and `nor_does_a_fourth_signer_that_was_wiped` passes.
The cost: after a power cut with one relay dead and one wiped, a ward waits for three keepers, as it does with two dead. No rule gives both, since the six see the same.
`a_ward_returns_by_itself…with_one_dead_and_up_to_two_wiped` required the bug. Two tests take its place: one with keepers, and one with up to four wiped and none dead.
Seeds 39, 115, 126, 151 and 162 of the first 200 of `--deaths` halt so. That mode now has keepers there too, but they vouch only for a ward with fewer than three awake.
