# 430. Three relays on old images backed a rival to a vote that they could not take up
**State:** fixed for every order that had five votes before the first loss. `docs/safety.md` has the proof, and why no rule covers the rest.

**How it showed.** Bug [200](200-waking-peers-were-trusted.md) left it, and a model that read its proof found the theorem false without it.

**Cause.** Only a witness that knew of its loss kept doubts. It also let three peers that had only just started end one.

**Fix.** Every start asks for pledges, and doubts what it does not take up. One rule, `includes_a_signer`, says both whose word is enough to wake on and whose denials end a doubt.
Bug 200 feared that five seats would bear each other's doubts out after a power cut. Three things keep that rare, and give it an end.

- A doubt from a mere restart is stated apart. It is no sure denial, but counts among six that have no trace, and never makes a witness own a vote. Otherwise one liar and a power cut could invent an order with five reports.
- The disk is evidence. A lock that forbids the pledge excludes it, and so does a curb or a move that the witness held while awake. One that it did not hold does not stop it from taking the vote up. It saves that edition itself, since an image may be given today's charter.
- A keeper's word ends the rest, and `harrow status` and the desk say where it is wanted.

**What failed.** At first only a known freeze excluded a vote, and any other curbed one was doubted. Seeds 10 and 28 of `--steward` then left a payment pending with all seven up.
Three promises meet there: such a payment ends, two liars cannot finish it, and three restored relays spend nothing twice. The disk's edition tells their histories apart, but for votes that were cast after a lower limit on takings that only the three knew, or after a move on the same order signed again. There the first two promises, which are within the fault envelope, were kept.
Siding with neither of two rivals, as after a wipe, leaves a restarted seat with a doubt and no vote, so it sides with most and doubts the other.
Doubting the uncleared votes of the release before prevotes stopped three stories of that upgrade, which restarts every relay. They are left out, unless the witness was wiped.

A disk of 0.4.0 has no edition, so at first the upgrade itself finished a long-frozen payment (`nor_does_an_upgrade`). Such a disk now goes by its charter.

**Tests.** `three_restored_witnesses_keep_to_their_votes_though…`, `three_of_its_five_voters_that_are_put_back…`, and `forgotten_votes/old_images.rs`.
`a_doubt_ends_once_a_third_peer_is_found_to_lack_the_vote` required a guess: its two returning seats hold just what two restored signers would. Its successor has a keeper vouch for one.

**Cost.** Each answer to a restarted witness states the open pledges in full. A payment with two votes that is curbed while three or more seats are off is finished, where it was refused, and a curb is in force only once its restarted holders are awake. After three restart together, a keeper can be needed for a cheat's split of two against two, for two votes whose funds nobody else can prove, and for whatever two liars name in a power cut, in which their silence would halt the ward anyway. One row.

**What is left.** Votes that are lost before the fifth is cast: `three_keep_to_votes_that_each_has_lost…` is expected to fail. A fence after any three starts was weighed and not built. It would bar every queued batch after a power cut, and would not stop that case.

## Later
Bug [561](561-no-fence-for-old-images.md) built a fence for starts. A stronger one was then tried, in which any *one* start bars every batch stamped up to two minutes after it.
The story that is left then no longer ran as before, since its second voter has heard the first start. But `two_liars_leave_a_wiped_witness_in_no_doubt…` failed, and one relay that keeps restarting, or says so, would halt its ward for good.

## Why no fence is free
It takes less than was thought: only the *first* vote need be lost early. A votes and is put back. A cheat then has B, C and two more vote on the same batch, each on an empty tally. Those two die, B and C are put back, and five seats certify a rival.
`and_to_votes_of_which_only_the_first_was_lost…` plays that, and is expected to fail. Each late voter has heard exactly one start, so a fence after *two* starts would be no fix, whatever it did for the older story.

No seat that is left has heard of the order. So a rule must refuse at one of these steps, each of which looks, to all who take part, like a harmless one.

| step | to refuse it means |
|---|---|
| A wakes, having heard all six | No relay ever returns from a restart |
| Four vote on a batch from before one start | One relay that keeps restarting, or says so, bars every batch |
| B and C wake on three awake peers, or the five then vote | A ward with two relays dead halts at a restart, though five witnesses are in reach |

So with votes of one phase, a rule that always refuses costs one of those. Two ways round it were weighed and not built, so this is no proof that nothing can be done.
- **A ration.** A peer honours one start of a seat in so many hours, and gives no answer to wake on until it has. A liar then only keeps itself asleep. But every plain restart would drop all of its ward's queued batches, a liar could do so once in each ration while a market's batches queue for hours, and a second restart with two relays dead would halt the ward meanwhile. It would still rest on dates.
- **A second phase** for a batch from before any start, so that five know of it before any votes. That changes when a direct vote may be cast, and with it the model and the tour.
