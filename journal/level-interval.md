# A level batch interval

**Problem.** In valley 11 gathering took 104 s at p99. A log of each batch and each relay's airtime showed a loop that swung with the duty cycle's hour. The market opened at 38 s, and the ten relays round it spent
13 s in twenty minutes, where they can afford 10. The rush at 08:38 then found no savings, and for the next half hour far wards gathered for two to four minutes. Small wards waited longest, since both the floor and the dry gap went against them.

Runs are of `market-day` with stand-in signatures, one each. They stop about an hour after the rush, so compare only within a table. *200th* is the 200th slowest payment, less its time unsigned, and stands for the day's p99.
The switches are in the commit "Keep the probe and switches of the trials on the interval".

## The relays are the limit

| valley 11, to 10:00 | p50 / p90 / p99 | relay ms a payment |
|---|--:|--:|
| Before | 54 / 108 / 202 | 237 |
| A fixed 32 s, with the brakes | 52 / 190 / 346 | 266 |
| A fixed 45 s | 55 / 234 / 530 | 260 |
| About 55 s, with softer brakes (to 09:43) | 62 / 258 / 845 | 245 |

The ten relays spend 55% on orders and 30% on aggregate votes. With the rush in it, an hour's 36 s buy a batch for each ward every 70 to 75 s in valley 11, and every 50 to 60 s in valleys 5 and 12.
So no controller reaches 30 / 90 s here. It can only spend evenly.

## Each change

Valley 11 to 09:26, with [the new offers](offers.md), smoothing, and no longer wait for a small or thin ward. Those two were not measured apart.

| | 200th |
|---|--:|
| The reserve below, and no forecast | 197 |
| **A forecast:** in the first hour a relay reports what its pace will leave | 140 |
| **And its whole reserve from a pace of 0.15,** for 0.35. A rush spills over to relays that had given theirs to texts | 130 |
| **And a lower ceiling, with half the gap for strain** | 113 |

The reserve also took valley 5 from 107 to 90 (with a milder forecast), and valley 11 from 168 to 120 in another pair (with a flatter curve). Luck is as large as each step: two later runs that should not differ gave 118 and 259.

## The floor, and the texts

Valley 12, from the opening to 14:10:

| floor | payments, p50 / p90 / p99 | texts, p50 / p90 | relay ms a payment |
|---|--:|--:|--:|
| Before: 36 to 54 s, by the ward's trade | 44 / 79 / 130 | 135 / 3,574 | 281 |
| 21 s | 41 / 70 / 126 | 153 / 4,232 | 318 |
| 33 s | 42 / 69 / 120 | 140 / 4,375 | 297 |
| 45 s | 45 / 73 / 112 | 131 / 3,746 | 271 |

A low floor buys little, since the feedback takes it back, and the texts pay. It is now 7 s for each ward.

## What failed

- **A forecast from all of a relay's airtime.** It stayed at its lower bound for the whole hour. Routing loads the cheapest relay at half as much again as it can keep up, until its price rises, so the worst forecast is always dire.
- **Sharing spare among a market's wards,** for equal waits: 138 for 118, and one ward's dry way slowed all.
- **No ceiling before the rush.** On `real-day` 6 the p90 went from 100 s to 110, and the 200th did not move.
- **A quick retry.** A long batch that is lost in a rush waits 50 to 100 s, mostly for its turn. Sending it at its first timeout, and that a third sooner, gave 175 to 248 for 130 to 187 in four draws of luck:
  most such batches are slow and not lost, in relays that have nothing to spare.
- **Sixty deputies for 24, or two frames at most for an aggregator with little airtime:** within luck.

## All together

At `aeb9ad7b`, which also has the day's other work, against `5ed3264c`. That had batches of three frames, 3.5 s apart.

| p50 / p90 / p99 | before | after |
|---|--:|--:|
| Valley 5, to 10:17 | 48 / 84 / 137 | 47 / 76 / 126 |
| Valley 12, to 10:50 | 46 / 83 / 146 | 45 / 73 / 127 |
| `real-day` 11, to 10:00 | 83 / 449 / 1,167 | 62 / 125 / 349 |
| Valley 11, to 10:00 | 54 / 108 / 202 | 57 / 137 / 415 |
| Its p99 to 09:10, in three draws of luck | 230, 301, 460 | 286, 814, 1,204 |

So valley 11 had got worse. Quicker offers and quicker frames put its rush on the relays in less time, where frames collide and cost double, and they ran dry. The two worst draws again, to 09:03:

| | p99 |
|---|--:|
| **Four frames, 5 s apart, as before** | 372 (one draw) |
| A forecast down to 4.8 s for 6.3, and a ceiling of 2.6 for 2.2, so a first hour at 83 s | 414, 203 |
| Both | 246, 252 |

Only the first was taken, and it was not played in other valleys. The second slows every valley's first hour, and like settings cost valley 12 and `real-day` 6 about a quarter of their 200th.

## What is left

A second payment that follows a slow batch now brings the next forward by its wait, which was not measured by itself.
`Bustle` stays, since receipts and deliveries go by its counts.
