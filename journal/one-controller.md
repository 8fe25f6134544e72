# One controller, long batches, and signing at once

## The problem

At `d7301bfc` valley 6's `market-day` took 92 s at p50 and 2,871 s at p99, to 10:17. Most of that wait was in the aggregator's code: unsigned, gathering or queueing.
A batch was one frame, so a queue never got cheaper. The interval came from a deadline and nine shares, which differed for markets, villages and narrow bands. Away from a market nobody gathered
until three payments had been overheard, so a burst went one by one and ran the relays dry.

All runs have stand-in signatures, and **each figure is one run**. Luck moves p99 severalfold, and other work landed between the tables. Compare only within a table.
The waits are those of `COUNTS`, in which a payment in flight at the stop counts with its wait so far.

## Each change

**An order in one batch, and a late certificate at the stall** (the three patches of [the market trials](market-trials.md)). On valley 6 they changed nothing that one run can show: 92 / 2,871 s to 94 / 2,772 s.
The relays were dry from the opening. The first patch was later replaced: it also held a payer for six minutes whose batch had left and was lost.

**Long batches, and the interval.** Valley 6, to 10:17, on `014aa21f` with the second vote below:

| | p50 / p99 | the rush's p99 | mean queueing | relay ms a payment | texts' p50 |
|---|--:|--:|--:|--:|--:|
| One frame | 74 / 639 | 633 | 28.9 | 225 | 221 |
| Up to four frames | 75 / 467 | 251 | 2.2 | 224 | 219 |
| And the one curve, from 36 s | 63 / 466 | 378 | 8.3 | 256 | 255 |

So the shorter interval costs a seventh more airtime and slows texts by as much. A third more batches cost so little because most of a far ward's cost goes by the byte.

**Four frames sank `real-day`.** Its aggregators came back with nothing in hand, and five of the rush's certificates were broadcast 150 to 550 s late: the rush took 146 / 1,425 s.
A frame's own copies on the way out take up to 4 s of a handset's 14. An aggregator begins a frame only with that much for each. Once the crowd made those copies, 2.8 s would do.
It also calls the roll a third as often, since 130 calls took 8 s.

**A second vote for a certified order.** An order in two batches drew five objections in the second, and took the rest of its chain with it. A payer who had missed the first
certificate, while it was in the room, then asked for ten minutes. The second batch now certifies the order again. It was not measured by itself.

**Signing at once.** With that vote, the whole chain can follow in the next batch, so no new signature is needed. It waits until 20 s after the first batch has closed, since in steady trade the
certificate comes in time for the same next batch, and a twin costs bytes. In the rush of valley 6 the mean time unsigned went from 7 s to between 1 and 3, together with the next change.

**A busy room.** With 360 payers of one ward, a hand-over that was missed left the room empty for 25 s, since each payer needed two unanswered offers of its own. Every payer had waited,
so each batch was hurried off after 9 s. Now others' offers count as silence, and a busy room stays its whole interval. With modems that cannot sense a frame under way, one valley's p50 went from 1,221 s to 176.

**The oldest first.** Valley 5 meets its rush with dry relays. There a batch was passed for nine minutes, since its place in the queue was a guess, and it lost its age whenever a twin was struck off.
With turns by age the rush went from 161 / 641 s to 132 / 487.

**A ceiling, and thin wards.** One low reading made a batch wait over two minutes, and three batches in ten had under six orders. So the curve stops at 2.6 times its floor, and a thin ward's
floor is up to half as long again. The runs had a ceiling of 2.5, and the quicker round trip of `03ec9e71`:

| | p50 / p99 | steady p99 | relay ms a payment |
|---|--:|--:|--:|
| Valley 6 to 10:17, without (and with 2.2 s a frame) | 55 / 223 | 155 | 249 |
| with | 55 / 189 | 179 | 248 |
| Valley 7's whole market, without | 45 / 138 | 135 | 285 |
| with | 46 / 137 | 122 | 275 |

That is within luck, but for the airtime in valley 7. Its texts took 131 s at p50 while trading, against 118 s at `d7301bfc`.
Half of what is left of the slowest hundredth in a short run is stallholders who wait, unsigned, for takings.

**From home.** Seven relays and two villages. Twenty pay at one moment and thirty more in five minutes:

| | p50 / slowest | relays' seconds |
|---|--:|--:|
| Before | 2,219 / 4,104 | 255 |
| Gathering by company, and listening first | 50 / 127 | 86 |

One member's 30 wages went only from 72 / 923 s to 47 / 671. A later build gave 33 / 477, and 37 / 352 for the burst. Their handset runs dry on eight chains of four and thirty showings.

## What failed, and wrong guesses

- **A stiffer curve** (45 s, growing twelvefold, with half the dry gap) was meant to save valley 5's airtime for its rush. Its relays were as dry with intervals of two minutes. It took 90 / 416 s for 71 / 605.
- **A softer brake** (two fifths of the dry gap, growing fourfold) made that rush slower: 248 s at p50 for 132. The wait moved into the relays, where it costs repeats.
- **A short, fair backoff for offers** (6 s at most, where the mesh goes to 51) gained 5% with plain modems, and with slow ones the mean wait went from 76 s to 297. A room with an aggregator already takes
  3 to 3.6 offers a second, and carrier sense allows about 3.9. So a window set by the aggregator has little to gain, and was not built.
- **Listening first in every ward** moved the timing of eight fault tests. A ward of a handful cannot flood its relays, so only a larger one does it.

## Not built

- **Several lanes for one ward.** A large market's six wards already fill its five channels. Lanes would help only a market whose wards are few or very unequal.
- **One queue of single orders for each ward.** No queue in these runs passed ten minutes.
- **A signature that covers the order before.** It would save the twin's bytes, but one witness with a different order there would spoil the whole batch.
- **Merging batches at a witness.** Fifty payments from eight scattered places still take 39 minutes at p50, since their payers do not hear each other. Signatures add up, so the seat that
  gets several small batches could vote on them as one. Each sender would then need the whole certificate.
- **Chains of more than four,** which wages need. Four is in the certificate's format.
- **Feedback by the relays' pace.** Spare is a level, and lags by up to an hour, so the interval is too short for the first twenty minutes and too long for the next forty.
