# 636. A modem whose replies stall is said to refuse its tuning
**State:** fixed. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
Behind a proxy that held one reply in thirty for 3 s, the handset reported that in about 70% of looks, and withheld frames. It cleared when the stalls ended.

## Cause
It came with 630. After the driver has given up on an answer, replies to older questions are taken for those to the latest.

## Fix
The driver counts its open questions about the tuning, and only the answer to the last can contradict it.

## Tests
`a_board_whose_replies_are_only_late…` failed before. The finder's script passes.

## Cost
After a reply is lost unannounced, a refused tuning is noticed only once the driver has not asked for fifteen times its patience.
