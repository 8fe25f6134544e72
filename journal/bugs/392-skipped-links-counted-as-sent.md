# 392. A link's repeats were counted though they were skipped
**State:** fixed. **Found by** `till.test.js`, which failed now and then, and a model reading the code.

## How it showed
With the ward out of reach, the till never said *Order in hand*.

## Cause
A handset with no airtime in hand skips a repeat, and counted it among its five. One that had just started could skip all four, so one lost frame lost the link.
That is by reading: the browser test's failure was not caught in a trace.

## Fix
The repeat is put off, and not counted.

## Test
`and_does_so_though_the_payer_had_no_airtime_for_a_repeat_at_first` failed first.

## Cost
At most the four short frames that were always meant to be sent.
