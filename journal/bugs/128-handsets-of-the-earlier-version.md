# 128. After the relays were upgraded, handsets that were not could neither pay nor write, and the guide did not say so
**State:** partly fixed. The guide says so now, but such a handset still shows no true trouble.

## How it showed
A tester of the operator's tools found it on real processes. Nothing was lost, and all went through once each handset was upgraded. An upgraded handset among earlier relays fared no better, and said falsely that its clock was days ahead.

## Cause
The fixes changed the frames, which carry no version. The README said that every node must be upgraded at once, but `docs/relay-setup.md` named only the relays and the steward's handset.

## Fix
That guide now says to upgrade every node, and what one that is left behind shows.

## Tests
None. A test would need a build of the earlier version, which CI does not have.

## Cost
None.

## What is left
The earlier version cannot be taught to read the new frames. Relays that spoke both would need the earlier rules of voting too, which are those that [bug 2](02-two-faulty-witnesses.md) showed to be unsafe. A version in each frame would help only later upgrades, and is listed under *Not built*.
