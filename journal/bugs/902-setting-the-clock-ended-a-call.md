# 902. Setting the clock ended an urgent call

**State:** fixed.

## How it showed

A model, testing clocks, put a slow clock right 20 minutes into a call. The warden never got it.

## Cause

A call was aged by the handset's clock alone, across starts.

## Fix

It ends after a day of one run, or when the clock and the relays' date both say so. The same loop could index a call that had just been dropped to make room, and now skips it.

## Tests

`a_call_outlives_the_setting_of_its_handsets_clock…` and `a_call_outlives_a_false_date…`.

## Cost

Format 17 gives a call one more field. A handset that was off for days with an open call repeats it until a relay gives the date. The call shows when it was made. One that was made with no date at all is repeated for one more day, since nothing shows that the clock was not set. Setting the clock forward also starts the count of three calls a day again, which errs towards letting a call out.

## Review

A model, attacking the fix, found that its first form rewrote an undated call's time, so that last week's calls spent today's limit. The time is now left alone.
