# 68. Relays that handled frames late dragged the valley's date back by minutes
**State:** fixed. It came with the fix for 40.

## How it showed
With 1,000 real processes on a busy machine and every clock true, the relays' date fell five minutes behind within an hour and a half.

## Cause
A frame that is handled late seems to bear an earlier date. Juniors followed the first relay, and it followed their median, so each lap added the lag.

## Fix
The first relay follows its juniors only to another date, 10 s or more from its own (`clock/choice.rs`).

## Tests
`dates::relays_that_handle_frames_late_do_not_drag_each_other_back`. The thousand processes were not run again.

## Cost
Not measured.

## What is left
The lag still adds up along a chain of seniors, though no longer over time. A steady lag of five seconds or more at the first relay and its neighbours would drag the date again, until it is held against their clocks. No test shows that.
