# Faster texts at a market, with payments no slower

**Problem.** `d698a191` and `c9f9727f` halved the p90 of `market-day` 5's texts, from 5,858 s. But payments' p50 / p90 / p99 went from 55 / 95 / 145 s to 60 / 107 / 160 s.
Those commits held five changes, so each was measured by itself. All runs have stand-in signatures. The first trials are a patch in `4b145ac8`.

## Each change by itself

`market-day` to 14:10, one run each. Payments are those keyed in from 13:00 to 14:00, in seconds. Texts are the share of those written from 08:00 to 13:00 that came within 5 and 60 minutes.

| | valley 5: payments | texts, % | valley 7: payments | texts, % | kept |
|---|---|---|---|---|---|
| Neither commit | 59 / 99 / 134 | 58.3, 86.8 | 63 / 99 / 150 | 57.5, 85.7 | |
| Two travellers do not each leave a text to the other, and the town's texts wait one hour for two | 57 / 99 / 138 | 59.0, 87.7 | 61 / 94 / 134 | 57.6, 86.2 | Yes |
| On that: relays tell their queueing delay, and mail is routed by it | 58 / 97 / 138 | 59.5, 88.7 | 69 / 131 / 199 | 58.4, 87.5 | No |
| In its place: a text that may meet a stalled relay goes by hand too | 58 / 98 / 132 | 57.2, 89.3 | 60 / 100 / 151 | 56.3, 88.4 | No. It delays about as many as it speeds up |
| In its place: texts get half of the reserve in the ebb. In valley 5, a stallholder's are also passed on | 64 / 110 / 149 | 59.7, 89.0 | 64 / 111 / 162 | 58.1, 87.7 | In [another form](ebb.md), which speeds payments up |

`044a7dac` takes the two out. `722694d3` doubled mail's wait for company on `ordinary-day`, which then took 19,546 s of the relays' airtime. Texts' p90 rose to 65 s, so it is reverted.

## A reader who is paying

A payer attends no corner. In the small market of `one_who_is_trading_stays_on_the_common_channel…`, a quarter of the texts to one took over 90 s, though the channel was nearly idle.
Either the writer had missed the reader's last frame and never tried the common channel, or it gave that up after three refusals, or its one try there was lost.

| | seeds that took over 90 s |
|---|--:|
| Before | 19 of 70 |
| Two tries in a row on the common channel | 28 of 150 |
| On that: one for an unheard neighbour too, and none is given up until the backoff is at its longest | 17 of 200 |
| On that: three clear looks for four, or two. Not kept, since [four protect payments](carrying.md) | 6 and 2 of 200 |
| **In its place: the backoff starts at 250 ms for 1 s, with the same limit** | 3 of 300 |

That is `2a11a786`. Two shoppers who are not paying reached each other in time on all 300 seeds.

## What payments pay now

Payments of 08:00 to 14:00, one run each. *Without* is `1e5a6787` less the two commits.

| p50 / p90 / p99, s | without | `831f9772` |
|---|---|---|
| `market-day` 5 | 56 / 95 / 137 | 55 / 93 / 138 |
| `market-day` 6 | 62 / 109 / 156 | 62 / 108 / 285 |
| `market-day` 7 | 58 / 98 / 147 | 58 / 97 / 148 |
| `real-day` 5 | 65 / 119 / 180 | 64 / 116 / 173 |
| `real-day` 6 | 68 / 124 / 199 | 71 / 141 / 331 |
| `real-day` 7 | 61 / 113 / 211 | 59 / 109 / 186 |

`market-day` 6's tail is all in the hour of its rush, so that hour was played with more seeds.

| p99 of 09:00 to 10:00, s | seeds 2 to 5 | seeds 6 to 9 |
|---|---|---|
| Without | 167, 160, 163, 187 | 223, 234, 257, 171 |
| `831f9772` | 420, 238, 213, 208 | 169, 166, 210, 162 |
| That, but the town's texts wait two hours | 445, 193, 313, 178 | |
| That, but reserves are scaled only in the ebb | 212, 255, 160, 273 | |
| That, less `c9f9727f` and `2a11a786` | 160, 177, 234, 190 | |

The first four pairs looked like a regression, and the next four all went the other way. The means are 195 and 223 s, which eight seeds cannot tell apart.
So it is on `real-day` 6. With seeds 2 to 6 the p99 was 199, 221, 253, about 600 and 347 s without, and 331, 264, 460, 225 and 212 s with. A cost of a tenth in that valley's tail is neither shown nor ruled out.

## Against the aims

Whole days at `831f9772`, one run each. Every text was stored and acknowledged, and no promise was broken.

| texts written while trading, p50 / p90 / p99, s | valley 5 | valley 6 | valley 7 | first aim | second aim |
|---|---|---|---|---|---|
| `market-day` | 109 / 3,756 / 13,573 | 153 / 5,752 / 17,207 | 129 / 4,260 / 14,818 | p50 300: met | 60 / 1,800 / 7,200: missed |
| `real-day` | 905 / 9,671 / 25,317 | 869 / 13,047 / 30,704 | 492 / 10,052 / 24,839 | p50 1,800: met | 300 / 3,600: missed |
| `real-day`'s texts still waiting at 17:00 | 3,792 | 5,326 | 3,241 | | None: missed |

`ordinary-day` took 19,947 s of the relays' airtime, against aims of 20,000 and 13,000 s, with texts at 1 / 49 / 191 s.

**What binds.** The median waits for a traveller and the road. The tail waits for airtime that relays keep for a rush, and each way of giving texts more of it slowed payments.
