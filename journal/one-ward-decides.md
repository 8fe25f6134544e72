# One ward decides the log of amendments

## Problem
In 0.5.0 four seats of *any* ward reserved an amendment's number, by a hash, and a new desk read five seats of *every* ward.
That bore one faulty seat, not two. A desk that was lost in mid-reservation stopped its successor ([13](bugs/13-forked-charter.md)), `proceed` could fork the log ([334](bugs/334-a-mistaken-proceed.md)),
and curbs that had left ahead of lost amendments had to be signed again, sometimes twice ([795](bugs/795-a-second-proceed.md)).

## Design
Multi-Paxos among the seats of the steward's own ward, with five to read and five to write. [docs/amendments.md](../docs/amendments.md#deciding) has it. Three things differ from the first sketch.

**Seats hold no signed text, and pass nothing on.** Every node takes an amendment on the steward's signature alone, so one liar could let out a proposal that then lost, and fork the log.
Seats hold the change, and the desk signs after the decision. A deputy cannot make the steward's signature, so with a deputy it goes along, masked under a key of the two desks.

**Proposals are tagged.** A liar could otherwise report a proposal of its own with a high ballot. With a tag it can only hide one, or bring back an old one, so one phase is enough.

**Sheets and rushes are decided by digest.** 300 admissions are 100 KB: about 180 s on the air at SF7, or five hours at 1%, for one copy. 0.5.0 saved that charter in three minutes.
A file that is final so soon holds text that no seat has. If the desk is then lost, its successor cannot tell whether a copy is left. So it must wait, or risk a fork, and no rule avoids both.
It waits, and `--force` is the steward's word that no copy is left. The same holds for a welcome code on a busy day.

| option | why not |
|---|---|
| Always the text | One admission to five seats took 9 s of the desk's airtime, and 23 s until its code |
| A welcome with no number | A blank handset has no radio identity, so it could not hear of its admission. It does nothing for sheets |
| Files that hold undecided text, and a short commit by radio | Sound, and it would end the last wait. It needs a second kind of amendment in every node and file, and newcomers would wait for the walk round the roofs. Not built |
| A fixed ward | A handover already ends a run, so the log can move with it for nothing, and stay near the desk |
| Only `proceed` with four seats | A one-ward exchange with four dead relays could never replace them, which 0.5.0 could |

## Airtime
`at_the_desk`, in the simulator with stand-in signatures. Median / p90 / worst, in seconds. Admissions are a minute apart.

| 18 relays, 40 admissions, 8 valleys | to a welcome code | freeze in force |
|---|--:|--:|
| 0.5.0 | 235 / 603 / 1,157 | 15 / 20 / 28 |
| Five questions for each run | 274 / 385 / 551 | 488 / 587 / 635 |
| One circuit of five seats | 5 / 19 / 82 | 19 / 33 / 39 |

Five questions cost the desk about 1 s, over half of it in acks, and it earns less than that in a minute. The circuit costs it one frame and one ack.
With 100 admissions the circuit still ran the desk dry: one that was late for want of airtime drew seven more questions. I first blamed the seats, and charging their budget changed nothing.
Those questions now wait for airtime in hand, and a run may go only 1 s into what is kept for curbs.

| 100 admissions, 16 valleys | until ready | first welcome | each welcome | freeze in force |
|---|--:|--:|--:|--:|
| 18 relays, 0.5.0 | 133 / 144 / 153 | 6 / 9 / 10 | 237 / 663 / 1,820 | 13 / 50 / 106 |
| 18 relays, before that mend | 142 / 150 / 156 | 9 / 16 / 16 | 8 / 71 / 1,277 | 120 / 733 / 1,243 |
| 18 relays, now | 142 / 150 / 156 | 9 / 16 / 16 | 16 / 121 / 383 | 27 / 95 / 275 |
| 70 relays, 0.5.0 | 888 / 1,115 / 1,424 | 6 / 16 / 26 | 251 / 837 / 2,078 | 41 / 92 / 817 |
| 70 relays, now | 142 / 149 / 156 | 9 / 19 / 30 | 23 / 122 / 335 | 31 / 53 / 235 |

So a lone admission takes about 3 s longer, since its text goes round. In a small valley a freeze takes about twice as long, since it is decided before its curb leaves.
With 70 relays a start cost the desk 5.2 s and the relays 70 s, and now costs 0.7 s and 2.9 s.

`tests/outside/sign_up_day.py`, with release builds side by side on a busy machine, once each: the charter with 300 admissions was saved after 4 minutes and in force after 75, for 9 and 79 in 0.5.0. An earlier play of 0.5.0 took 3 and 74, so the two are alike.

## What the checks found
- The model (`ledger/tests/model/amending.rs`) found that two liars could stop the log, by claiming later runs while one sound seat held an unfinished one. It also gives what four seats bear.
- A question on a circuit can be overtaken by a later one, so relays now keep a replay window, and not only the last serial.

## What is left
- Numbers that are given up are filled one by one. With 37 of them, the relays had 31 amendments two hours later. A curb overtakes them, but a thaw does not.
- In a jam a freeze takes 12 to 41 minutes to be decided, since the desk has no airtime in hand and asks again every ten minutes. Its urgent questions are classed as queries, so that its radio waits for the answer.
  Over twelve moments in one jam that took the mean from 32 to 21 minutes, and the worst from 69 to 41. Classed as orders they gained nothing.
- Repeats of an amendment's pieces still do not count against the desk's budget ([731](bugs/731-a-freeze-waits-for-airtime.md)).

## Reports wait for the first reading

A desk that starts with its whole valley, on one channel, asked the relays for reports while it still awaited the seats' promises. Neither had airtime.
We restarted the desk of swarm seed 190 at 256 moments, and looked once a minute.

| | ready after, mean / worst | later than half an hour |
|---|---|--:|
| Before | 1,344 / 2,220 s | 7 |
| **Reports give way while the seats are being asked** | 1,218 / 1,680 s | 0 |

Sending the question round a circuit, as a proposal goes, gained 3% in 64 draws. It was not kept.

Swarm seed 13 then showed a desk that heard its own amendment from a relay, before the votes on it. It followed up only what its votes decided, so it
asked nobody about that one, and kept a replaced relay's report for the successor. Every amendment is now followed as the handset takes it up.

`python3 tests/outside/sign_up_day.py HARROW` plays a sign-up day on real processes, with seven relays that are ten minutes' walk apart. 300 admissions were in force after 75 minutes,
and the last newcomer had paid a founder after 87. 300 new limits were in force after 74.
