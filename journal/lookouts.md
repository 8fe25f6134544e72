# Lookouts, and advice on leaving a market

**Problem.** Every answer's last hop was made by one of the few relays that one handset in the square hears well, and those ran dry first. Every batch's first hop was chosen
by a handset, from the survey and from the prices of only the relays in its earshot.

**Built.** A tenth of the idle crowd listens on the answer channel, so a faint relay can make the last hop. The relays round the market choose each ward's first hop by measured links and prices.

## What it gains

`real-day` to 10:30, which takes in the rush, with stand-in signatures and one run each. Both columns have [carrying.md](carrying.md), slots that follow the turnaround,
a market that is gathered for from its first minute, and earlier braking.

| valley | without: p50 / p90, and the share over five minutes | with |
|---|---|---|
| 5 | 92 / 519 s, 22% | 75 / 365 s, 13% |
| 6 | 82 / 565 s, 20%, and given up at 10:09 with 400 overdue | 77 / 335 s, 12% |
| 7 | 117 / 543 s, 25% | 91 / **923** s, 25% |

On top of [link-state.md](link-state.md) alone, valley 5 had 200 payments overdue at 10:01 without, and 48 at 10:00 with.
`market-day` gained nothing, and its one run was worse: 53 / 332 s at p50 / p99 against 53 / 197 s, on the same airtime. It costs handsets 3% more.

*Without* still has one answer channel in place of two, so it may flatter the gain. A cleaner pair, on top of link-state alone, is `market-day`'s third valley: its 240th slowest payment
by 10:30 took 1,028 s without and 455 s with. At a90daf8a it took 296 s, so the ward bound or measured links may have cost that valley something.

One run with each half turned off, in valley 6, was given up soon after the rush, and the run with both was not. That does not say which half matters more.

## What is left

Each has a test in `mesh/tests/mesh/lookouts.rs` that is expected to fail.

- Where a witness stands in the square, a handset sends to it plainly, and so draws no advice. If it is dead, every new aggregator spends over 15 s finding that out.
- With four made-up links from the market, 8 batches of 40 left by them in the market's first half hour, and were lost until they were sent again.
