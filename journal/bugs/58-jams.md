# 58. A bad market day took two days to clear, and had not cleared after five when ordinary days followed
**State:** partly fixed. Measurements are still being made.

## Cause
Bugs 17, 55, 56 and 57, and then retries. A sender judged the queues by the relays in its earshot, which can be idle while those in the middle of the valley have hours waiting.

## Fix
[Word of a jam](../../docs/mesh.md#jams) reaches the whole valley, and retries and upkeep wait for it to clear. A relay that is short of airtime fills its frames.
A certificate or a receipt that starves among the payments goes on as a text, where it was dropped.

## Tests
`crates/mesh/tests/mesh/backlogs.rs`, `crates/ledger/tests/stories/jams.rs`, and two in `crates/post/tests/stories.rs`.

## Cost
A relay's frame has one more bit, and up to 13 during a jam, so the frame format has changed.
