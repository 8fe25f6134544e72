# What hop acks cost, and what a slow spot costs

**Problem.** Hop acks took a fifth to a quarter of a jammed relay's airtime, and one relay of `real-day-failure` 17 spent 37% on them and 3% on texts. Three earlier trials,
in which acks waited for a full frame or handsets were held back, had failed.

A probe logged every frame of a relay's, every frame that named one, and which relays heard it. All runs have stand-in signatures, and **each figure is one run** but for the whole days.
The *evening* is the texts of 17:00 to 21:00 of the reference generator's `real-day`, four hours after a start and with no market. The probe and the switches are in the commit *Keep the probe of hop acks as a patch*.

## Who the acks go to

The summary shares a frame's whole time among its parts, so it counts an ack that rides at about twice what it adds. These are what each kind adds, in % of the busiest relays' airtime.

| | trade: 20 relays of `real-day-failure` 17, 08:06 to 09:09 | the jam: 14 relays, from 10:00 | the evening of valley 17: 15 relays |
|---|--:|--:|--:|
| A payment's acks, alone | 7 | 10 | |
| Riding acks | 2 | 3 | 7 |
| A text's acks, alone | 0.2 | Under 0.2 | 7 |
| Sent again, since no forwarder had heard the frame | 6 | 14 | 14 |
| Sent again, since the ack was lost | 4 | 6 | 2 |
| Sent again, since the ack was late or could not be paid for | 0.3 | 1 | Under 0.5 |
| A text's twins | Not counted | Not counted | 3 |

- **Repeats are lost frames.** Links alone promise 92% to one forwarder, and 79 to 84% are heard. Late acks and dry ackers hardly matter.
- **A payment's lone acks** are the ones that `route/hush.rs` buys against twins at their price. We found no cheaper way.
- **A text's lone acks are few, and fall on few relays.** At the three that bind valley 17 they took 5 to 8 s of each hour's 30 to 33. Nearly all went to the handsets of two spots, at SF9 and SF10.
- While a market trades, the texts have only their floor of 5% at some forty relays. Lone acks took 11 to 12% of that, most of them to handsets at SF7.

## What was built

| the evening of valley 17, each on the row before | texts not stored at its end | texts' p90, s | lone acks at the busiest 15 |
|---|--:|--:|--:|
| Before | 1,391 | 392 | |
| **A handset stays where texts arrive** | 1,260 | 300 | 7.0% |
| **Acks gather for as long as their frame is dear** | 1,189 | 300 | 1.1% |
| **A first try during the peek,** and listening by the measured link | 1,040 | 300 | 1.0% |

**Gathering.** An ack waited 30 s, and up to 50 s more at a spent relay, whatever its frame cost. That second part is now in step with the frame's airtime, three times as long for a handset, and 450 s at most.
The sender works out the same figure and waits for it. A slow spot's acks then mostly ride on its last hops and beacons. While a market trades, lone acks at SF7 fell from 10 and 12% of the texts' floor to 4 and 2%, in runs with the overflow below, and a delay that grew faster with load than the one kept.
**At first acks to relays gathered so at any spent relay, which was a mistake.** One that has just started is dry too. In the story of a wiped relay behind a link at SF10, 49 of 1,260 starts then took over an hour, for 16.
They now gather longer only behind a backlog, which gives 16 again. The days on this page were played before that repair.
On a quiet evening (`ordinary-day` 5) texts took 6 / 82 / 225 s for 6 / 80 / 216, since a lost frame is noticed later.

**Staying.** The survey gave one spot of 52 handsets a keeper whose link does not exist. Each handset went round a cycle: it hailed, listened at SF10, moved for its keeper's silence to a spot that listens at SF7,
heard nothing there or a frame that surprised it, and came home. Every step sent word, and drew acks and hails' answers at SF8 to SF10. Such frames were a third or more of two relays' airtime. A handset that overhears a last hop to its spot now takes that relay for its keeper,
and one that moves goes on listening slowly enough to hear the frame that moved it. In a story the first alone ends the cycle, and the second alone halves it.

**The peek.** That left last hops at SF9 and SF10 as the largest cost: 23 s an hour at one relay. Such handsets already turned to SF7 for an eighth of the time, by their own clocks, and were deaf to their relay meanwhile.
They now do so by the date. The relay keeps slow frames out of those moments, and makes its first try in one if its measured link allows. No handset need tell anyone, and a miss costs one short frame.
Last hops above SF7 at the four relays that serve those two spots went from 52 s an hour to 21, and all their last hops from 71 to 52.

