# 635. A freeze that is shown in force can be lost with the desk
**State:** open. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
The desk was lost at once, in the first quarter of an hour of every node's life. Its successor had to `proceed`, and its next change thawed the member. 0.4.0 has it too.

## Cause
By reading: a freeze is in force once seven relays hold its curb, though none has the amendment. Another amendment of that number lifts the curb.

## Fix
None was tried: it was found in the round's last half hour. The desk could wait for relays to hold the amendment before it says *in force*. To keep the freeze, the amendment must leave with its curb.

## Tests
`a_freeze_that_is_shown_in_force_would_outlive_the_desk` is expected to fail.

## Cost
None.
