# 01. Three wiped or restored relays woke on each other's word, and a completed payment was spent again
**State:** partly fixed. Bugs [200](200-waking-peers-were-trusted.md) and [201](201-three-forgotten-votes.md) have since mended most of the two cases that this record calls impossible, and say what remains.

## How it showed
Two seats missed a payment, three of its five signers lost their disks, and the other two were away. The three and the two woke, the payment
was gone, its number was certified again, and the audit summed to 10,000.

## Cause
A waking witness counted any four peers, even ones that had just lost their own disks. It could not do otherwise, since a newly founded
relay and a wiped one both started with an empty disk.

## Fix
`witness/catch_up/sources.rs`.

- Set-up marks a new relay, and its first start moves the mark into the database, with which it is then lost. A relay without the mark, or one that
  takes over a seat, has *lost its memory*. That is saved, and lasts through restarts until it has caught up.
- So has a waking relay that meets a certificate with a vote of its own of which its disk has no trace. That gives most old disks away.
- Each answer says, under its tag, whether its giver is awake, waking or has lost its memory. Four peers that remember, three of them awake, are enough at once.
  Otherwise every peer is asked, and a witness wakes on four that remember, or on three that are awake and a fourth of any kind, or on all six if three
  of the seven remember. Each of those includes a signer of every certificate.
- A witness that has lost its memory has its peers state their locks in full. Whatever fewer than three of them lack, and it has not taken up, is a *doubt* (`witness/doubts.rs`).
  It signs nothing against a doubt, and passes its doubts on to a peer that is wiped later. Without that, three wipes in turn got a second order certified where the peers were evenly split,
  and got a payment with five votes released after a freeze, with no cheat at all.
  A first form let any later vote bear a doubt out, and a thief's pile of votes then kept a wiped witness from ever reporting (`a_relay_that_is_wiped_after_the_move…` in `clogging.rs`).
- A ward that restarts with two seats silent waits 15 minutes for them.
- A relay that is still waking after half an hour says in its troubles whom it has heard, and how many of them have lost their records.

A first trial took a ward in which nobody has a record for a new one, and so let five wiped relays wake. It also woke five wiped relays on the word
of the other two, which is unsafe: the five may have signed alone.

## Tests
`crates/ledger/tests/stories/forgetful_wards.rs`, and `forgotten_votes.rs` for doubts. The first case, on the whole simulator, is `wiped_relays_wait_for_those_that_remember_a_payment` in
`crates/sim/tests/runs.rs`, and its script was run again. `a_relay_from_before_the_set_up_mark_is_not_taken_for_a_wiped_one` is in `crates/daemon/tests/upgrade.rs`.
The review's test that five wiped relays wake from the other two is replaced by `five_or_more_wiped_relays_never_wake`.
`harrow swarm --calamities` draws such wards. Of seeds 151 to 350, two left a payment pending, each with three relays' clocks over a week ahead. Both pass since bug 40 was mended, and CI plays them.

## Cost
- Availability. A ward with five or more disks lost at once stays halted until its keepers act (`docs/relay-setup.md`). One with two to four lost
  may have to wait until every seat answers. A ward that restarts, or is founded, with two seats dead is halted for 15 minutes more.
  A witness in doubt is as good as down at that one number, so with two others down that account waits.
- Airtime. A wiped witness is sent each open vote of each peer in full, and one that only restarts is not. It asks all six peers if only one or two hold such a vote and too few lack it. When most of a ward restarts together, each witness compares with six peers and not four. Not measured.
- Format. Three new tables, and a step that marks the databases of existing relays. A relay's folder has a fourth file until its first start.
- Protocol. Two more bits in `Compare`, and two bits and a list in `Compared`.

## Review
A second reader broke the fix in four places, and mended each.

- The 15 minutes ran from a witness's own start. A restored relay that had started early woke on two others before they had found out that their disks were old, and a payment
  was spent twice. They now run from the fourth peer's answer (`restored_relays_that_find_their_own_votes_forgotten…`).
- A wiped witness whose four peers were split two to two between rival orders could side with the wrong one. Three wipes in turn, as the guide allows, then undid a certificate that
  only one relay held. Even a majority lost if the two batches had another order in common. It now asks all six, and weighs each order on its own (`a_wiped_witness_whose_peers_disagree_asks_them_all_and_sides_with_most` in `forgotten_votes.rs`).
- A first start that failed used up `new-relay`. A second founding, done as the guide says, left a ward that never woke. The file now stays until a database has taken the mark
  (`a_new_relay_is_not_taken_for_a_wiped_one_after_a_first_start_that_failed`).
