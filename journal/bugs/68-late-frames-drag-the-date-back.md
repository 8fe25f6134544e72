# 68. Relays that handled frames late dragged the valley's date back by minutes
**State:** fixed. It came with the fix for 40.

## How it showed
With 1,000 real processes on a busy machine and every clock true, the relays' date fell five minutes behind within an hour and a half.

## Cause
A frame that is handled late seems to bear an earlier date. Juniors followed the first relay, and it followed their median, so each lap added the lag.

## Fix
The first relay follows its juniors only to another date, 10 s or more from its own, that one of them has lately given in an answer (`clock/choice.rs`). If their frames alone say so, it asks.
An answer counts only within four seconds of its question, and brings its speaker's own clock, beyond which the first relay does not go.

## Tests
`dates::relays_that_handle_frames_late_do_not_drag_each_other_back` and `nor_do_they_if_a_frame_is_five_to_nine_seconds_late`. The thousand processes were run again at `e0b73fa`. No stamp was more than its unit of 8 seconds before its payment was keyed in.

## Cost
Not measured.

## What is left
The lag still adds up along a chain of seniors, though no longer over time. So while every relay is some seconds late, the ends of a valley are behind its middle by that much for each step of the chain.

## Review
The first fix had no need of an answer. A second reader made every frame six seconds late, and the date fell 12 minutes behind within an hour. That is now mended.
With neither fix, the first test's date falls over seven minutes behind.
