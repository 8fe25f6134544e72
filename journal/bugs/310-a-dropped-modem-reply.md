# 310. Packets got a stale tuning after the modem had dropped a reply
**State:** fixed. Found by a model, reading the code against outside sources.
## How it showed
By reading, and then in the test below: a packet heard on one channel was labelled with the one before.
## Cause
MeshCore drops replies while its output is backed up, and then sends one `TxBusy` error. The driver ignored errors.
## Fix
At that error it forgets the tuning and asks again.
## Tests
`a_board_that_has_dropped_a_reply_is_asked_for_its_tuning_before_a_packet_is_labelled` in `crates/radio/tests/kiss.rs`.
## Cost
A packet that comes before the answer is dropped.
