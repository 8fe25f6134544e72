# 823. Housemates on two handsets could not reach each other
**State:** fixed.

Found by a model, testing the core on real processes.

## How it showed
Ann recovered with her words alone, and the old handset went on for Bob. Side by side, their texts and payments to each other had not come after 8 hours.

## Cause
A parcel for a handset's own address never went on the air, and a handset dropped every frame in its own name. Apart, each would also have acked and dropped what others sent to the other, as in [822](822-a-handset-that-stood-down-swallowed-parcels.md).

## Fix
[The same rule](../shared-addresses.md). A parcel to the own address also goes on the air, unless it is known to be for an account that is held here. Its sender never acks it.

## Tests
The three `housemates_on_two_handsets_are_both_reached_…` in `sim/tests/replacements`, which fail with the rule switched off.

## Cost
Only where a handset lacks one of its household's accounts. All but the last part of a long parcel to it are sent twice. A frame with pieces for both handsets is acked by neither, and is repeated until it is given up, though both take theirs.
