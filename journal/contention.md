# Contention in a crowd, and with real modems

**Problem.** With stock firmware a market jammed, and with 20 ms of turnaround its p99 was 50 to 300% worse. A trace of every frame, with whatever overlapped it, showed three causes.

1. **Blind sending.** The stock modem reports only a frame whose start it heard. So it misses one after a retune, and the second of two that overlap, and each collision bred more. 37 to 45% of certificates' calls met a frame that had begun blind.
2. **A repeated offer forgot its backoff.** A room's offers doubled their wait on each busy answer, but began afresh after each collision. With the slow modem 65% of a rush's offers collided, and each order took 3.7.
3. **Low ranks queued for the end of the slots that are kept for payments,** and collided there. Nobody decodes a collision, so the next slots were not kept at all. Sale links and their repeats were half of the common channel's frames.

**Built.**

- When its probe finds no scan, the driver also reads the channel's power (`radio/src/kiss/energy.rs`). The medium's `energy` sensing models that, and the `stock` days now use it. `locked` is still there, and still jams.
- Questions and texts that fall in the kept slots take the channel for busy. There are twice as many such slots for each unit of load.
- A repeated offer backs off from where it left off, and a text in a corner doubles its wait twice.
- Backoffs grow with the square of the slot.

## Figures

Stand-in signatures, and one run each. The 250th slowest payment stands for the whole day's p99, and luck moves it twofold, so the choices were made by the counts.

`real-day --seed 50` to 09:30, before the changes to backoff:

| modems | p50 | 250th slowest | unpaid after ten minutes |
|---|--:|--:|--:|
| plain | 63 s | 181 s | 24 |
| stock, `locked` | 148 s | never | 1,175 |
| **stock, `energy`** | 74 s | 264 s | 37 |

The reference `market-day`, over the twenty minutes from the start of its rush:

| | offers; collided | sale links; collided | calls collided | batches sent again, of about 130 | 250th slowest |
|---|---|---|--:|--:|--:|
| plain, before | 5,025; 21% | 3,413; 40% | 20% | 18 | 149 s |
| the slots and the offers | 4,782; 17% | 1,809; 23% | 16% | 9 | 133 s |
| **and the corners** | 4,701; 17% | 1,841; 24% | 15% | 5 | 132 s |
| slow, before | 8,821; 54% | 3,151; 52% | 35% | 12 | 261 s |
| the slots and the offers, and backoffs in proportion to the slot | 5,776; 31% | 1,679; 39% | 25% | 9 | 276 s |
| **and the corners, and by its square** (two runs) | 5,267; 26% and 5,368; 28% | 1,722; 38% and 1,664; 37% | 24%, 27% | 7, 9 | 177 s, 170 s |

Each by itself, in the first 400 s of the rush of `real-day-slow-modems`: 65% of offers collided before, 58% with backoffs in proportion to the slot, and 44% once repeats kept their backoff too.
Taking the kept slots for busy then cut the calls that were hit in 14 minutes from 275 to 152.

With the new [pacing](pacing.md) too, `--seed 50`, to 10:40 and 10:00. Each pair is p50 and the 250th slowest:

| modems | `market-day` | `real-day` |
|---|---|---|
| plain | 56, 140 s | 63, 189 s |
| slow | 58, 160 s | 70, 433 s |
| stock | 62, 172 s | 71, 253 s |

## Slotted sensing

On a crowded channel, handsets sense only a whole number of slots after the last frame's sender did (`faf03812`). In theory that halves the window in which two collide.
It came with the change that brought the slow modem's test in `sim/tests/modems.rs` back under its limit. On `real-day-slow-modems` it gained nothing beyond luck: p99 was 588 s without it, and 603 to 765 s with three forms of it.

Since then, `--seed 50` to 11:00, with stand-in signatures. The first run of each is `fd2c2408`, and the others are `f8fe67ef` with seeds 2 and 3. Waits are in seconds.

| modems | `market-day` p50 | 250th slowest | `real-day` p50 | 250th slowest |
|---|---|---|---|---|
| plain | 56, 54 | 131, 120 | 58, 60, 59 | 165, 194, 146 |
| mended | 60, 60 | 142, 143 | 64, 63, 64 | 242, 176, 238 |
| slow | 58, 58 | 143, 139 | 66, 63, 63 | 344, 224, 267 |
| stock | 62, 60 | 167, 146 | 65, 69, 65 | 234, 421, 237 |

## What failed

A slow modem's rush was forked just before its start, in two valleys. The measure is the mean of the 400 slowest waits, each capped at 20 minutes. None was kept.

| | runs | mean | range |
|---|--:|--:|---|
| As it is | 12 | 276 s | 253 to 324 |
| Offers' backoff in proportion to the slot | 5 | 281 s | 254 to 303 |
| That, and kept slots that last no longer than a plain modem's | 5 | 300 s | 247 to 379 |
| Those slots, and no stretch for offers | 10 | 272 s | 234 to 361 |
| Those slots, and no stretch at all | 7 | 293 s | 250 to 365 |

The fourth told nine in ten payers about a fifth sooner. Single runs showed no gain from a second or third clear look for low ranks, longer backoffs for them or for announcements, or twice the kept slots.

- **Fewer kept slots before low ranks** (40%): as many calls were hit.
- **Receipts in a room at a low rank:** more of them collided, 51% for 33%.
- **A cap of 25 s on an offer's backoff,** and **no stretch for payments' own frames:** the 250th slowest took 197 and 200 s.
- **Dwelling after a retune** was not built. It would not have helped after a collision, and an echo has no time for it.

## What is left

Slow and mended modems are within a quarter of plain ones on `market-day`, and in `real-day`'s median. In its tail they are 65% and 30% behind on average. With the slow modem a third of the calls of certificates in that rush collide, against a fifth. A short frame lasts only three of its turnarounds, so carrier sense is little use to it.
Energy detection has not met a radio. The medium has no leakage between channels, which in a real crowd would make a clear channel seem busy until the noise floor has risen.
