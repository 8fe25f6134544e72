# 143. With under eight channels, the handsets that one frame was for spoilt each other's acks
**State:** open. A fix was built and undone, since whole days were no better with it. It costs airtime, and loses nothing.

## How it showed
A developer followed each piece through the night of `market-day-one-channel` in `harrow sim`, for [69](69-one-channel.md). The busiest relay spent 27% of hours 30 to 36 on repeats of pieces that had arrived.
The table gives the share of relays' last hops, from hour 15 on, that reached their handset and were sent again all the same.

| handsets that the frame was for | 1 | 2 | 3 | 4 or more |
|---|--:|--:|--:|--:|
| `market-day-one-channel` | 3% | 12% | 24% | 42% |
| `market-day-outage --seed 2 --valley 6`, on eight channels | 1% | 3% | 4% | 5% |

## Cause
The handsets that a frame is for ack in turn, and each says its ack to a relay twice. The second falls in the next handset's turn, on the next of the uplink channels.
A band of under eight channels has only one of those, so the two collided. A backlog fills frames with pieces for many handsets, so the longer the queue, the more of the relay's work was done twice.

## What was tried
Where the second ack would be on the channel of the first, only the handset with the frame's last turn sent it (`mesh/src/handset/hear.rs`). The others then ack only once, so an ack that fades costs a repeat.
In the test below, on one channel and five seeds, 350 texts took 47 to 70 repeats in place of 278 to 337. But of five whole days on one channel, three left more texts at hour 36, and one left 1,319 in place of 151 ([69](69-one-channel.md#after-143)).
Those runs cannot tell luck from harm, so it was undone.

## Tests
`the_handsets_that_one_frame_is_for_do_not_spoil_each_others_acks` in `crates/mesh/tests/mesh/backlogs.rs` is expected to fail.

## What is left
On eight channels that test's texts take 80 to 114 repeats, with the fix or without. Its frames leave back to back, so a handset may still be sending its second ack when the next begins. That was not traced, and the night in the table shows little of it.
