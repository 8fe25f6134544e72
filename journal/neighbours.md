# Offers, groups and urgent calls

A new user could not find a plumber, write to their village or call for help. The relays have no slack on a market day, so each had to cost them nothing, or as little as its promise allows.

## Choices

| for | chosen | not chosen, and why |
|---|---|---|
| Offers | Signed lines in numbered slots, swapped in earshot | Broadcast by relays, as notices are: three sendings by each of 70 relays is about 40 s for one line, by arithmetic. A directory on the steward's handset: every search would cross the valley |
| The quota | Five slots, where a later line replaces an earlier | Counting a member's lines: handsets that have heard different ones would disagree for ever about which to keep |
| Finding what differs | A digest of buckets, and then a list of one | A Bloom filter of everything: 1,000 lines are seven frames, even when nothing differs. Not built |
| A market's crowd | Offers broadcast unasked, at a rate set by the size of the exchange | Digests: every village differs from every other, and a handset that is in a room or a corner misses the frame that should have silenced it. Not built |
| A village | The same lines, kept only by that village | A text to each: 75 texts for one line. A relay's broadcast: 0.2 s, but no repair for those who miss it |
| A few members | A text to each, which names the group | One sealed parcel for all: the mesh has no multicast, and it would need its own acks, order and recovery |
| An urgent call | A parcel of its own on the ledger's port | A text with a higher urgency: it would wait behind earlier texts to that warden, and for a challenge after a restart |

The mesh's part is that a broadcast on the post's port says so, and that `Class::Sync` between handsets is no aside and is not demoted in a crowd.

Two mistakes were found in reading, before any test. A clock that began again from zero reopened a month-old unanswered call, so a call's lapse is now saved. The same clock made old calls count against today's limit, which would have refused a real one.

## What they cost a market

`cargo run --profile trial -p harrow-sim --features stand-in --example neighbours DAY SEED OFFERS CALLS END_H`, on `market-day`, one run each. The load is 500 offers, and a call to two wardens every six minutes from 08:00 to 14:00. Groups are texts, and village talk was not played. Waits are the payments' p50 / p90 / p99 in seconds.

| valley, seed, until | build | neither | offers and calls |
|---|---|---|---|
| 5, 5, 16:00 | before 47b19857 was rebased | 43.2 / 77 / 119 | 44.1 / 81 / 124 |
| 6, 6, 16:00 | the same | 48.2 / 91 / 153 | 49.6 / 92 / 139 |
| 11, 11, 16:00 | d5fdebea | 45.5 / 77 / 121 | 46.7 / 91 / 234 |
| 11, 111, 13:00 | d5fdebea | 46.6 / 81 / 177 | 48.9 / 86 / 183 |
| 11, 112, 13:00 | d5fdebea | 45.5 / 78 / 124 | 48.2 / 91 / 241 |

**The aim of no slower a market is missed:** the median is 1 to 3 s longer in all five, and the p99 doubles in two. The relays' airtime differs by −1.2 to +1.7%.

| on the last of those rows | waits | offers on the median handset |
|---|---|--:|
| Offers alone | 45.9 / 82 / 172 | 172 |
| Calls alone | 48.4 / 88 / 296 | |
| Both, with no offers in the crowd until trade ebbs | 48.6 / 86 / 208, and 47.3 / 80 / 164 with seed 111 | 28, and 25 |

The first guess was the offers, since they share the channel on which certificates are called out. The third row, "Keep offers off a market's channel until its trade ebbs", tried that and was reverted. By one run each it is rather the calls, which go ahead of batches at relays that have nothing to spare. Ten an hour is far more than a valley should see, and a lighter load was not played. Not tried: repeating a call less often while the mesh may still hold it.

By 16:00 the median handset had 153 to 194 of the 500 offers. A call reached a warden of the caller's village in 1 s at the median and 116 to 130 s at p90, and one elsewhere in 6 to 9 s and 115 to 140 s. The slowest took 31 minutes, and every call reached at least one warden.

## Luck or cost

Three seeds cannot tell, since luck alone moves a p99 as far. So valley 11 was played with eight new seeds and the same load, until 12:00, at `fd74a6b3` with stand-in signatures.

| seed | neither | relays' airtime, s | offers and calls | relays' airtime, s |
|---|---|--:|---|--:|
| 201 | 49.8 / 88 / 226 | 7,041 | 50.8 / 93 / 288 | 7,120 |
| 202 | 49.1 / 89 / 187 | 7,011 | 52.0 / 99 / 247 | 7,067 |
| 203 | 50.2 / 94 / 230 | 6,992 | 49.3 / 86 / 154 | 7,102 |
| 204 | 51.2 / 107 / 311 | 7,038 | 49.4 / 85 / 210 | 7,151 |
| 205 | 49.2 / 87 / 190 | 7,042 | 50.9 / 101 / 372 | 7,140 |
| 206 | 50.8 / 105 / 334 | 7,017 | 51.6 / 97 / 350 | 7,061 |
| 207 | 49.4 / 94 / 248 | 6,996 | 52.5 / 105 / 324 | 7,071 |
| 208 | 49.7 / 90 / 264 | 7,074 | 50.2 / 91 / 284 | 7,073 |
| mean | 49.9 / 94 / 249 | 7,026 | 50.8 / 95 / 279 | 7,098 |

The mean differences, with their standard errors, are 0.9 ± 0.6 s at p50, 0.3 ± 4.3 s at p90, 30 ± 32 s at p99, and 72 ± 14 s of airtime.

**The doubling was luck.** With neither, the p99 runs from 187 to 334 s, and with both from 154 to 372. A cost of a third cannot be ruled out at p99, and none shows at p90.
**The airtime is a cost:** 1%, or under 2 s for each of the 40 calls made by then, as offers use no relay. The median probably is too, since it is longer in 11 of all 13 pairs. Nothing was changed, since a call is meant to go ahead of payments.
These runs stop with payments pending, so their waits are longer than those above.

## On real processes

One run of `harrow demo --quiet --speed 10`, by its eight relays' `airtime_used_s` over five minutes. Idle, they sent for 0.17 s before and 0.29 s after.

| | relays' airtime, s, with the idle |
|---|--:|
| Three offers and three lines of talk | 0.25 |
| A text to a group of four, in three villages | 0.31 |
| A call to two wardens, and one answer | 0.81 |
| An amendment that moves a household | 9.65 |

The fuzzer `neighbours` ran 168,000 inputs with no crash.