## Whole days

All three changes together, against the commit before them, on the reference generator's days. Each was played to the end with three lucks. Waits are in seconds.

| day | | texts' p90 while trading | all texts' p90 | texts left | payments' p50 | payments' p99 |
|---|---|---|---|---|---|---|
| `market-day` 17 | before | 5,829, 5,653, 5,582 | 2,358, 2,281, 2,169 | 0, 0, 0 | 44, 44, 44 | 107, 104, 106 |
| | after | 5,677, 5,367, 5,545 | 2,006, 2,044, 2,157 | 0, 0, 0 | 44, 43, 44 | 96, 107, 103 |
| `real-day` 17 | before | 13,337, 13,180, 12,993 | 20,314, 20,158, 19,107 | 60, 0, 54 | 49, 49, 48 | 425, 334, 230 |
| | after | 11,724, 13,507, 12,972 | 15,439, 17,070, 16,448 | 0, 0, 0 | 49, 49, 48 | 227, 395, 281 |
| `real-day` 18 | before | 11,072, 11,504, 10,083 | 8,325, 7,658, 7,126 | 0, 0, 0 | 50, 51, 49 | 353, 363, 311 |
| | after | 10,401, 9,904, 11,338 | 6,897, 7,099, 8,022 | 0, 0, 0 | 51, 57, 50 | **417, 547, 622** |
| `real-day-failure` 17 | before | 29,335, 25,677, 35,942 | 45,399, 40,740, 68,900 | 3,282, 2,576, 8,449 | 66, 59, 63 | 15,020, 10,678, 48,019 |
| | after | 28,121, 16,861, 21,203 | 42,363, 24,594, 34,103 | 1,832, 1, 1,305 | 60, 57, 60 | 28,361, 6,390, 13,868 |

**The aims are not met:** neither one and two hours while trading, nor a failure's day with no text left. The gain is in valley 17's evenings, where the changes were found and tuned.

**Valley 18's payments were slower at p99 in all three lucks,** and in three more with the overflow below (380 to 425 s). The difference is in the rush's way out: a mean of 22 to 29 s, for 18 to 19.
We found no cause. No payment's ack or wait has changed, and nine runs of other, unrelated trials gave 18 to 49 s there, so the three runs before may have been lucky. More lucks would settle it.

## Tried, and not kept

| trial | result |
|---|---|
| Acks to relays at SF7 gather three times as long too | Lone acks to relays fell from 0.8 to 0.4%, and riding ones rose from 4.6 to 4.9%. The quiet evening's p99 was 237 s for 225 |
| An ack to a handset rides once, since its repeat costs the relay only another ack | Riding acks fell by 1.5% of the airtime, and pieces that two relays took rose from 1.3 to 2.4%. With the row above it left 1,117 texts for 1,189, which is within luck |
| *The overflow:* texts may always take the top 5% of a relay's savings, which would otherwise be lost, and prices do not show that. It is the commit *Let texts spend what a full reserve would lose* | Texts' p90 while trading, as a mean of three lucks: 5,566 s for 5,530 on `market-day` 17, 12,678 for 12,734 on `real-day` 17, and 10,276 for 10,548 on 18. We guessed that the limit of pace held most texts back, but they wait at relays that have no overflow |

## Priced, and not built

| design | why not |
|---|---|
| A spent relay takes no custody | Each piece needs its one ack sooner or later, and that is 3 ms. It moves the queue and saves nothing |
| The forward stands for the ack | Behind a backlog it comes far too late, and a handset hears it only on its own channel |
| A crowd echoes a text's acks | An echoed ack does not say who acked, and a near relay must tell its own from the far one's |
| A short question in place of a payment's repeat | In two cases of three the frame was lost. It would cost 188 ms for 214, and a turn of delay |
| Handsets listen faster than their spot's usual rate | A relay that restarted would call them where they no longer listen |

## What is left

Behind a backlog a piece costs 49 ms, of which 24 are its own bytes. Repeats are 23% of the airtime, riding acks 8% and end-to-end acks 12%. No one of these has a cheap cure.
**While a market trades, acks do not bind the texts: their floor does.** The batch interval settles where forty relays give 55 to 65% to payments, and there the texts get 5%.
