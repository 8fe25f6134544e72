# What a restart costs

## The problem

The simulator started every node as a founder: with a full duty budget, nothing to catch up on, and sure of its disk. Real set-up
never does. With every handset restarted a day or two before the reference market, 16,670 payments were never made. Each start
cost a fence and five statements for each member, and a handshake for each direction of each conversation.

A check cannot simply be dropped. A restored handset is not told, must end up showing the true balance, and only its payers' wards know what it was paid.

## What was chosen

[recovery.md](../docs/recovery.md#after-a-handset-starts) has the rules: unsigned summaries, and proof only for a cause or as a slow scrub.
The figures below are with two summaries. [A later check](independent-check.md#round-five) made it three.

| considered, and not built | why not |
|---|---|
| Four summaries, which would meet every certificate's signers | Twice the airtime, and one relay still speaks for five wards |
| The handset asks each ward itself | Eight questions across the valley for each member, where a witness asks for dozens in one frame |
| No fence unless a summary differs | A forgotten order can be certified after the summaries have agreed. The scrub covers that |
| Texts with no handshake | A restored recipient cannot tell a delayed text of a sender's erased life from the next one due, and may store it after later ones. Only a round trip or a clock rules that out |

## Measurements

One run each of the reference `market-day`, from a real start. *Half off* has half of the handsets off until between 05:04 and 06:45.
*Restarted before* has every handset restarted 24 to 56 hours before the market. Waits are in seconds, and texts are those sent while trading.
Each step adds to the one above. They were run on working copies while this was built.

| step | scenario | payments p50 / p99 | texts p50 | relay seconds | left after 36 hours |
|---|---|---|---|---|---|
| founders, before sale links | | 60 / 158 | 261 | 30,885 | nothing |
| summaries, but statements for every refusal | | 3,338 / never | 3,436 | 63,122 | 2,271 payments, 21,977 texts |
| refuse on two summaries | | 66 / 607 | 1,572 | 48,413 | nothing |
| | half off | 453 / 60,431 | 3,613 | 58,530 | 14 payments, 7,907 texts |
| sale links added; an uncovered payment waits for its summaries | | 69 / 1,041 | 3,143 | 54,512 | 10 texts |
| | half off | 70 / 905 | 3,194 | 56,174 | 719 texts |
| one handshake for both directions | | 69 / 985 | 2,711 | 54,917 | 78 texts |
| | half off | 73 / 1,482 | 2,704 | 56,441 | 1,014 texts |
| echo at once after a start; a scrub five times slower | | 66 / 808 | 2,490 | 48,270 | nothing |
| | half off | 66 / 842 | 2,288 | 54,196 | 7 texts |
| | restarted before | 68 / 875 | 2,750 | 56,296 in 84 hours | nothing |
| | every handset restarted that morning | 68 / 24,628 | 2,662 | 55,901 | 13 texts |
| **sale links by relay only at rest** | | **64 / 573** | 2,452 | 44,221 | nothing that is promised; 985 handsets unsettled |
| | half off | 65 / 813 | 2,521 | 49,185 | nothing that is promised; 1,455 handsets unsettled |
| | restarted before | 62 / 393 | 2,069 | 51,957 in 84 hours | nothing that is promised; 888 handsets unsettled |
| | every handset restarted that morning | 73 / 23,865 | 2,953 | 52,699 | nothing that is promised; 1,892 handsets unsettled |

An unsettled handset still owes a sale link or awaits a summary. The runs do not say which.

Up to 10:06, with one cost at a time made free, 570 urgent requests for statements from stallholders in the first hour were what jammed the
payments. With statements, summaries and marks free, the handshake took the texts' median from about 330 s to 1,700 s. Marks cost payments' p99 a
factor of about five in one pair of runs. A wave of summaries costs relays about 0.3 s each.

**Wrong guesses.** That a refusal could afford a proof: 270 members are refused something on market day. That fewer handshake parcels would
save airtime: the totals did not move. And a cost that nobody had listed was in the mesh, where a restarted handset saved up for 21 hours before it echoed a text.

**What is left.** The first text of each conversation after a start still crosses the valley three times. A scenario that trades from
its first second now meets radios with no airtime: `hamlet-rush` is clean on six seeds, but its median payment went from about 65 s to about 900 s.

## A second pass

Three things were brought over from the second design or added: a first text that carries its own challenge in four bytes (a *greeting*), witnesses that cache
other wards' totals, and [shared fences](shared-fences.md). Runs of one build differ threefold in p99, so only large differences below count.

**What each part of a start costs.** With greetings and the cache, and before shared fences, one cost at a time was made free by an oracle. One run each of the reference
`market-day`, stopped at 21:00.

| made free | payments p50 / p99 | texts p50 / p90 |
|---|---|---|
| nothing | 62 / 300 | 2,098 / 17,793 |
| the texts' handshake | 65 / 655 | 708 / 9,639 |
| marks, summaries and sale links | 59 / 146 | 839 / 14,669 |
| all of these, and the mesh's word of a start | 60 / 183 | 266 / 7,709 |

So the handshake is what keeps the texts' p90 high. A fifth of the texts sent while trading open a conversation, and those between villages are mostly brought by hand, so
three crossings take hours. Fewer bytes do not help with that. A greeting that bore its time, and was believed if that is after the reader's start, would need no round trip.
It was not built, because the order of texts would then rest on clocks where both ends have lost their disks.

**A hurried summary can jam a market.** At first a payment that the disk could not cover asked for its summaries at a payment's urgency. That took the p99 of the day on which every handset is restarted
from 23,865 s to 988 s. But each question that the cache cannot answer crosses the valley to four wards from three seats. The table has that day with shared fences, stopped at 09:30,
on seven seeds. In its last column an oracle kept every handset from asking at leisure after its restart, as if the market had opened first.

| while the relays are busy, the question | payments' p50 | with nobody checked |
|---|---|---|
| goes at a payment's urgency | 80 to 127 (stopped at 09:35) | 724 to 2,934 |
| does so, but is repeated seldom, and crosses between wards as a text | 75 to 84 | 181 to 421 |
| **goes as an errand** | 69 to 77 | 78 to 95 |
| is not asked | 66 to 78 | 77 to 94 |

The price is that such a payment, and any behind it, can stay pending for hours. Some 75 to 110 of 7,700 were pending when these runs stopped. Most would be refused.
With the wallet's whole start made free the p50 was 61 to 65 s and the p99 203 to 319 s, so a morning of restarts still costs the rush dearly, and not all of the cause is known.

**Tried, with no gain.** Each was run three to eight times, over three valleys, and stopped soon after the rush or the close.

| | outcome |
|---|---|
| Challenges and proofs pass the texts in relays' queues, or are never brought by hand | Texts' p50 was no better, or up to half as long again: the relays have no room for them |
| A clerk refuses an order that would take its batch over one frame, and seats learn a certificate from a clerk's call | Calls cut in two fell from 39 to none, but the median p99 of eight runs was 458 s against 281 |
| Sale links in lists again, now that orders are unmarked | p99 331 to 841 s, no better than sending them directly |
| Sale links repeated later, fewer times, and not in a rush | Texts' p50 fell by up to a fifth, but more links were left for the relays to carry that night |
| Summaries asked for sooner or later after a start, or fences shared past busier relays | No difference on the day of restarts |

**Whole days at `6254377`,** one run each. Texts are those sent while trading.

| scenario | payments p50 / p99 | texts p50 / p90 | left after 36 hours |
|---|---|---|---|
| `market-day`, two seeds | 63 / 262; 59 / 155 | 1,418 / 15,490; 1,356 / 15,206 | nothing |
| the second valley | 59 / 464 | 1,299 / 17,715 | 8 texts, and 113 unacknowledged |
| the third valley, two seeds | 60 / 261; 59 / 176 | 1,303 / 18,141; 1,110 / 17,651 | nothing |
| every handset restarted that morning, two seeds | 64 / 12,618; 67 / 10,596 | 1,750 / 25,332; 2,190 / 24,657 | nothing |

That last p99 is probably the payments that wait for summaries. Hurried summaries gave about 1,000 s there, and collapsed the market when nobody had been checked.

**The payments behind one that waits.** That guess was right. A shopper who keys in one payment far beyond their means had every later one wait behind it for hours. So at `418c7be` the question is urgent
at a market only if it holds up a payment that the member's credit covers, which a stallholder who lives on takings seldom has. One run each:

| | before | after |
|---|---|---|
| every handset restarted that morning, two seeds | 64 / 12,618; 67 / 10,596 | 72 / 883; 72 / 1,001 |
| `--rough`, two valleys | 73 / 612; 1,058 / never | 83 / 1,060; 662 / never |
| `market-hour`, where nobody has been checked, two seeds | about 3,700 unpaid in both | about 4,000 and 3,600 |

The plain market days did not change at all. The median pays about 7 s for it, and `--rough` may pay too, which one run cannot tell from luck. The test with nobody checked on a full day was not repeated.

**Against `e160578`,** run in turn on an idle machine, three seeds each of the reference day's payments to 09:30: p99 was 247, 181 and 224 s there, and 456, 248 and 262 s at `9a334ba`, whose
last run had one payment unpaid at 10:00. The p50 was 61 to 64 s against 63 to 68 s, and a run took 55 s against 78 s. The older commit starts its nodes warm and sends no sale links, so it has less to do.
