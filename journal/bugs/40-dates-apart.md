# 40. Relays whose dates parted by 64 s never talked again
**State:** fixed. Two groups of relays that deaths have left with a single link talk, but may keep two dates.

## How it showed
Five months of drift and one power cut split a valley for good. So did a long cut, three relays on summer time, or one slow relay beside one that had lost the date.

## Cause
Each relay took the median of those that it could read. Two groups that each agree among themselves are then stable, and a relay that two others bore out took a neighbour's unreadable frames for noise.
Relays that restarted together also sent every beacon at the same instant, and so never heard each other.

## Fix
Relays stand in one order, worked out from the survey, and take the date from their seniors, so there is no second stable state (`crates/mesh/src/clock/`, and "The time" in `docs/mesh.md`).
A second relay must bear a senior out, which keeps one liar from misleading anyone. The first relay holds the date against its neighbours' own clocks, so a forged one does not last.
Frames open at each neighbour's date meanwhile. Every relay now sends beacons, at gaps that vary.

Tried and failed: asking all in earshot at every unreadable frame. In the reference valley that took 5,300 questions and three hours, since relays ran out of answers.
A relay now asks the one neighbour by name, and believes a frame at a date that it already knows. That takes 1,200 questions and half an hour.

## Tests
`crates/mesh/tests/mesh/dates.rs`: clocks 15 minutes apart, an hour apart and lost, a cut of two days, five months of drift, a liar in each seat, and dates forged in five names.
The first case, five months of drift and a power cut in `harrow sim`, was run again, and every promise was kept.

## Cost
A question may name a relay (2 bytes more), and an answer to a relay carries the speaker's own clock (6 bytes more). Old and new nodes cannot read each other's answers.
A relay that keeps no spot spends up to 0.8% of its budget on beacons while it has nothing else to say. A handset tries an unreadable frame of a relay's at 64 dates and not 8, so a frame in a relay's name can be guessed once in 2^26, and not 2^29.

These are for 40, 41, 42, 48 and 49 together, and other fixes landed in between. Each row is one run with `--seed 901`. Waits are in seconds.

| market day | build | payments' p50, p90 | texts' p50, p90 | payments and texts left at 36 hours |
|---|---|---|---|---|
| plain | c985e28 | 65, 137 | 31, 11,871 | none |
| | with 40 to 48 | 61, 100 | 45, 15,034 | none |
| | with all | 62, 105 | 28, 11,013 | none |
| relays' clocks an hour apart, and seven lost | with 40 | 61, 100 | 27, 9,100 | none |
| `--rough` | c985e28 | 64, 109 | 67, 15,127 | none |
| | with 40 to 49 | 69, 125 | 79, 16,849 | none |

On one channel the day was worse: see [69](69-one-channel.md).

## What is left
Where one link joins two groups, the relay at either end cannot tell an honest group from one liar. If the survey shows that link to be the only one, the smaller group believes the larger.
If it is deaths that have left it so, they keep their dates and talk across the gap (`relays_that_a_death_has_left_with_one_link_talk_although_their_dates_differ`). `relays_that_a_death_has_left_with_one_link_come_to_one_date` is expected to fail. A steward should mend the dead relay, or set the clocks.

## Review
A second reader scattered the clocks by an hour, lost a quarter of them, and killed each inner relay in turn, the first among them. They came to one date on every seed (`dates::relays_come_to_one_date_whichever_of_them_is_dead`).
Late frames and recordings did move the date: see [68](68-late-frames-drag-the-date-back.md) and [48](48-replays.md).
"One liar" means one relay's name. Answers are proved only by the network key, so a member who speaks in several relays' names misleads the relays until an hour after they stop, as `docs/threats.md` now says.
A code under the two relays' key was considered and not built: empty frames could still walk the date, and a relay with an old charter could not get the time from a neighbour that had been replaced.
