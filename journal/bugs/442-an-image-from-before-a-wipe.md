# 442. An image from before an earlier wipe excludes a vote that its relay did cast
**State:** fixed, at a cost in waiting for keepers. See *Later* and *Curbs*. A model found it by reading the proof of bug [430](430-a-restored-witness-kept-no-doubts.md), and wrote the story.

**How it shows.** A seat votes for a rival unheard, is imaged and wiped, and then is one of five that vote for the order. Put back, it is the third seat that holds the rival and denies the order. Two more signers are put back, and the rival is certified.

**Cause.** The proof took each image for a state that the vote was cast from, or an earlier one. The theorem now says so.

**Why it stayed.** That seat holds and hears just what it would after a plain restart in a split of three to three with one relay dead. The other two then see what a restart in a split with three for the rival shows. To doubt there, a witness would have to distrust its own lock after every start, and such a split would wait for keepers with only one relay faulty.

**What failed.** With `Locks::exclude` turned off the story passes, but `a_split_of_three_to_two_is_settled_after_a_power_cut` fails. That would halt an account after a mere power cut, to save one after four lost disks. No other story changed.

**Test.** `an_image_from_before_an_earlier_wipe_excludes_nothing` was expected to fail.

## Later
The seat need not distrust its lock. It is enough that it is no *sure* denier: it keeps a reservation, and the other two then doubt the order. With two such images a rival still has only four seats, and three are bug 430.

**Cost.** After a power cut, a cheat's split of three to two waits for keepers, as one of two to two did already. `harrow status` asks for them. One new table.
`a_split_of_three_to_two_is_settled_after_a_power_cut` required a guess, since its seven seats hold just what they do in this bug. Its two successors demand that it is settled with no keeper while the three stay awake, and otherwise by the keepers who are asked.

**Weighed and not built.** Peers could tell a seat of a waking that its disk has no trace of. That costs no availability, but those peers may be put back or wiped too, so it proves nothing.

**What is left.** The image may instead hold a freeze that only its relay had, and lost in the wipe: `and_though_one_image_holds_a_freeze…` is expected to fail. That seat holds and hears what it would after a restart beside a frozen payment with two votes.
A reservation there would have any seat that was off at the freeze cast the third vote, so two liars and ordinary restarts could finish a thief's payment. That is within the fault envelope, and this takes four lost disks.

**Two more histories,** from a model that read the proof again. The image may hold a lost move to a new key: `or_one_holds_a_move…`. Or it may hold a freeze whose thaw no seat in reach has, which takes only three disks: `and_three_images_do_though…`.
Both are expected to fail, and in both the seat holds and hears what it would after a plain restart.

The reader feared that a seat could also wake before a thaw that its peers do hold has reached it. A warrant for a lifted curb was built for that, and dropped: an answer's tag covers the edition, so such a seat hears none of those peers.
`three_images_from_before_a_thaw…` and the two after it show that, with no change to the code.

## Curbs
**Fix.** No curb or move rules a vote out any more. A restarted witness doubts every pledge that its peers do not conclusively deny, as a wiped one did. Its edition now decides only whether it may *cast* that vote.
The warrants for keys and limits had no other use and are gone, with the theorem's conditions on curbs, amendments and takings.

The fear above was that a seat which was off at the freeze would cast the third vote, once its peers were no sure deniers. So taking a vote up has its own count, in which a current peer that merely doubts still counts against it (`lawful` in `doubting.rs`).

**Weighed and not built.** A reservation in place of the doubt would keep a frozen payment releasable after a power cut. But three images that all hold the freeze would all swear against the order.
Acting on a thaw only once five hold it would cover that, but not a vote after a lower limit on takings that only the three knew, nor an order that is signed again after a move.

**Tests.** The three expected failures pass, and so does the new `and_though_all_three_hold_the_freeze…`. All four were seen to fail first. `a_seat_that_was_off_at_the_freeze_casts_no_third_vote…` guards the count.

**Cost.** It is paid within the fault envelope. If a curb or a move has overtaken a payment with two votes, and three of the other five restart together before it is released, that one account waits until keepers vouch. With a relay dead, one vote is enough. The upgrade from 0.4.0 is such a restart.
`harrow status` asks for the keepers, and the rest of the ward pays meanwhile. `a_power_cut_after_a_freeze_leaves_no_doubt` is now expected to fail. It, `nor_does_an_upgrade` and `nor_does_a_power_cut_after_a_lower_limit…` required the guess.
Their successors demand the same ends once the keepers who are asked have vouched, and that the payment is not finished meanwhile.
The story of bug [440](440-a-chained-vote-was-doubted-for-good.md) is such a case, so its payer waits again until three keepers have vouched. Its first test is now expected to fail, and both have successors with those keepers.

The swarm draws the case in `--steward --cold` 120, where one seat lies. Three honest seats have voted for a thief's two orders when all seven restart, and a move overtakes them. The other three doubt those orders, and the new key's payment waits.
So do the balance checks of the thief's two payees, and the refusal of a payment that one of them cannot afford. `a_robbed_member_pays_with_the_new_key…` is expected to fail, and the seed keeps every promise once the keepers who are asked have vouched.
