# 902. Setting the clock ended an urgent call

**State:** fixed.

## How it showed

A model, testing clocks, put a slow clock right 20 minutes into a call. The warden never got it.

## Cause

A call was aged by the handset's clock alone, across starts.

## Fix

It ends after a day of one run, or when the clock and the relays' date both say so. If only the clock does, the call's reading is put right. The same loop could index a call that had just been dropped to make room, and now skips it.

## Tests

`a_call_outlives_the_setting_of_its_handsets_clock…` and `a_call_outlives_a_false_date…`.

## Cost

Format 17 gives a call one more field. A handset that was off for days with an open call repeats it until a relay gives the date. The call shows when it was made.
