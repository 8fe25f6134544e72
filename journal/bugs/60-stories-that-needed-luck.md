# 60. Nine of the mesh's stories passed only on their own 40 seeds
**State:** fixed.

## How it showed
On seeds 40 to 399 they failed 31 times, so nearly any change to the mesh failed one.

## Cause
| story | cause |
|---|---|
| `parcels_cross_although_relays…` | Bug 40. What was left is the hollow, below |
| `a_clerk_who_has_only_just_arrived…` | A fault: a clerk that learnt only after sending that it was at the market did not listen where its answer comes |
| The same, and `a_guest_is_answered…` | A fault: a lost handset stayed at a spot from which it had no link to the one relay that had answered its hail |
| `a_house_in_a_hollow…`, `a_village_that_has_lost_its_relay…` | Every try in the hour was lost, on a link that loses one frame in three |
| `a_text_crosses_the_valley_once…`, `a_handset_is_reached_by_a_relay_that_is_wrong…`, `the_relays_stop_offering_a_seal…`, `word_of_a_dead_relay…`, `a_guest_is_answered…` | Two to four frames were lost in a row, and the story ended before the next try, or sent its parcel only once |

`the_longest_parcel…`, `a_text_waits_for_a_handset_that_is_off` and `a_text_gets_through_heavy_rain` each failed on one seed in 400 on the way, and were not traced. They too sent their parcels once.

## Fix
The two faults are mended. The mesh promises that a parcel arrives if it is sent again, and not that one sending does. So each story named here keeps its first limit, and is played on 400 seeds, of which fewer than one in 40 may miss it (`nearly_always`).
On every seed the parcel must arrive within three more sendings (`Valley::assert_arrived`).

## Tests
With `HARROW_SEEDS=0..399`, `cargo test -p harrow-mesh` plays 400 seeds of each story that it would play on 40, and all passed. `a_clerk_that_learns_only_after_sending_that_it_is_at_the_market_waits_where_its_seal_will_come` is back, on 40 seeds.

## Cost
Not measured apart: see 40.

## Review
As first written, a story could be late on 2 of its 40 seeds, and a second reader found that an easing. A change that made one parcel in 20 late failed the old story 87 times in 100, and the new one only 32.
On 400 seeds with at most 9 late it fails 99 times in 100, and one that makes 1 in 30 late is caught more often than before too. These are binomial figures. Every other story may be late on no seed.
