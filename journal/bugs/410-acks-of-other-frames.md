# 410. Backlogged relays dropped pieces in silence (J5, and probably HA2 and most of J3)
**State:** fixed. **Found by** a model tracing jammed days in the simulator.

## How it showed
Pieces were last seen at a relay that had stood by for a further one, or had sent them once. Their senders then waited 8 or 12 hours for the jam to clear.
These were counted at c831c287 on `harrow draw --day DAY --seed 70`. They are the pieces that set out in hours 6 to 12, and had arrived or vanished so by hours 14 to 17.

| vanished, of those | texts | texts' acks | the ledger's, at a text's urgency |
|---|--:|--:|--:|
| `market-day-storm` | 157 of 8,854 | 151 of 2,302 | 60 of 866 |
| `real-day-failure` | 220 of 7,703 | 121 of 1,516 | 57 of 836 |
| `real-day-forked` | 220 of 7,590 | 77 of 1,702 | 168 of 1,251 |
| `real-day-spread` | 147 of 6,945 | 128 of 1,844 | 64 of 1,109 |

## Cause
A piece that was not acked went back into the queue with its frame's receipt, so that a late ack would count. It kept that for as long as it waited. A receipt has 14 bits, and in hours of a backlog
the neighbour acks thousands of other frames. One match dropped every piece of the old frame.

## Fix
A receipt counts for 245 s, which is as long as any relay can owe an ack (`Sending::is_among`). Handsets, and payments' claims and echoes, had the same mistake and use the same rule.

## Tests
`a_piece_that_waits_to_be_sent_again_is_not_dropped_for_the_ack_of_a_much_later_frame` failed on all 40 seeds.
Afterwards, with untagged payments, `real-day-spread` lost 2 texts and 13 acks so of those that set out in hours 6 to 16, and `real-day-failure` none and 3.

## Cost
None. Two receipts can still match within those four minutes, which the ends mend.
