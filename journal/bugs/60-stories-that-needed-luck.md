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
The two faults are mended. The mesh promises that a parcel arrives if it is sent again, and not that one sending does. So each story named here keeps its first limit, and is played on 400 seeds, of which at most 4 may miss it (`nearly_always`), or 9 in the five that lose most frames (`as_a_rule`).
On every seed the parcel must arrive within three more sendings (`Valley::assert_arrived`).

## Tests
With `HARROW_SEEDS=0..399`, `cargo test -p harrow-mesh` plays 400 seeds of each story that it would play on 40, and all passed. `a_clerk_that_learns_only_after_sending_that_it_is_at_the_market_waits_where_its_seal_will_come` is back, on 40 seeds.

## Cost
Not measured apart: see 40.

## Review
As first written, a story could be late on 2 of its 40 seeds, and a second reader found that an easing. A change that made one parcel in 20 late failed the old story 87 times in 100, and the new one only 32.
On 400 seeds with at most 9 late it fails 99 times in 100, and one that makes 1 in 30 late is caught more often than before too. These are binomial figures. Every other story may be late on no seed.

A third reader, who wrote none of that form, held each story against its form at c985e28.
- **About what is promised it is stricter.** Every story keeps its first wait and every other assertion. A parcel that never arrives fails it on any of 400 seeds, where there were 40.
- **About time it was still easier for small losses.** With 9 allowed everywhere, a change that made one parcel in 50 late was caught 28 times in 100, against 55, and one in 100 hardly ever, against 33.
  On 1,200 seeds, nine of the fourteen stories were late twice at most. Those may now be late on 4 seeds of 400, which catches the same two changes 90 and 37 times in 100.
  The other five were late 3 to 12 times. Their old form fails 10 to 33 times in 100 with no fault at all, so they keep the 9.
- `a_recording_is_not_echoed_again` may now send 20 payments, and not 2, to get a frame to record. What it asserts of the recording is unchanged.

A fourth reader checked that the limits come to 4 and 9 of 400. `so_is_one_whose_relays_are_busy` ([49](49-false-links.md)) is stricter than its one seed was: it fails without its fix, and was late on none of seeds 400 to 1599.
