# What a text costs the relays

**Problem.** `ordinary-day` took 21,100 s of the relays' airtime, against aims of 20,000 s and then 13,000 s. Of that, 4,900 s are the ledger's.

## One text

Six texts in ten need no relay. Each of the others is sent 3.7 times by relays, and is 23 bytes long.

| milliseconds of relays' airtime for one such text | 0.2.0 | now | bound |
|---|--:|--:|--:|
| Its own bytes | 129 | 125 | 92 |
| Labels | 44 | 38 | 12 |
| Its share of preambles, headers and tags | 105 | 100 | 15 |
| Hop acks, riding and alone | 36 | 38 | 0 |
| Its share of end-to-end acks and probes | 68 | 57 | 15 |
| all | 383 | 358 | 134 |

The bound is 2.8 sendings, which is today's ways with no loss, in full frames, with labels that hold only the two ends.
Three quarters of the sendings are first tries. The rest are repeats after a lost frame (8%), a near relay's after the far one missed (7%), a last hop's repeats (2%), and copies of what had arrived (7%).

Only two items are large, and neither is cheap to cut.

- **Sendings.** A plain hop gains 2.5 km and a leap 3.1 km. A handset at SF10 reaches a relay no further off than a relay at SF7 does, so handsets cannot stand in for many hops.
- **Frames.** A frame has 1.7 pieces, since a relay with airtime to spare waits only some seconds for company. Fuller frames cost delay, and come by themselves under load.

## Trials

Two hours of `ordinary-day`'s evening, 14,700 texts, with stand-in signatures and one run each.

| change | relays, s | handsets, s | texts' p90 / p99, s | kept |
|---|--:|--:|---|---|
| 0.2.0 | 2,326 | 10,956 | 52 / 186 | |
| Echoes priced at a quarter | 2,307 | 11,337 | 50 / 185 | No |
| Errands wait 400 s more at a spent relay | 2,273 | 10,804 | 52 / 185 | As in the last row |
| **An echo helps the near relay, at any load and with a far one** | 2,244 | 11,423 | 46 / 162 | Yes |
| On that: cheap echoes, with two copies | 2,189 | 17,703 | 43 / 157 | No, for the batteries |
| On that: a handset's airtime priced at 30% | 2,226 | 12,091 | 47 / 179 | No |
| On that: far relays that the near one hears less well | 2,241 | 11,923 | 50 / 182 | No |
| On that: twice the wait for company | 2,156 | 11,425 | 60 / 218 | No, since it is slower |
| **On that: labels 0.8 bytes shorter** | 2,210 | 11,397 | 46 / 169 | Yes |
| **And an ack waits up to 600 s for a ride** | 2,124 | 11,126 | 46 / 171 | Yes |

Relays beside the market also kept off the common channel on every day, so each ack to a handset took a frame of its own. They now do so only while the square is loud. That was not measured alone.

The whole day went from 21,118 s to 19,821 s, with texts at 1 / 51 / 198 s (p50 / p90 / p99) for 1 / 55 / 203 s. Acks came at 180 / 853 / 1,557 s, for 180 / 871 / 1,496 s.
Handsets sent 1% more, which is 0.3 s each. The ledger's fresh checks then added about 1,000 s to the hours after every node has started, so the day now takes 20,878 s.

With every text written a second time half an hour later, the day ended clean on 33,483 s. Texts then took 2 / 247 / 7,969 s, and payments' p99 was 193 s.

Priced and not built: a forward that stands for its own hop ack (2% at most), and a crowd's echo in place of a lone ack at SF9 or SF10 (1% of `real-day`).

## A second round

At `9a34e691` the day took 20,189 s with stand-in signatures. Each frame's airtime is shared among its pieces here.

| | seconds |
|---|--:|
| Texts, first tries between relays | 6,670 |
| Texts, first tries at the reader | 2,290 |
| Repeats before the text had arrived | 1,330 |
| Sendings after it had | 840 |
| End-to-end acks and probes | 2,250 |
| Lone hop acks, but for payments' | 840 |
| Beacons, and word of moves | 200 |
| The ledger | 5,770 |

Within the first five rows, preambles, headers and tags are 4,600 s, and riding hop acks 1,040 s. There is about one lone end-to-end ack for each exchange of texts, so there is nothing to merge.

| three evening hours, 20,700 texts, one run each | relays' mail and lone acks, s | handsets, s | p90 / p99, s | kept |
|---|--:|--:|---|---|
| `9a34e691` | 2,941 | 35,066 | 70 / 393 | |
| Neighbours also report a repeat to the relay | 2,898 | 34,609 | 72 / 359 | Yes |
| On that: a last hop to the village's crowd, from a relay that the reader cannot hear | 2,818 | 37,167 | 66 / 323 | No. It fails wherever neighbours do not forward |
| On that: handsets send their own copies to a far relay | 2,777 | 45,337 | 63 / 416 | No |
| In its place: echoes at a quarter of the price, with up to three copies | 2,720 | 55,905 | 59 / 228 | With two copies |

On a wrong survey, none of these gained 1%: more rides for each hop ack, backlogged frames on the trunks, and routes by queueing delay.
The whole day then took 19,923 s, with texts at 2 / 49 / 187 s. Handsets send 13 s more each, which is 0.015% of the day. **13,000 s is out of reach:** the ledger and first tries alone are 14,700 s.

## On market days

A seventh of the relays' sendings of texts from 07:00 to 20:00 on `market-day` were of texts that travellers had already brought, since their writers had not heard so. One run each.

| change | gain | kept |
|---|---|---|
| What was shared with another village in the square waits for the close. Of 1,633 such texts, 1,489 had arrived when their writers gave them to relays | 16,394 needless sendings fell to 12,053, and the day by 450 s | Yes |
| A writer asks its neighbours once more before it gives up on travellers | 4,131 needless sendings of that kind became 4,167 | No |
| Texts for the town go by hand, however near | In valley 7 their median fell from 20,415 to 1,962 s | Yes |
| All texts between villages go by hand among busy relays | Valley 7's p90 fell from 19,485 to 13,807 s, but its p50 rose from 994 to 1,209 s, since the corners are full | No |
| Six tries in the square for four, and a corner when the common channel is busy | A corner's try reached a shopper 23% of the time, for 30%, and no more came within five minutes | No |
| A handset that has lately heard its keeper does not listen at a higher spreading factor | 0.3% of the airtime | No |

A text for travellers was said once, so one collision left it with no carrier for two hours. It is now said twice. That was not measured alone.

## What binds the waits

While the market trades, 41% of `market-day`'s texts arrive within a minute, nearly all between people who are in one place. The 35% between the square and a village wait for a traveller, and on `real-day` for the journey too,
because payments leave the relays on the way nothing. So a median of one minute, or a p90 of half an hour, needs relays that trade leaves airtime to.
In the square, over a quarter of the corners' tries are for stallholders, who never listen there.
