# 652. A jammed ward tried a checkpoint every five minutes
**State:** fixed. **Found by** a model tracing `real-day-forked`.

## How it showed
Drafts of checkpoints took 4% of the four most backlogged relays from hour 20 to hour 32, at a payment's urgency.

## Cause
A jam only doubled the records that a checkpoint needs, and a market leaves far more.

## Fix
In a jam, a seat that has tried lets eleven turns pass. It takes its next turn as soon as the jam has ended. The gain was not measured alone.

## Test
`in_a_jam_a_ward_whose_checkpoints_fail…` counts 168 tries in 14 hours on the code before the fix, and allows 21.

## Cost
In a jam a ward's checkpoint can be seven hours late, so a relay that is wiped then has more records to fetch.
