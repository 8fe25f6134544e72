# 96. A market day on which every handset had restarted jammed
**State:** open. Most likely one of the fixes between `2c74402` and `8fbe2e3` brought it.

## How it showed
In `market-day` with `harrow scale --restarts`, one run each. The second valley is `--seed 2 --valley 6`.

| build | first valley: payments' p50, p99 | second valley | payments and texts left at 36 hours in the second |
|---|---|---|---|
| `c985e28` | 72 s, 883 s | 78 s, 1,011 s | 0 and 20 |
| `bfc4955` | 90 s, 1,032 s | 90 s, 1,264 s | none |
| `8fbe2e3` | 300 s, 16,674 s | 819 s, never | 1,913 and 3,311 |

The rough days, on which half of the handsets are off until morning, became slower too.

## Cause
It is not traced. That morning has [little margin](../two-phases.md#what-a-market-can-bear), since each marked order puts its batch through two laps.
The second valley was played to 10:30, which takes a few minutes, once with each of these builds. Neither of the two fixes that were suspected accounts for it.

| build | payments not yet paid, of about 13,450 |
|---|--:|
| `2c74402` | 209 |
| `a9f2ec3` | 1,107 |
| The same, but [an unchecked till](30-till-with-a-wrong-clock.md) never asks for a mark because the air is quiet | 1,107 |
| The same, with [four summaries](20-abandoned-payments.md) for five | 1,272 |

The next step is to bisect between those two commits, with several seeds, since luck is large.

## Fix
None yet.

## Tests
A whole market day is too long for CI, and `scripts/bench` plays it. `an_overload_drains_in_the_six_hours_that_a_scenario_allows` in `crates/sim/tests/runs.rs` shows a backlog that outlasts its scenario, but not this cause.

## Cost
Nothing was changed.

## What is left
All of it. Nothing unsafe was seen, and what is late stays pending. Members should leave their handsets on during the night before a market.
