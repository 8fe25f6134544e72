# What slow texts wait for, and who brings them

**Problem.** On `real-day` half of the texts written during trade took over 18 minutes, and a tenth over 3.7 hours. [by-hand.md](../docs/by-hand.md) has what came out.
All figures are single runs with stand-in signatures. The rejected designs are in the commit "Keep the trials of texts' routes and of the square as a patch".

## The trace

Every sending of every text in valley 5 at `9a34e691`, by where its ends were when it was written. Waits are to its first arrival, so they leave out the wait for an earlier text.

| writer to reader | texts | p50 / p90, minutes | over 3 hours | what the slow ones waited for |
|---|--:|---|--:|---|
| Within a village | 9,348 | 0 / 0 | 26 | |
| Between villages | 5,610 | 79 / 307 | 1,600 | Thirty relays that payments hold at about 60%, and that give texts 1 to 6%. Far ones, for a traveller, of whom none sets out after about noon |
| Home to a neighbour in the square | 3,045 | 45 / 123 | 108 | A traveller and the road. Then a try that gets through, above all to a stallholder |
| Home to another's villager there | 1,768 | 110 / 312 | 558 | Those relays, and then a traveller |
| Square to a village | 5,052 | 30 / 79 to 122 | 207 | The road. If both frames collided, the writer's own return or the close |
| Within the square | 2,414 | 1 to 2 / 42 to 57 | 62 | Collisions, and the common channel |
| Between the town and a village | 1,506 | 32 to 124 / 335 | 474 | The relays round the market |

**The corners had collapsed.** Their two channels were 75% and 52% full at 09:00, and over half of the frames there overlapped another, payments' included. A reader who was tuned in got 29% of tries.
Of 69,000 tries, 24,000 were of texts that had arrived and 5,000 were for stallholders, who never listen there. A traveller whose query went unanswered sent all that it had, so collisions fed themselves.

## In the square

Texts written from 08:00 to 12:00 in valley 5, played to 14:00.

| on top of the last row that was kept | p50, s | over 1 hour | over 2 hours | kept |
|---|--:|--:|--:|---|
| `9a34e691` | 1,368 | 27.9% | 16.9% | |
| Only the first bringer delivers. Tries in corners to noon fell from 60,600 to 34,500 | 1,329 | 28.2% | 18.0% | Yes, for the room that it makes |
| Nine tries for four | 1,273 | 27.5% | 16.9% | Six |
| Corners by size and with more slots, presence from certificates, and bags that outlast a wrong place | 1,176 | 22.1% | 14.2% | Yes |
| Every shared frame is confirmed, and repeated until it is | 1,247 | 22.8% | 14.0% | No |
| Near texts go by hand where the relays ahead have long queues | 1,195 | 22.0% | 14.4% | No |
| All texts between villages go by hand | 1,360 | 23.9% | 15.0% | No |

The parts of the fourth row were not played to the end apart. Without corners by size, that row had about twice the tries of texts that had arrived.
The last two rows had five tries, which left the town's outskirts with none on the common channel. The same without them gave 1,190 s, 22.7% and 15.3%.

## On the relays, during trade

| alone | p50, s | over 2 hours | relay seconds | kept |
|---|--:|--:|--:|---|
| `9a34e691` | 1,368 | 16.9% | 14,874 | |
| A relay tells how long its texts wait, and routes price that | 1,452 | 16.7% | 15,234 | No |
| That, and texts use what would overflow a full token bucket | 1,354 | 14.1% | 15,364 | No, since it is payments' slack |

**We guessed** that texts queued beside idle neighbours. They do, but nearly every way has one relay that cannot be gone round.

## Whole days

Texts written while trading, played to 22:00.

| | texts' p50 / p90 / p99, s | payments' p50 / p99, s | relay seconds |
|---|---|---|--:|
| Valley 5, `9a34e691` | 1,103 / 13,421 / 32,703 | 66 / 311 | 29,840 |
| The square as above, and [cheaper echoes](text-costs.md#a-second-round) | 976 / 11,292 / 26,419 | 65 / 315 | 29,902 |
| And writers hear what reached the market, and wait for their acks. Neighbours take in the outskirts' texts | 968 / 10,251 / 25,295 | 65 / 237 | 29,354 |
| Valley 7, `9a34e691` | 863 / 14,007 / 37,213 | 73 / 761 | 28,519 |
| With all of it | 559 / 11,848 / 29,872 | 67 / 527 | 27,892 |

The later runs also had the ledger's checkpoints. The outskirts' part halved the town's texts to villages that took over an hour.
Serving the oldest text first at every relay moved p99 from 27,121 to 22,760 s and p90 from 12,440 to 13,504 s, and was not kept.

## Small markets

In a valley of 195 members, with 20 payments an hour, visitors sent no word and their mail waited for the close, although no relay used 40% of its budget.
So only a market of 128 visitors holds mail back for long. A first threshold of 40 took that valley for large.

| from home to a handset at the market, median | before | after |
|---|--:|--:|
| Texts | 10,222 s | 14 s |
| Payments | 5,716 s | 7 s |

## What binds

- **The median is the road.** Only about four texts in ten have both ends in one place.
- **The tail is texts between villages.** The relays on payments' ways have nothing to spare until the close, and hardly anyone sets out for the market after noon.
- The evening's own texts then keep the middle relays at 85 to 90%, so the backlog drains slowly.
