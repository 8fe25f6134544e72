# 442. An image from before an earlier wipe excludes a vote that its relay did cast
**State:** open, and beyond the fault model. A model found it by reading the proof of bug [430](430-a-restored-witness-kept-no-doubts.md), and wrote the story.

**How it shows.** A seat votes for a rival unheard, is imaged and wiped, and then is one of five that vote for the order. Put back, it is the third seat that holds the rival and denies the order. Two more signers are put back, and the rival is certified.

**Cause.** The proof took each image for a state that the vote was cast from, or an earlier one. The theorem now says so.

**Why it stays.** That seat holds and hears just what it would after a plain restart in a split of three to three with one relay dead. The other two then see what a restart in a split with three for the rival shows. To doubt there, a witness would have to distrust its own lock after every start, and such a split would wait for keepers with only one relay faulty.

**What failed.** With `Locks::exclude` turned off the story passes, but `a_split_of_three_to_two_is_settled_after_a_power_cut` fails. That would halt an account after a mere power cut, to save one after four lost disks. No other story changed.

**Test.** `an_image_from_before_an_earlier_wipe_excludes_nothing` is expected to fail.
