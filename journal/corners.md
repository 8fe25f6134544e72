# What texts wait for on a market day

**Problem.** Texts written while the market trades took 1,468 / 20,649 / 52,693 s (p50 / p90 / p99), against a target of 60 / 900 / 3,600.
What came out is in `docs/by-hand.md`. Figures are for the reference valley, one run each.

We sorted the texts by where their ends were, and followed slow ones frame by frame.

| texts | share | before | what they waited for | after (87703a8) |
|---|---|---|---|---|
| Within a village | 29% | 0 / 85 / 16,858 | | 0 / 20 / 5,932 |
| Within the square | 8% | 1,107 / 9,321 / 29,902 | The common channel. Texts were shut out of it most of the time | 22 / 381 / 3,236 |
| Square to village | 18% | 2,683 / 20,737 / 40,649 | The same, for their hand-out. Before 09:30, for anyone to go home | 800 / 4,692 / 20,316 |
| Village to square | 17% | 6,176 / 22,386 / 56,163 | Word of the reader's move, and then a relay's airtime for the hand-out | 833 / 8,214 / 23,842 |
| Between villages | 18% | 8,400 / 33,449 / 59,324 | Relays all along the valley, which payments fill by half, leaving texts 5% | 481 / 10,638 / 28,530 |
| Market town and square | 6% | 668 / 20,540 / 46,725 | The common channel, or the relays round the market | 19 / 7,860 / 22,341 |
| Market town and villages | 3% | 22,201 / 41,482 / 54,445 | The relays round the market | 6,179 / 18,898 / 25,477 |
| **All** | | **1,468 / 20,649 / 52,693** | | **180 / 5,617 / 22,885** |

**We guessed** that only the relays round the market were short. Some thirty-five are, and served in full, word of moves took 11% of those round the market: more than the texts.

## Trials

Stopped between 11:00 and noon. The last column is the 200th slowest payment, which varies by half between runs that should not differ.

| | commit | all texts, p50 | in the square, p50 | payments |
|---|---|---|---|---|
| Before | | 1,708 | 1,355 | 190 |
| Corners | 83dc569 | 661 | 68 | 220 |
| And every relay gives texts up to 75% | | 312 | 51 | 550 |
| Corners, and no word during trade | 195ed2e | 472 | 87 | 237 |
| And every relay gives texts up to 60% | | 315 | 59 | 386 |
| Corners evenly spaced, acked on their own channel, and open in a rush | 027238c | 334 | 24 | 1,143 |
| The same, taking a load of 0.40 for a rush, not 0.48 | | 261 | 21 | 351 |
| Closed whenever the wallet counts a rush | 209bbac | 261 | 21 | 166 |

With texts off the common channel, a rush no longer looked like one to those who judged by its load. And the first corners lost half their frames: their
times came from the villages' numbers and overlapped, and acks fell unsensed into other corners. They still lose a third, to each other and to readers who are paying.

Six valleys, each stopped 40 minutes after its rush:

| | 200th slowest payment | its geometric mean | texts, p50 |
|---|---|---|---|
| Before (42a3623) | 374, 153, 181, 134, 135, 156 | 175 | 602 to 1,217 |
| 209bbac | 162, 149, 151, 114, 119, 160 | 141 | 255 to 410 |
| 8ad84f4: relays away from the market give texts up to 62% | 237, 148, 174, 120, 137, 164 | 159 | 173 to 253 |
| The same at 45%, as round the market | 398, 180, 151, 140, 158, 140 | 179 | 216 to 344 |
| At 62%, and no far text goes by way of the market | 228, 163, 187, 145, 152, 136 | 165 | 153 to 257 |

Payments cannot be told apart in these. Over a whole day, far texts by way of the market gave 192 / 5,625 / 22,337 against 162 / 6,556 / 24,552. We kept it for the tail, narrowly.
At 209bbac it did nothing at all, because the frame's hint named the reader's village and so nobody opened it.

**Hamlets.** Without word, 7 of 20 seeds of `hamlet-rush` ended with texts undelivered or unacknowledged: they waited for travellers where a dozen
handsets make a village. So all that is only for large villages (fe0a4a8). One more seed then failed, because a third probe was due after the end though the relays had long been idle.
Waits are now cut short when they rest (87703a8), and all 20 are clean. Corners cost a hamlet's median text about 8 s.

| 87703a8, whole days | payments | texts while trading |
|---|---|---|
| `market-day` | 61 / 98 / 186 | 180 / 5,617 / 22,885 |
| Second valley | 65 / 103 / 143 | 224 / 9,364 / 30,653 |
| Third valley | 63 / 103 / 160 | 156 / 5,659 / 26,781 |
| `ordinary-day` | 7 / 13 / 32 | 2 / 59 / 226 |
| `hamlet-rush` 1 to 20, the median seed | 48 / 444 / 1,693 | 21 / 1,023 / 3,861 |
| and the worst of each figure | 252 / 1,380 / 4,448 | 41 / 3,248 / 8,726 |

**`market-day-storm` is not clean, and this may have made it worse.** It ended with 2,640 texts undelivered at 87703a8, and with 1,878 and one payment at about 8a9d28e.
With word always sent and far relays held to 45%, that commit left 21 texts and no payment, though its median payment (475 s against 241) and text (404 s against 118) were slower.
That is one run. In the second run eight relays at one end of the valley were full all night, while statements were still being drawn up. The cause was not found.

## What binds

**The targets are still missed:** 41% of texts come within a minute, and 72% within 15.

- A text by hand waits minutes for a traveller, so the median needs nearly all those between villages to go at once. Their relays keep the airtime for a rush.
- Nobody comes to market after about 12:30, so texts for the square then wait an hour for their readers to come home.
- The evening's own texts keep the corridor near its limit, so what is left at the close drains slowly. Acks and probes are a quarter of that airtime.
- A relay whose texts are held to their floor does not say so, since that would raise its price for payments. Texts queue there beside an idle neighbour.
