# Settling with dead witnesses

**Problem.** Promise 3 says that a key holder can finish or release a half-done payment. At `e160578` one dead witness could freeze
an account for good. Two witnesses hear a payment, and then six come back. Four oaths cannot release it, and the handset would finish an
order only on three reports of it. A blank handset made things worse, by signing a fence for the first round. No test had met this,
because every fault in the swarm was mended in the end, and the model check asked only whether *seven* witnesses can settle a number.

`stories/dead_witnesses.rs` was written first. All nine of its stories failed.

## What was wrong, and what was chosen

| cause | options | chosen |
|---|---|---|
| The handset cannot tell one or two true votes from two lies | Believe two reports: two liars could then pay themselves. Trust its own disk: no help to a blank handset. Put the payer's signature in every report: a batch has only the sum of them | Fetch the paper behind the vote, only when the reports alone are not enough |
| A release that is itself left half done: two votes for the payment, two for the void, and neither can be cleared | Let witnesses attest to a proof that they may no longer vote on: a new field in every lock, and a new safety check | Grounds may hold earlier inquiries, taken from that paper. The safety check already covers this, since it gives a cheat the strongest proof |
| A forgetful device signs for the first round unseen | Read after every start: an inquiry and a lone batch for each handset, which a market cannot afford. Put a flag in the statement: it makes no promise, so it can miss votes that come back later | Read first only when the device knows that it has forgotten, or that another has been at work |
| Two forgetful devices in turn both sign for round 1 | Random round numbers: they can collide, and use up the 4,096 | A witness grants a round to one opener, as in Paxos |
| Witnesses dropped a repeated opening as a duplicate, for ever, once its 32 lap numbers were used. So a replaced relay ended nothing | | Duplicates are dropped only within five minutes |
| An inquiry had to pass every seat, and a dead one swallowed it | | Doubtful seats come last, after the reports so far have been sent |

Only the chosen options were built. No threshold changed. A handset now also admits a split on the evidence of two papers, where it used to
need three votes on each side. That lets six witnesses settle any split but three against three, and it still takes a key that did sign twice.

**A wrong guess:** that the rules were the whole of it. With the rules mended and every story passing, the new swarm still failed a quarter of its seeds.

| `harrow swarm --deaths` | seeds | failed | cause |
|---|--:|--:|---|
| The new rules alone | 1,000 | 241 | Inquiries lost at a dead seat, in the two seeds that were traced |
| Doubtful seats last | 4,000 | 9 | Four passed after the next row. In one that was traced, a blank handset restarted, and forgot that it must read first |
| That fact kept on disk (`17bbe0b`) | 4,000 | 7 | See below. No votes were split, at any of 63,647 numbers |

**Still open.** In five of those seven (2905, 2981, 3605, 3613, 3761) a restarted handset has no statement after six hours: it asks a random
seat about once an hour, and dead seats swallow the question or the draft. In two (2545, 3988) one handset's parcels never reach
another, for a reason that was not found. No number is stuck in any of them. Both are faults of the transport, and the same seeds will not repeat them once it changes.

**The reason for those two** was a handset at a spot whose keeper was dead. It preferred a market or its home, whose keeper it could not hear either, so pieces
for it ended at a relay out of its earshot. Now each relay that should be louder at a spot than the one it hears, and has long been silent, counts against that spot (`a9359ff`).
At `b0dd128`, two of the seeds 1 to 1,000 and 2,001 to 4,000 fail. In 295 a payment takes 34 minutes, as it did before. In 2669 one is still pending at the end, which was not traced.

Reading first also took the splits out of the ordinary swarm: 3 in 1,500 seeds, where about 150 were usual. Doctored clones now skip the reading, which gives 82.

## The model check

| question | covered | answer |
|---|---|---|
| Do five honest witnesses settle a number, if the key signs one value a round? The other two are silent or lie, and each round's device remembers nothing | 26,353 states after three half-done rounds | Always |
| The same without papers, and with papers but without their grounds | | Stuck after one round, and after two |
| Can two liars give one round to two devices, or make a device skip rounds? | Every division of five honest grants; promises up to round 4 | No |
| Does a real witness act at each number of a chain as one ordinary lock? | 4,368 states, 34 requests in each, three numbers and two rounds | Yes |

## What still waits for the steward

- A true split of three against three with one witness dead, and closer splits with two. Only a cheat or a disk put back unannounced makes one.
- A payment with one or two votes that a freeze, a lower limit or a new key has overtaken. Two votes could be two liars', and
  a freeze must hold against those. The new relay takes up its peers' lock or swears against it, and either ends the wait.
