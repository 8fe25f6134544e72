# 121. After a repair that lost nothing, a waiting text was given up as overtaken
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes. A replacement handset wrote a text, and was restarted with one flipped bit before the text had arrived. It said that nothing was lost, and the recipient turned the text down. No backup had been used.

## Cause
[A repair](12-a-flipped-bit-empties-a-handset.md) always marked the outbox as a backup's, which brought in [bug 72](72-overtaken-by-an-earlier-text.md).

## Fix
The texts are left as they are if the repair reached the last commit and none of their tables lacks a row (`salvage` in `crates/node/src/rows.rs`). The wallet is still marked, so it reads before it signs.

## Tests
`a_repair_that_finds_every_text_does_not_mark_them_as_a_backups` in `crates/daemon/tests/upgrade.rs` failed first. The first case was run again, and passes.

## Cost
None. A repair that did lose texts, or the last commit, can still meet bug 72, and says that texts which were waiting may be lost.
