# A second reading of how witnesses wake
A model that had not written them read the fixes of bugs 176 to 179 and 200 to 205, and tested them on real processes. It ran none of the Rust tests, and did not read the code of 176, 178 and 203.

## The claims
| claim | verdict | since |
|---|---|---|
| Answers are fresh; three current seats include a signer; six include four; the certificate is fetched; five will not do | Hold | |
| A waking signer takes the vote up | Not always. The ordinary exception is spending another ward's takings | A condition of the theorem |
| An order with five votes is not forgotten | Only if all were cast before the first loss | The same |
| *Forgetful* is wiped or put back | Left out *replaced* | Bug [209](bugs/209-a-successor-was-the-sixth.md) |
| An older vote is no warning | Only with a right date | Bug [210](bugs/210-a-revived-ward-halted-again.md) |
| Each peer has voted, or never will | False until the third wiped relay has run | Bug [211](bugs/211-three-wipes-started-in-turn.md) |
| It takes two dead seats to halt a ward | Two out of reach will do | Bug [212](bugs/212-one-dead-link-and-a-power-cut.md) |
| A wiped witness holds its peers' curbs | Those of some four | Bug [213](bugs/213-one-wipe-sheds-an-early-freeze.md) |
| No rule of safety reads a clock | The fence and `check_memory` do | Corrected |

Two leads were not tried. The file `not-restored` waits in the folder of a relay that is off, and would be in an image taken then. A seat that is wiped after a move, while a gap is open, wants another move.

## The changed tests
It found the others as strict as before, or stricter.

| test | verdict at the reading |
|---|---|
| `witnesses_that_are_awake_stop_voting…` | Weaker: it required neither the stop nor the payment |
| Three with two relays dead, after a power cut or at a founding | Weaker of necessity, since they need keepers. So is the promise that a ward returns with two down |
| `a_till_that_holds_more…` | Weaker: all seven are revived first |
| `harrow swarm --deaths` | Weaker than it need be: every relay is vouched for in every run with two dead, where 27 of 200 seeds needed it |
| `…once_the_rush_is_over` | Weaker: 120 s became an hour |
| `and_though_a_cheat_has_dated…` | Its expected panic matched any finding. It now wants a second certificate |
| `bypasses/upgrades` | It confirms every held payment, so would not notice a needless hold |
| `ward_loses_power_and_two_relays_stay_down` | Its wait is too short from about speed 350, since the file is polled by the real clock |
