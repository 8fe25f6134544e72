# 334. A mistaken `proceed` forks the charter
**State:** fixed for `proceed`, by [one ward deciding the log](../one-ward-decides.md). The proof at the end assumed that any ward can settle a number. It now holds only for `proceed --force`. Found by a model, reading the manual.

## How it showed
In the simulator, a blank desk was told to proceed five minutes after its start, while it was still fetching 300 amendments. It signed under a used number.

## Cause
`proceed` outweighed even relays that had said they held more.

## Fix
Three seats of one ward that report a later edition now outweigh it. Two may lie. What they hold can be fetched, so the wait ends.

That left the likeliest case: a `proceed` in the first seconds, with every relay in reach. It is now refused until each seat that the desk waits for has answered, or has been asked four times. So a restored desk releases nothing before then.
The first form counted within one term, so a rival that kept outbidding the desk put `proceed` off for ever. `a_desk_that_a_thief_keeps_outbidding…` failed on that.

## Tests
In `crates/sim/tests/steward/office.rs`: `a_desk_that_is_told_to_proceed…`, and `nor_over_one_that_they_have_had_no_time_to_tell_of`, which forked before its fix. `nor_over_one_that_only_relays_beyond_a_cut_hold` is expected to fail.

## Cost
A desk that is on the shorter side of a fork signs nothing until it is given the other side's charter.
Just after a start `proceed` answers 409. The daemon's tests with no radio now run a fast clock, and repeat it.

## What is left
The charter still forks if all who hold the amendment are cut off, and the steward says that the log has every change when it does not. No rule can prevent that, and keep `proceed`:
1. Take a blank desk with n amendments, and a ward that never answers. In one history that ward is dead. In the other it is cut off, and holds amendment n + 1 from the lost desk. The desk hears the same in both.
2. In the first it must sign in the end, or the dead are never replaced, and no thief is ever frozen again. So it signs in the second.
3. To skip a number does not help. The new amendment was checked against a charter without the lost one, and the two may give one vacancy to two people, whose payments are then final on either side. No merge keeps both.

So the desk waits for as long as it is left to, and only asks the one who can know.
