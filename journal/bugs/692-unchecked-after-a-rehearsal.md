# 692. Balances were unchecked at the end of both rehearsals of 1,000 processes (K23)
**State:** open, and only partly traced. What was found is a wait with a bound, and no hang. **Found by** [those rehearsals](../real-processes.md), at `419d8034`, with 21 and 18 of 1,240.

## What was played
Their records were not kept, and no processes were run again. The simulator of `419d8034` played the same day on to hour 17, with stand-in signatures, and printed why each check was put off.
Radios were slowed from 14,700 to 16,500 s, and a quarter as much for the next half hour, as the machine had slowed them. The rehearsals ended at 25,200 s.

| added lag | seed | handsets' frames | the last check is asked at |
|---|--:|--:|--:|
| None | 1 | 170,639 | 24,548 s |
| 75 ms, as was measured | 1 | 183,672 | 24,039 s |
| 300 ms | 2 | 211,134 | 23,806 s |
| 300 ms | 3 | 202,278 | 23,986 s |

**So lag alone did not bring the failure back.** Every balance was checked in all four.

## Cause, as far as it was shown
It is [188](188-a-lost-check-waits-for-idle-relays.md). In both runs of seed 1, 119 checks were still due at 18,000 s, and each had used its three prompt tries, which go when all the radios start together.
Such a check waits until word of the market has died and the relays in earshot are idle. Each time that they are not, it looks again up to an hour later, since a ward's checks are spread by ten seconds a member.
That leaves only 11 to 23 minutes to spare, with lag or without. Twenty of the 21 were in one village whose relays stay busy, and one more wait there would take them past the end. That last step is inferred.

Today's code has the same rules. The wait ends after 12 hours, and a payment that needs the check, or *Check now*, skips it.

A wrong guess: that the market alone does it. In a story, a check that it put off before the first try is made promptly afterwards, among busy relays too.

## Fix
In part: see [starved-checks.md](../starved-checks.md).

## Tests
188's `a_check_whose_first_tries_are_lost…` is expected to fail. It first demands that the check does end.
