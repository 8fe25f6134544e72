# A cheaper simulated day

Work on the market is limited by how many days can be played, and one took 10 to 20 minutes of a core. The aim was half of that, with the same record.
**We got 1.7 times, and nearly all of it from the build.** Times are CPU seconds for `market-day` 5 with stand-in signatures, on a machine
with twice as much work as cores. Each is one run, and equal runs differ by about 5%.

| change | to 08:20 | to 08:37 | to 09:27 |
|---|--:|--:|--:|
| The `trial` profile as it was: incremental, with no link-time optimisation | 93 | | 199 |
| Thin link-time optimisation, as a release has | 57 | | |
| And a bystander looks for its own orders before it counts votes, and the atlas knows which spots hear a market | 55 | 60 | |
| And a broadcast is parsed once for the whole square | | 58 | 116 |
| Lost: and each hearer's whole handset, purses and aggregators are prefetched | | 58 | |
| Lost: and its tills' tables too | | 60 | |

So against a release build the gain is under a tenth. Two more changes were not timed alone: a handset's bag searches its digests apart
from their fates (about 12% of an evening's samples before), and a till's check looks at its tables only if a question is pending (3%).
Records were compared byte for byte: valley 5 to 09:27 for the table's changes, and valley 6 to 10:00 for those two.

The price is the build: about five CPU minutes after a change to the ledger, and 80 s of waiting for 25. A build that is not incremental, with optimisation only within
each crate, ran as fast (54 s), and its rebuild was not timed. For a single short run, set `CARGO_PROFILE_TRIAL_LTO=off`.

## What stands in the way

We had suspected the relays' queue walks and `price_of`. In a market hour all that relays do is under a tenth of the samples. The rest is a thousand handsets hearing
each frame, and its profile is flat: no function has over 4% by itself. Opening frames and noting who spoke is 21%, handling messages 12%, and asking each wallet for its next timer 9%.
The hot instructions are first reads of a handset's state, but prefetching more of it gained nothing.

A wallet could say whether a message has moved any timer, so that a bystander is not polled at all. That might give a fifth. A wrong answer there is a timer
that never fires, so it should wait until each timer has one owner.

Forking gains more where several trials are wanted. The example `lucks` plays the morning once, which is a third of a run that stops after the rush.
