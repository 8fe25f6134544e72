# Feedback that comes too late for a rush

**Problem.** Valley 11's p99 is twice valley 14's, and some batches gather for four minutes. We logged each batch's opening, sending and aggregate vote.

Signatures are stand-ins, and the code is `fd74a6b3` with switches. Those are in the commit "Trial: set the gap by smoothed spare, with the switches of the other trials".

## What sets the long intervals

- **Valley 15 is at the curve's ceiling,** 72 s, for much of its first four hours. Its far wards' votes report 3 to 7 s in hand. Little is wasted: of 918 sendings in the first two and a half hours, 17 were repeats and 17 had under four orders.
- **Valley 11's rush comes 38 minutes after the opening.** No airtime has yet come back, so the relays earn 21.6 s an hour and not 36. The rush takes the 6 s that they have.
- **Word of that comes a round trip later,** which is then 60 to 100 s. In one draw, over 25 more sendings left in the 190 s after the first vote had said that a relay was dry. That is faster than steady trade.
  Three rules helped them out. A rush lowered the savings that are asked for, and so the interval, from about 60 s to 42. Payers who had waited brought batches forward. And the strain in the last vote outranked what the aggregator could hear.
- **The four minutes are the dry gap,** times the backoff for losses, times the interval's margin of 1.3.

## Trials

Valley 11 is forked at 08:35 and stopped at 09:08. Each figure is one draw of luck, and the rows share their draws.

| `market-day` 11 | p99, s | mean wait once signed, s |
|---|---|---|
| Before | 426, 231, 341 | 84, 62, 66 |
| The aggregator heeds the strain that it hears, and less is saved only after the rush (not measured apart) | 336, 163, 320 | 72, 59, 74 |
| **And no payer brings a batch forward.** This was kept | 276, 179, 172, 208 | 66, 59, 63, 60 |
| The second row, with timeouts twice as long in a rush | 371, 153, 241 | 83, 59, 68 |
| That, with no batch brought forward | 195, 179, 172 | 64, 59, 63 |
| with a market gap half as long again | 439, 153, 422 | 79, 59, 89 |
| with two frames at most | 432, 372, 364 | 78, 62, 65 |
| with the interval at its ceiling in a rush | 230, 200, 175 | 67, 62, 60 |
| with parts 8 s apart | 163, 205, 292 | 58, 61, 62 |

The last two added nothing once no batch was brought forward: 198 and 152 s, and 226 s twice.

**Elsewhere it gains nothing.** These rows have the longer timeouts too, except where it is said.

| p50 / p90 / p99 | before, whole day | after, to 14:10 or later |
|---|--:|--:|
| `market-day` 14 | 42 / 68 / 104 | 43 / 69 / 110 |
| `market-day` 15 | 48 / 84 / 144 | 49 / 85 / 149 |
| `real-day` 15 | 57 / 114 / 273 | 58 / 116 / 312 |
| `real-day` 11, forked as above and stopped at 09:15: p99 | 376, 376 | 439, 494. As kept: 447, 469, 377, 406 |

So the change may cost the median a second, and `real-day` some of its tail. It makes the worst `market-day` jam less often, and is less code. The longer timeouts were left out, since valley 15's way out went from 40 to 52 s at p99 with them.

## What failed

- **A gap set by smoothed spare, with no margin.** It has no four-minute batches after one low reading, and took valley 15 to 136 s and `real-day` 15 to 248 s. But it brakes late.
  Valley 11 had 225, 462 and 167 s, and `real-day` 11 had 699 and 497. A filter that falls at once and rises slowly was not tried.
- **Softer brakes:** 0.6 of the dry gap, half the gap for strain, and no backoff. In four valleys of `market-hour-warm`, 933 payments took over two minutes once signed, for 652 with the smoothed gap alone and 936 before.
- **Longer intervals for near wards, and shorter for far ones.** Over two minutes: 394 for 1,126 in valley 11, and 374 for 203 in valley 15, in one run each.

## What is left

The median did not move, and no setting of this controller moves it: the relays round the market spend what they earn. In valleys 14 and 15, 42 to 50% of the slowest hundredth waited longest unsigned.
