# Trying to halve a batch

**Problem.** A batch's airtime sets the gathering interval, which is over half of a wait. The aim was half the cost at the busiest relays, and a round trip of 6 s at p50 and 25 s at p99.
**Neither was reached, and neither moved.** Two faults were mended, and the lobby lost most of its thresholds.

Figures are of `market-day` 5, 11 and 12 together, with stand-in signatures, from the opening to 09:17, with the texts from 07:22 on. Each row is one run of each valley, and about 1,050 one-frame batches
of six payments or more. Rows that should not differ move by about 50 ms and half a second. The probes and the trials that lost are in the commit "Keep the trials of a cheaper batch".

## One batch, frame by frame

It has 15.5 orders of about 36 bits. A frame at SF7 takes 21 ms, and 1.46 ms for each byte. Handsets' copies are not counted.

| what relays send | bytes | frames | ms | sent again, ms | acks and questions, ms |
|---|--:|--:|--:|--:|--:|
| The batch, on its way out | 150 | 2.50 | 611 | 111 | 89 |
| The call | 150 | 0.93 | 226 | | |
| The batch, for seats that missed it | 145 | 0.85 | 200 | | 54 |
| Steps | 70 | 4.33 | 550 | 60 | 14 |
| The aggregate vote, on its way back | 75 | 4.56 | 616 | 123 | 61 |
| The same, for seats that missed it | 72 | 0.56 | 74 | | 29 |
| All: 2,820 ms | | | 2,277 | 294 | 247 |

The round trip takes 11.7 s at p50 and 43 s at p99. Of a mean of 12.3 s for those sent once, 3.9 are first forwarders and their echoes, 1.9 later forwarders' turns, 2.2 retries, 3.1 the votes, and 1.3 the market's two ends.

The 14 to 16 relays within 3.8 km of the market bind. One batch for each ward costs them, in ms:

| | valley 11 | valley 5 | the least |
|---|--:|--:|---|
| Four far wards' batches, with retries and acks | 1,760 | 2,060 | 980, at one frame each |
| Their aggregate votes | 1,020 | 1,290 | 540 |
| The wards that sit there: two in valley 11, and one in 5 | 2,500 | 1,390 | 630 each, for five votes |
| All | 5,280 | 4,740 | 2,780 and 2,150 |

So half is the bound itself. It would take every far frame across those relays in one hop, with no loss and no ack.

## What was tried

| | ms a batch | round trip: mean / p50 / p99, s | sent again | |
|---|--:|--:|--:|---|
| Before | 2,820 | 13.2 / 11.7 / 43 | 1.2% | |
| **Copies side by side:** two or three residents send at once, each on its own channel | 2,782 | 12.6 / 11.1 / 46 | 2.1% | Lost on the tail |
| and turns of 0.85 s, with a shorter pause before a retry | 2,769 | 12.0 / 10.7 / 45 | 1.9% | |
| and up to six copies, with turns of 0.9 s | 2,803 | 12.3 / 10.8 / 54 | 2.4% | |
| Side by side, and one taker for each step | 2,780 | 13.7 / 12.2 / 47 | 1.8% | Twin aggregate votes go, and steps are sent again instead |
| Side by side, and a last voter nearer the market | 2,794 | 12.9 / 11.3 / 47 | 1.8% | The way back saves 70 ms, and more seats miss the vote |
| Copies in turn, and turns of 1.9 s, so that an echo can stand for an ack | 2,774 | 13.6 / 12.3 / 42 | 1.7% | Acks fell by 11 ms |
| **A second spot** echoes the call and the aggregate vote into the ward | 2,829 | 13.3 / 11.9 / 39 | 1.9% | Repairs fell from 368 to 305 ms. The same build without took 2,871 ms. Not worth 90 lines |
| The same with three copies, asked for more freely | 2,883 | 14.0 / 12.3 / 55 | 2.3% | |
| A retry keeps its forwarders and its spot. Two in three after an unheard echo do not | 2,825 | 13.2 / 11.6 / 48 | 1.8% | 2,848 ms without |

Sixteen channels in place of eight, as a bound on what a better use of channels could gain, took the mean ward of valleys 5 and 11 from 2,920 ms to 2,860.

**Why copies side by side lose.** The first forwarder took an echo at SF10 88% of the time, and then 82%. Nobody took 1.0%, and then 1.8%. The likely cause is that a relay is deaf while it sends,
so that one short frame of its own spoils every copy at once.

**The rush** of valley 11 was forked at its start, three to six draws each. Its mean wait is 68 to 118 s as things are, and about 80 s as a rule. Trusting echoes always, valuing a lost piece at ten frames,
longer turns, dearer twins, other pauses before a retry and parts 6 s apart all stayed within luck. Trusting echoes less (97 s) and pricing their crowding at five times (95 s) or a tenth (109 s) were worse.
A far ward's frame then costs 4 to 6 s, and in some draws the relays round the market run dry.

## What was kept

- **An aggregator says its frame again** if no deputy copies it. It made its own copies of 13% of frames, and 28% in the rush, and now of 3% and 11%. The rush's mean wait was 77 s with and 87 s without, in three draws each, which may be luck.
- **A seat that has the certificate answers a step that is sent to it.** A voter that had missed the end went on from seat to seat for over a minute. That is too rare to show in the cost of steps sent again: 65 to 88 ms, and 73 to 86 before.
- **One rule paces a dry ward** in place of [two](dry-wards.md) and has six constants for their seventeen: it rests until its poorest voter should have 3.5 s again.

| 24 seeds of `hamlet-rush`, geometric means | payments: p50 / p99, s | relay ms a payment | runs left unsettled |
|---|--:|--:|--:|
| Rests, lots, a careful spell and an overdraft | 1,273 / 5,709 | 1,248 | 4 |
| One rule, in which voters earn 1.5% of the time, and seats look every 4 s | 1,560 / 6,861 | 1,399 | 7 |
| They earn 1%, and look every 12 s | 1,362 / 6,132 | 1,239 | 3 |
| They look every 8 s, and the largest batch mostly goes first | 1,078 / 5,342 | 1,155 | 2 |
| As kept, with half an hour of other work | 1,282 / 5,308 | 1,150 | 3 |

At first a market's batches prolonged the rest too, and passed it only if their aggregator's place was the market's. Two of them waited over four minutes after a rush.

## Priced, and not built

| idea | why not |
|---|---|
| Fewer bits in an order | Its payer, number, payee and sum have about 27 bits of entropy, and with sales, marks and leases it takes 36. Four bits less would save 2% of a batch. Stalls are already coded nearly as a dictionary would |
| Fewer bytes in a vote | 48 of its 54 to 57 are the signature. Two bytes would save 1% |
| Wards that share a frame | Two batches do not fit in one, and two aggregate votes are seldom at one relay together |
| Villages that listen at SF10 for the market | In four valleys, the few spots that hear the market reach hardly any relay that it does not |
| The first vote added to the payers' signature | Neither could be taken out again by a witness, which must keep both |

## Wrong guesses

- That handsets' airtime could be turned into relays'. The choice of route has already bought all that is cheap, and its odds are right: it expects 78 to 86% of plain hops to be acked, and 80 to 85% are.
- That a second spot would halve the repairs, as the links say it should. They fell by a sixth. Some seats hear no spot that hears the caller, and others ask before the last copy.
- That long waits were timeouts that were too long. Shorter ones won half a second, and sent more steps twice.

## What is left

The cost lies in geography: five votes, a signature in every frame, and about 4 km a hop. What could still move it is fewer wards, seats that stand closer together, or no ward's seats on the way out of the market.
