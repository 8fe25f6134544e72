# Keeping airtime for the rush

**Problem.** At `9a34e691`, `real-day` jammed in valleys 50 and 52 and in `forked`. A trace of every frame showed the same cause in each.

- A rush costs a ward's seats 8 to 13 s each. The duty cycle leaves that only to a relay that has used under 70% of the last hour, and steady trade held those seats at 85 to 95%.
- Dry relays then carry only what the steady trade needs, so the queue stayed, shoppers left, and their late payments took the rest.
- Votes cost such a ward 3.3 s a batch, where 1 s would do. Its survey was 8 dB too good, and seats planned by the survey.

[shortage.md](shortage.md) says that braking early saves nothing. That holds for full batches. A batch that is half full costs two thirds as much, so longer intervals do save.

## Trials

The 250th slowest payment to 11:00, in seconds, with stand-in signatures. Valley 50's rush is later, and it was played to 11:57. Each figure is one run, and luck moves one by half, or fourfold near a jam.
Over 2,000 means a jam. Each row is on top of the one before.

| | `market-day` 5 | 6 | `real-day` 6 | 7 | 50 | 52 | `forked` | with the failure |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `9a34e691` | 153 | 468 | 873 | 802 | over 2,468 | 1,553 | 4,750 | 4,361 |
| Measured links in a ward, deferred checks, intervals up to 3.5 times as long, and dearer echoes | 156 | | 669 | 216 | | 244 | | |
| [Departures](departures.md), repeats from the head of the queue, evidence and late payments held by a dry ward, and fewer collisions in the square | 148 | 241 | 336 | 187 | 2,357 | 164 | 3,684 | 4,929 |
| Repeats keep the gap | | 192 | 263 | | 1,254 | | 4,248 | 4,435 |
| The asker names who answers, and batches are 3 bytes longer | 141 | 186 | 198 | | 232 | 172 | | |

**Each alone,** in relays' milliseconds for a batch in the first hour, as the mean of four realistic valleys. A batch cost 4,250 in all, and each change touches its own kinds of message.

| change | kinds | before | after |
|---|---|--:|--:|
| Measured links in a ward | Votes, calls and questions | 1,603 | 1,449 to 1,468 |
| Checks wait for the market's end | Checks, totals and other upkeep | 186 | 73 to 94 |

**Routes in a rush.** Fifteen settings were varied together over 96 runs of the `crossing` example, in six valleys. The standard errors are 22 ms and half a point. A batch and its seal cost about 2,000 ms.

| setting | ms | points of loss | built |
|---|--:|--:|---|
| An echoed hop counts as 2.6 frames, for 1.6 | −92 | −0.4 | 2.8 |
| Echoes eight times as dear in a crowded band | −17 | −1.9 | Yes |
| An echo's delay four times as dear | +23 | −0.8 | Yes |
| A loss weighs 45 frames, for 15 | +127 | −2.4 | 30 |
| Five channels for echoes, longer pauses, more rides for acks, dearer forks | under 20 | under 0.5 | No |

## Bugs that the slowest payments showed

- A batch whose 24-bit reference matched a sealed one's was answered with that seal for as long as the seats remembered it. That held 29 payments for 38 minutes.
- An order that is chained to a settled one shares its objection. Its payer took its own number for settled, and asked nine times for a certificate that did not exist.
- Two seats that each judged their own turn to answer often took the same one, and both sent the batch.
- From a quiet market, a payee who was elsewhere was asked in earshot for 20 minutes first. In a valley of 195 members, two tries for eight took the payments' p90 from 1,333 to 177 s. Three were built.

## What failed

- **No call, so that seats fetch the batch:** 8% dearer for votes, calls and questions. **Choosing the entry seat by whom it reaches,** and **ranks from measured links or from distance:** no gain.
- **Repeats from the head of the queue with no gap** (the third row) lost most of a dry ward's batches on the way.
- **Braking from 7.5 s, and harder:** 438 against 192 s on `market-day` 6, 381 against 263 s on `real-day` 6, and no jam cured.
- **Intervals of 125 s at most:** about 10 s better in easy valleys, and 292 and 321 against 198 s in valley 6.
- **Intervals of little over half the length while relays have plenty** took 7 s off `market-day`'s p50, and added 3 to 22 s to the 250th slowest in five valleys.
- **Acked questions for a receipt** (`a3a62404`). The cheese stall spent 15 of its 36 s an hour on acks, and could no longer say which certificates it had missed.

## Witnesses by the market

`nearby_km = 100` draws three or four wards round the market, which halves what payments cost the relays. It is not offered, since it does not win everywhere.

| the 250th slowest, s | `market-day` 5 | `real-day` 6 | `forked` | doubled day |
|---|--:|--:|--:|--:|
| Near home | 141 | 198 | 4,248 | 6,628 |
| By the market | 181, 179 | 3,173, 931 | 163 | 7,371, 7,416 |
| The same, with at most 1,090 members on any seven seats | 1,294 | 4,275 | | |

Only some fourteen relays hear the market. Either seven of them vote for half of the exchange, or further wards lie behind them and they carry those too.

## What binds now

A batch still costs 3 to 4 s. In the first hour a sixth of that is evidence of takings. In a rush a batch takes half as many frames again on its way, since relays are deaf while they send and copies collide.
In `forked`, four wards share nine relays, and full batches alone take 70% of those. Only more relays, or witnesses by the market, carry its rush.
