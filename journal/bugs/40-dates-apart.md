# 40. Relays whose dates parted by 64 s never talked again
**State:** fixed.

## How it showed
Five months of drift and one power cut split a valley for good. So did a long cut, three relays on summer time, or one slow relay beside one that had lost the date.

## Cause
Each relay took the median of those that it could read. Two groups that each agree among themselves are then stable, and a relay that two others bore out took a neighbour's unreadable frames for noise.
Relays that restarted together also sent every beacon at the same instant, and so never heard each other.

## Fix
Relays stand in one order, worked out from the survey, and take the date from their seniors, so there is no second stable state (`crates/mesh/src/clock/`, and "The time" in `docs/mesh.md`).
A second relay must bear a senior out, which keeps one liar from misleading anyone. The first relay holds the date against its neighbours' own clocks, so a forged one does not last.
Frames open at each neighbour's date meanwhile. Every relay now sends beacons, at gaps that vary.

Where deaths leave one link between two groups, nobody in earshot can bear the senior out, and a relay may hear no senior at all. It then asks the first relay and those nearest to it, in parcels.
Their answers are proved by the key that the two relays share, so the relay at the link can pass them on but not forge them (`relay/arbiters.rs`).

Tried and failed: asking all in earshot at every unreadable frame. In the reference valley that took 5,300 questions and three hours, since relays ran out of answers.
A relay now asks the one neighbour by name, and believes a frame at a date that it already knows. That takes 1,200 questions and half an hour.

## Tests
`crates/mesh/tests/mesh/dates.rs`: clocks 15 minutes apart, an hour apart and lost, a cut of two days, five months of drift, a liar in each seat, and dates forged in five names.
The single link is tried at each place in a row and in a ring, and with a liar at its end.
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

A relay whose date no senior has sends up to seven parcels of four bytes after four minutes, and at gaps that double to an hour. So does one that hears no senior, about once an hour for as long as that lasts.

## What is left
Across a single link that loses most beacons, one date took over an hour on 8 seeds of 200, and under three on all of 400. The groups talk meanwhile.
A group that is cut off from the first relay and from all six nearest to it has nobody to ask.

## Review
A second reader scattered the clocks by an hour, lost a quarter of them, and killed each inner relay in turn, the first among them. They came to one date on every seed (`dates::relays_come_to_one_date_whichever_of_them_is_dead`).
Late frames and recordings did move the date: see [68](68-late-frames-drag-the-date-back.md) and [48](48-replays.md).
"One liar" means one relay's name. Answers are proved only by the network key, so a member who speaks in several relays' names misleads the relays until an hour after they stop, as `docs/threats.md` now says.
A code under the two relays' key was considered and not built: empty frames could still walk the date, and a relay with an old charter could not get the time from a neighbour that had been replaced.
Another watched the dates every minute for a day, with one relay dead in a row and in a ring, on 120 seeds. They never parted again as the arbiters' votes went stale.
By reading, a liar who delays a question or its answer moves that vote by under 9 s, and cannot add one such step to another, since each vote starts from the arbiter's own date.