- A survivor's disk, copied to a relay that also sits in another ward, claimed to remember that ward too (`a_disk_from_another_ward_is_no_better_than_an_empty_one`).

The guide's way out of a halt did not work with a seat dead, and said nothing of seven lost disks. It is rewritten, and `a_halted_ward_returns_once_its_keepers…` follows it.
Bug 66 was found on the way. Wiping all seven in turn lost nothing (`a_payment_outlives_the_wiping_of_every_relay_in_turn`). A ward of real processes was upgraded from c985e28
with a payment half done, one relay wiped and one off, and finished that payment. The reader agrees that five wiped relays must not wake, and that the case below cannot be mended.

A third reader attacked the doubts, and mended two faults that cost availability. Each test is in `forgotten_votes.rs`.

- A cheat split the votes four to two, and a relay was wiped while two of the four were away. It sided with the two and doubted the four for good, so that no key could settle the number.
  It now sides with neither, and reports the vote that four peers come to bear out (`a_witness_that_was_wiped_between_even_sides…`).
  Waking again to take that vote up was tried first, and failed, since the witness has by then promised a later round.
  Orders that hang on different chains are not taken for such rivals, or an old backup could stop an honest account (`a_clearance_leaves_a_wiped_witness_in_no_doubt`).
- Two liars among the first four peers could plant a doubt on any account, and on all of them. The wiped witness then refused those accounts until an hourly comparison chanced on a third honest peer.
  It now asks all six first (`two_liars_leave_a_wiped_witness_in_no_doubt…`). One liar cannot plant any while three honest peers answer.

Pledges that fill several parcels were found to arrive whole (`a_wiped_witness_doubts_more_pledges…`). On paper, old backups, guests, releases and lapsed chains left no doubt that outlasts the peers' return.

## What is left
Both cases take three faulty witnesses in one ward. In each, the five relays that are running cannot tell the history from one in which they must go on paying.

**Three restored relays.** Three are put back to backups, two others missed all that those three have signed since, and the last two stay away for over 15 minutes.
The five then see exactly what they would if they had only restarted and the two had died: the same disks, the same answers and the same silence.
That ward must return, so this one does too, without the payment. No wait is long enough, and no mark helps, since a backup holds the marks as well.
The same goes if one of the three was wiped and not restored, for four restored with one away, and for five or more. Setting a relay up again from a copy of its founding folder, with `new-relay`, is a restore too.
The ward gets the payment back when the two return, when the payer next pays from the same handset, or when the payee spends it (`such_a_ward_gets_the_payment_back…`). But a rival order may come first,
and the ward cannot wait for handsets, since it does not know whose to wait for. So a keeper must **never put an old disk back, but wipe it**.
`three_restored_relays_whose_age_nothing_shows_wait_for_the_two_that_hold_a_payment` shows it, and is expected to fail.

**Three wiped relays whose votes no peer had heard of.** A tour breaks off after three seats, all three are wiped, someone keeps their votes and has two more seats add theirs,
and those two then go down. The five see what they would if there had been no such tour, so a rule that waits here waits there too, where they should pay (`a_ward_pays_with_three_relays_lately_wiped_and_two_others_down`).
Nobody votes on a batch whose stamp is over a day from the date, so the first wipe must fall within two days of the tour. The others can come later, while the number is open.

| way to wait | why it was not kept |
|---|---|
| A wiped witness casts no vote in round 0 at a number that was open when it woke | Built. The rival was certified in a later round instead, since the three report no vote |
| It makes no report there either, until the account's next certificate | It cannot know which accounts, so that is all of them. Three such witnesses leave four, and no next certificate ever comes |
| It stays out for two days, until the batch is too old to finish | Every wipe would cost a seat for two days, and three would halt a ward. Honest wipes are far likelier than this case |
| Only two witnesses that were wiped in the last two days take part, and any others stay out for that long | Built, as a trial of 18 lines. It ends the case below, since any five of the rest include one that remembers the first order. But with three wiped and two down the ward stopped paying. With four wiped an hour apart and one down, a payment took 46 hours, and with five wiped so and none down, 45. That makes honest upkeep halt a ward, to stop a fraud that needs three wipes, a kept tour and two outages |
| Its peers refuse every batch that is stamped before its waking | A cheat stamps the batch up to a day ahead. Votes would have to name an epoch, which only the steward's benches give them |

So `docs/relay-setup.md` has the steward replace one of three relays that lose their disks together, which begins a new bench. A test follows that advice.
`three_wiped_witnesses_keep_to_votes_that_no_peer_heard_of` shows the case, and is expected to fail.
