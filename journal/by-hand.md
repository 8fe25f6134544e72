# Texts on a market day

**Problem.** From 09:00 to 11:00, 44% of texts run between the market and a village. With no payments at all they held eleven relays at
their limit, with queues of one to two hours. Of 1,046 relay-seconds an hour, such texts took 416, other texts 282, their acks and probes 236
and word of moves 80. A quarter of each was retries. No one saving was large enough, and payments were going to want most of those relays.

**The way round it.** At that hour someone goes from each village to the market, or back, every few minutes. What came out is in `docs/by-hand.md`.

**The scenarios flatter it.** In them a journey takes no time. In a real valley each text that is brought by hand also waits for the walk or
the drive. The airtime that it saves is the same.

Figures are p50 / p90 / p99 in seconds, of texts written from 08:00 to 14:00, on the reference valley with the run stopped at 15:00. "Never"
is not by then. One run each. Rows without a commit were working copies.

## Texts alone

| | | texts |
|---|---|---|
| Relays only, keeping 8.6 s in reserve | | 90 / 9,270 / never |
| By hand, parked at the first relay | | 39 / 1,039 / 4,526 |
| A manifest lists only what no earlier one did | | 32 / 602 / 1,873 |
| Parked on the sender in the market, for as long as the word's way is busy | | 32 / 488 / 1,201 |

The rest hold every relay within 9 km of the market to 18 s an hour, in place of payments.

| | commit | texts |
|---|---|---|
| Parked at the first relay | | 50 / 2,415 / never |
| Parked on the sender, which spares the market's relays 2,400 acks an hour | | 55 / 1,354 / 7,020 |
| No manifest: a piece counts as brought once two have gone its way | 9d5f075, `LISTS = 0` | 58 / 1,709 / never |
| Manifests, parking for 17 minutes, no echoes | 9d5f075, `TEXT_ECHO = 0` | 52 / 1,013 / 5,266 |
| Echoes trusted as a payment's are | 9d5f075, `TEXT_ECHO = 2` | 49 / 2,008 / never |
| **Leaps:** an echo to a far relay, with a near one standing by | 9d5f075 | 40 / 788 / 3,280 |
| The village keeps a copy, so that a text never turns back from the market | | 42 / 803 / 3,363, and 41 / 799 / 3,338 without |
| Half the wait for company | 90834f0 | 30 / 805 / 3,580 |

Two other valleys gave 49 / 1,871 / 6,826 and 44 / 2,443 / never at about that point. They have fewer relays round the market.

## With payments

**We guessed** that payments would take a third of the busy relays. They take 22 to 28 s of the 36 at some twenty relays, even at a third of the
trade, since batches leave by the clock. And we had not counted the market's common channel at all. At 90834f0 a third of the payments, which went
through alone, collapsed as soon as there were texts:

1. Words queued behind payments, so bags were not emptied, and each text was brought by three travellers and then by ten.
2. That filled the common channel. Tries failed, and the texts went to the market's relays, which spent their floor on acking them.

| with 35% of the payments, to 11:00 | commit | payments over 2 minutes | |
|---|---|---|---|
| No texts | | 0.4% | |
| Only texts within the market | | 0.6% | |
| Only texts between villages | | 2.6% | 4.4% without leaps, so it is the relays' load that hurts and not the echoes |
| All texts, held back from choked relays | 3adbcf1 | 4.3% with a floor of 20% | |
| A second price, for payments alone, in every frame | | 24%, against 6.7% without | Not kept. We did not find out why |
| Words said twice at SF10 past the market's relays, unacked | 7be0fa3 | 4.4%, against 3.1% without | Not kept |
| The roll | b3c473c | 2.5% | Travellers for each text fell from 2.9 to 2.0 |

With the same third, to 15:00, at 39e4e37 or just before: 87 / 3,582 / never. With a full reserve at every relay that hears the market's trade,
113 / 4,981. With texts in order of arrival and not nearest first, 109 / 3,846.

**A jam looks idle.** Texts first gave way when the frames that a handset *received* filled a third of the time. In the rush twice the channel's
capacity was sent, little of it was received, and texts kept coming. Carrier sense cannot be fooled so. All the payments, to 11:00:

| clear answers in a row, longest backoff | payments | texts within the market, p50 |
|---|---|---|
| By frames received (39e4e37) | Collapse in the rush | |
| 4, 256 s (73e90b6) | 76 / 136 / 401 | 2,415 |
| 5, 32 s | 88 / 224 / 726 | 1,569 |
| **3, 32 s** | 81 / 167 / 446 | 658 |

Without texts, to 10:00, payments were 72 / 150 / 383. Runs that should not differ differ by as much as these do.

## The whole day

| 202d148, reference valley | texts while trading | payments | |
|---|---|---|---|
| `market-day` | 930 / 11,214 / 26,400 | 88 / 241 / 720 | Every text delivered and acknowledged. The backlog lasts until about 22:00 |
| A relay that misses a handset three times takes it to be at the market | 929 / 10,760 / 26,501 | 91 / 262 / 764 | Not kept |
| `ordinary-day` (b8557ef, all texts) | 2 / 58 / 193 | 6 / 14 / 28 | |

So **the targets for texts on a market day (60 / 900 / 3,600) are missed by far.** Even texts within the market wait 15 minutes at the median.
Before, 13,637 were never delivered, though the payments' own path has changed as much since.

The first whole days hung at about 12:10: a text over four hours old skipped its backoff, and sensed a busy channel again at the same instant.
Every trial before had stopped at 11:00.

## What bound then

The first two were taken up in `corners.md`.

- **The common channel in the square.** Payments fill a quarter to two fifths of it, and texts want another quarter. Idle shoppers could listen
  elsewhere for part of each minute, but the pacing of batches rests on what they overhear.
- **Word.** It takes all that the market's relays can spare, and stops when they can spare nothing. Travellers going the other way could bring it.
- **The market town** is reached only through those relays or from the square. A resident could repeat a frame for a neighbour out of earshot.
