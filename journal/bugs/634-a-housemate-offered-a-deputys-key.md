# 634. A housemate's slip had a dismissed deputy's key
**State:** fixed. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
The former deputy restored her backup, and signed an upgrade that handsets took for the new steward's.

## Cause
A handset kept one random key on offer until it restarted, whoever had made it.

## Fix
It keeps one for each member.

## Tests
`housemates_never_offer_the_same_key` failed before. The finder's script passes.

## Cost
None.
