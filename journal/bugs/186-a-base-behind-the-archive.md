# 186. A till that had archived past a bypass refused every later base
**State:** fixed.

## How it showed
A model that read the code found it (L12).

## Cause
A bypass stops an account's cut for good. A till took a base only if its cut covered the till's own, so an old backup of such a stall could never make up what it had missed.

## Fix
It takes the base. The payments between the two cuts count by the floor until the backfill has fetched them again, which the ward can always give, since no checkpoint counts them. They stay marked as archived, so none pays a sale, joins a day or is refunded.

## Tests
`a_till_that_has_archived_past_a_bypass_takes_the_wards_base` fails without the fix.

## Cost
One more check, and those certificates.
