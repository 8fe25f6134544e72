# Faults under a market's load

**Problem.** A plain market day leaves the relays round the market next to nothing for an hour after the rush. So any fault tips it over:
batches queue, shoppers go home unpaid, and each payment then costs several times as much. Three cases were used.

- *storm*: `market-day-storm`.
- *outage*: `market-day` with the relay that sends most and two witnesses of the centre ward off from just before the rush until the close.
- *hour*: `market-hour` with 60 faults in its rush.

A *mean* below is the storm's mean wait to 10:08, with each wait capped at 5,000 s. Two draws of the radio's luck differ by half, so only large
differences count. Most options were tried as settings of one build, and were not committed one by one.

## Relays that are gone

In the outage, clerks named the three dead relays as takers all day. A clerk waits for no ack, and most who name a relay are too far off to hear it.
Relays in the west went on planning by way of them too, and sent batches for the east through three relays of the ring to a dead end.

| | outcome |
|---|---|
| Each relay doubts the takers that it hears others name | Only close neighbours ever found out |
| A seat is absent after three steps that it did not take | Suspected of false alarms on plain days: p99 756 and 607 s against 226 and 165. One of two came back without it. Not kept |
| **Close neighbours say so, and hearers pass it on** (f158cfe) | Most clerks had stopped naming them within two minutes. It costs a bit a frame, and 11 more while there is word |
| Clerks choose what to go round as well | Never made a difference. Not kept |

That did not save the day: the east was then short of airtime, and carried about half of its trade.

## What gives way

| | mean, by draw |
|---|---|
| A short relay demotes small pieces between handsets, and drops a whole certificate on its way into the square | p50 494 s, and 1,524 unpaid at 10:50 |
| Without the drop | p50 390 s, and 1,195. Mean 830, 638 |
| And a clerk who has gone home sends its batch twice more (not kept) | 757 |
| Or a lost batch goes to the back of a slow line (kept) | 606 |
| Or **what serves one payer waits, as an aside, until the relay has 5 s** | 329, 439 |
| A ward's certificates for the square are asides too (not kept) | 396 |
| Asides, the back of the line and two more sendings; with no doubling of the clerk's wait; with batches kept 150 s (not kept) | 620; 315; 388 |
| Asides and the back of the line, on three draws | 565, 465, 357 |
| **And a village's tour begins only while its voters have 3 s** (df26d22) | 481, 317, 403 |

The drop looked thrifty, since such a certificate is nearly always to be had in the square. But when it is not, fifteen payers of one lost seal ask for it
for an hour, and fill batches with settled orders.

A day on which a ward's answers to a *village* were asides too had collapsed by 11:00, with over 150 answers a ward in half an hour. That was taken out, without proof that it was the cause.

## Dry wards

Among dry seats a tour cost about 3 s, against 1.4. Five or six ran at once, each step queued, and each call was made three times. On the ordeal's replay, eight draws:

| | p50 | p99 |
|---|---|---|
| Before | 9,164 s | 16,374 s |
| Lobbies empty one tour at a time when airtime returns (twelve had begun in 15 s) | 8,872 | 17,160 |
| A careful ward asks after a tour once (not kept) | 9,256 | 16,688 |
| Voters must have 2.5, 3.5 or 4.7 s | 8,142 to 8,272 | 15,545 to 16,333 |
| Seats draw lots, since all found the ward free at the same moment | 8,095 | 15,523 |

Each mends something that a trace showed, and together they gain a tenth. The ward is simply short of airtime there.

## The night after

We took the day's collapse for the whole trouble, until a storm was played to its end. The relays were still spent 22 hours after the close. Queues were hours deep,
and everything in them was asked for again every 10 to 60 minutes. 1,178 statements were needed, and over 3,900 were drawn up.

