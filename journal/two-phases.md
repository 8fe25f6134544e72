# Two phases, where a key may have signed twice

**Problem.** Five of seven should survive two faulty witnesses, and did not: a payer could claim a split and get lower thresholds ([bug 2](bugs/02-two-faulty-witnesses.md)).
They existed because an honest key can split the votes, from an old backup. With one phase the two aims exclude each other. Four witnesses report X and three report Y.
If one of the three lies, X may have a hidden certificate, and if two of the four lie, Y may. So an honest key must never get there.

| option | verdict |
|---|---|
| An inquiry after every start | Sound, but an inquiry and a lone batch for each handset would jam a market |
| Seven votes for a marked order | Sound, but five votes would no longer be final, and a ward with one seat down would finish each such order alone |
| Prevotes for every order | It would also stop a cheat's split, but more than doubles the cost of every tour |
| **Prevotes for marked orders and later rounds, gathered by the batch** | Built. The batch reads for all its marked orders at once, and only one that meets a rival takes a later round |

[unlocking.md](../docs/unlocking.md#prevotes) has the rules. Certificates and their verifier did not change.

## Why an honest key cannot be stuck

At one number, at most one order of an honest key gets votes with no clearance. A device signs such an order only if the number before was settled by an order that
is its own alone: a marked one that it has made since its start, or an unmarked one in a run that follows it. An old copy of its disk has started again, so it is never that device.
Every other vote has a clearance behind it. Among any five honest reports, the latest such vote's clearance rules out all the rest. If there is none, only one order has votes.

That first step is argued, and tested by a story. It is not model-checked. It fails if two devices draw the same mark for the same sum, which is one chance in 2^31, or in 2^15
when both pay one sale whose number is in the mark. It also fails for a copy of a running process, memory and all.

## The model check

`crates/ledger/tests/model` calls the rules themselves.

| question | covered | answer |
|---|---|---|
| Two liars, a key that signs anything, requests in any order, and every old report and prevote kept for later. Rounds 0 and 1, and in the long check round 2 | 10,182 states, and 1,639,144 | Safe |
| The same with three liars, or with one oath, prevote or vote fewer | | Two certificates, after 4 to 13 requests |
| Rounds in order, three values, and anything cleared that can be. Is a rival of a certified value ever cleared? Do five honest witnesses settle the number? | 105,935 states after four half-done rounds. 662,600 after five, in the long check | Never, and always |
| The same with seven honest witnesses, after a thief, for a new key | 227,238 states after three rounds. 2,232,117 after four, in the long check | They settle, unless two unmarked orders have three votes each |
| The same states, and then the last round. Can seven always make a bypass? Can two liars keep a certified value out of one, or put in one that nobody voted for? | Three half-done rounds, any of the honest reports, and any two lies | Always, and never |
| The same states, with every round used up but the finishing round. Can seven either settle there or show cause for a bypass? Can two liars clear two values there, or give cause against five sound votes? | Three half-done rounds, and then any five honest votes with any two lies | Always one and never both, and never |
| Five sound witnesses vote for one value in a round. Is any set of their reports, however old, cause to one of them? And do three of seven heed the cause that their latest reports show? | Rounds 0, 2 and the finishing round, with any two lies. Three half-done rounds | Never, and always |
| Can two liars make an honest payer sign an order that it never made? | Every set of reports | No. Three can |
| Does a real witness act at each number of a chain as one ordinary lock, prevotes included? | Three numbers, two rounds | Yes |

The long check is `HARROW_LONG_MODEL=1 cargo test -p harrow-ledger --test model`, and took six minutes of one core. It last passed at `38cf61c5`. Three rounds in any order first ran unfinished for 15 minutes and 5 GB.
They take under a minute now that the search ignores who signed a thing once enough have, or too few ever can. The third round matters: the planted bug *A clearance outweighs later votes* passes this search with two rounds, and fails it with three.
A second reader checked that reduction. What a witness can do next depends only on its lock, and with two values a proof is a plain count of oaths, so states that it merges have the same futures.
Beyond three rounds, safety rests on the search in order.

## What a market can bear

The second lap carries two signatures, so a tour with prevotes costs about three plain ones. On the morning when every handset restarts, some 40% of members came to market with no
fence. Their marked orders were under a tenth of the trade, and put two batches in three through both laps. The market jammed, and had not cleared at hour 36.

`market-day-restarted`, seed 1, stopped at 10:30 with about 11,900 payments keyed in. One run each, and the runs are chaotic.

| appointments for fences | up to a scarcity of | marked orders at a busy market | p50 | not yet paid |
|---|---|---|--:|--:|
| *No prevotes in round 0:* every 20 minutes | 0.5 | at once | 70 s | 176 |
| every 20 minutes | 0.5 | every 5 minutes | 218 s | 1,327 |
| every 20 minutes | 0.8 | at once | 322 s | 2,206 |
| every 20 minutes | 0.8 | every 5, or 10 | 108 s, 114 s | 854, 797 |
| every 40 minutes | 0.5 | every 10 | 313 s | 1,190 |
| every 40 minutes | 0.8 | every 5, or 10 | 105 s, 86 s | 903, 524 |
| every 40 minutes | 0.65 | every 10 | 81 s | 241 |
| every hour | 0.8 | every 10 | 87 s | 343 |
| every hour | 0.65 | every 10 | 69 s | 90 |

The last row was kept, with five minutes for ten, since a shopper waits that long. [Bug 2](bugs/02-two-faulty-witnesses.md#cost) has whole days.
