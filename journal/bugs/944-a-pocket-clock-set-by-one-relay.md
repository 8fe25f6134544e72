# 944. A pocket handset gave up its clock for one relay's date

**State:** fixed.

## How it showed

By reading, after bug 901. The first date that it heard set a sound clock, and the true date could not set it back until the next start.

## Cause

The clock was set once a start, whatever it had been worth. Then both of the handset's words were the relays'.

## Fix

A clock that has lately begun again from zero is set at once. Any other is set when the relays have disagreed with it for a day, as often as that happens.

## Tests

`a_clock_that_has_kept_time_gives_way_only_to_a_date_that_lasts`.

## Cost

A wrong clock stays wrong until the handset has been on for a day. It talks and pays meanwhile.

## What is left

A false date that lasts a day, or meets a clock that has lost its power, still sets it. The handset has no other way to learn the date.