| the whole storm, one run each, in order | unpaid | texts lost | p50 |
|---|---|---|---|
| Asides, before word of gone relays | 1,200 | 10,874 | 363 s |
| The ledger's pieces pass the texts, and receipts are asked for hourly. No asides | 1,588 | 18,754 | 955 s |
| Asides | 5 | 9,115 | 144 s |
| Statements wait out a backlog, answers share frames with texts, and receipts keep no reserve up (df26d22) | 0 | 539 | 222 s |
| Receipts are asked for less often the longer they are missing (nearly dde1422) | 0 | 192 | 143 s |
| The same, after other changes to the market (nearly d4ec219) | 0, and 1 not yet confirmed | 1,983 | 247 s |
| And old texts are sent again and asked after seldom (374bd8f, not kept) | 4 | 1,936 | 247 s |

How the day goes decides the night, and that is much a matter of luck. **No run was clean.**

## A ward that stays dry

In another valley's storm, two seats of the far ward restarted at the rush, and the ward never came back: its payments waited 14 hours while the others' waited three minutes.
Its seats spent about 9 s for each seal, against 1.5 s when they have airtime. So we tried letting a dry ward rest until it has some. These were settings of one build at
38e4901, and are the payments that had waited over 600 s by about 13:00, of 22,100 (of 18,800 by noon in the outage).

| | that storm, two draws | the reference storm | outage |
|---|---|---|---|
| As it is | 6,881; 6,050 | 6,822 | 9,090 |
| A village's tour needs 7 s, and overdraws every 20 minutes, not 3 | 7,463; 7,778 | 9,425 | 9,061 |
| A market's needs 3 s too (a village's 6, every 10 minutes) | 10,841; 11,581 | 11,625 | 3,724 |
| A market's needs 2 s, and a ward that is silent for five minutes counts as a long line | 10,302; 9,251 | 9,152 | 3,708 |

Holding a market's batches back more than halves the outage's slow payments, whose median falls from 497 to 90 s, probably because the relays at the market then carry the other wards
rather than vote. It makes every storm worse by half. None was kept. A rule that told the two cases apart is the next thing to try.

## Where it stands

| | aim | reached |
|---|---|---|
| storm | clean, p50 60 s, p99 20 minutes | All paid in the last three runs of what was kept, with 192 to 1,983 texts undelivered. p99 is 11 to 15 hours: a certificate that misses the market waits for the night |
| outage | all paid, p99 240 s | 1,018 unpaid and 7,991 texts lost near dde1422, against 5,072 and 16,387 at first. p50 763 s |
| hour | clean | Clean on three draws near df26d22, and on two at the end. p99 45 to 87 minutes |
| The ordeal, seed 2 | 18 promises | Kept at dde1422, and over 43 minutes before its deadline |
| `harrow swarm` | 10,000 | 9,999 at a542b28. Seed 1575 is mended by d4ec219. 2,500 of 2,500 at ffe0a69 |
| `hamlet-storm` 1 to 100 | clean | 100 at ffe0a69 |
| storm, three valleys at 38e4901 | | 0, 1,017 and 922 unpaid; 379, 16,957 and 11,747 texts undelivered. p50 243, 168 and 1,170 s |
| outage, the same | | 9, 0 and 0 unpaid, and clean in the second valley only. p99 18 h, 321 s and 10 h |

No rule of safety was broken in any of them. What binds is the airtime of the few relays between east and west. A payment that is certified at home crosses there as
a whole certificate for each payee, which costs some thirty times its share of a market's batch. **Not tried:** sending such a certificate across once, for all its payees.

## From a real start

One run each, to the end of 36 hours. None is clean. The last two rows end an inquiry at five empty reports and answer a nudge as an errand (`0d49f54`). The difference is within what luck does.

| | payments p50 | unpaid | texts undelivered |
|---|---|---|---|
| Outage, `33ec9ac` | 73 s (p99 910 s) | 0 | 1,628 |
| Storm, `33ec9ac` | 2,684 s | 2,299 | 19,633 |
| Storm, `b40a422` | 721 s | 1,730 | 16,840 |
| A second storm, `b40a422` | 55,856 s | 9,681 | 35,019 |
| Storm, `b40a422` with those two changes | 806 s | 1,278 | 16,283 |
| The second storm, with those two changes | 64,501 s | 10,393 | 35,274 |

In the first storm, certificates took 32% of the relays' airtime and votes 4%.
