# 128. After the relays were upgraded, handsets that were not could neither pay nor write, and the guide did not say so
**State:** partly fixed. The guide says so now, and no node reads a false date, but such a handset still shows no trouble.

## How it showed
A tester of the operator's tools found it on real processes. Nothing was lost, and all went through once each handset was upgraded. An upgraded handset among earlier relays fared no better, and said falsely that its clock was days ahead.

## Cause
The fixes changed the frames, which carry no version. The README said that every node must be upgraded at once, but `docs/relay-setup.md` named only the relays and the steward's handset.
The answer to a question about the time had gained a bit under the same seal, so this version read half the date in an earlier one's answer, and an earlier version twice the date in this one's.

## Fix
That guide now says to upgrade every node, and what one that is left behind shows. Answers about the time are sealed under another number, so that neither version opens the other's (`mesh/src/wire/time.rs`).

## Tests
Two in `mesh/tests/mesh/wire.rs` use frames as the earlier version writes them. `the_time_that_the_first_release_tells_is_not_taken_for_another_date` fails without the fix. `a_frame_of_the_first_release_opens` is expected to fail.
On real processes, an upgraded handset among earlier relays showed the false trouble before the fix and none after it, in one run each. In both orders of upgrading, the waiting payment completed once the versions agreed.

## Cost
The seal of one kind of frame changed.

## What is left
The earlier version cannot be taught to read the new frames. Relays that spoke both would need the earlier rules of voting too, which are those that [bug 2](02-two-faulty-witnesses.md) showed to be unsafe. A version in each frame would help only later upgrades, and is listed under *Not built*.
