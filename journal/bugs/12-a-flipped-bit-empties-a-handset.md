# 12. One flipped bit emptied a handset in silence, or undid its last commit
**State:** fixed.

## How it showed
After one bit changed, all texts were gone, no trouble was shown, and a backup was refused because the handset was in use. A bit in the last commit's pages made the database open as sound without that commit.

## Cause
redb opens a file whole or not at all. With commits of one phase, it cannot tell damage to the last from a power cut during it. No checksum covers the bit that names the later commit.

## Fix
Commits have two phases, and a header that names the earlier of two sound commits is overruled.
`daemon/src/store/pages.rs` reads a file that redb refuses, by following its checksums. It mends a page with one flipped bit by trying each, and knows which tables a ruined page held.
`node/src/rows.rs` keeps only what a handset could once have had: the wallet and the till whole or not at all, the desk likewise, each outbox as far as its first gap, and any text received. All is marked as restored, so the handset reads before it writes.
A table that names members whose amendments were lost is dropped too, so that the handset can always start.
A relay keeps nothing, and counts as wiped. The file `loss` holds a trouble until it is dismissed, and a handset in use takes a backup (bug 16).

## Tests
`crates/daemon/tests/store.rs`: `a_flipped_bit_loses_nothing_and_never_takes_the_last_promise_back`, `a_ruined_page_loses_only_its_own_rows_and_each_loss_is_known`.
`tests/browser/restoring.test.js`: "a damaged handset keeps what can be read…". The first case was run again, and passes.

## Cost
Two syncs for each commit, where there was one. The time that takes on a real card was not measured. The daemon now depends on redb's file format 3, which those tests pin, and on the crate `twox-hash`.
