# 125. A bit that rotted while a node was running got a sound checksum, and changed a sum or a text
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes. One bit of a running handset's database was flipped, and the handset traded once more and restarted. A checked balance was then 143.98 for 123.50, a pending payment of 49.99 was paid as 9.03, and a text had changed. No trouble was shown.

## Cause
redb verifies checksums only as it opens a file. A later write copies the page that it changes, as it then reads it, and gives the copy a new checksum. The tests of [bug 12](12-a-flipped-bit-empties-a-handset.md) flipped bits only while the node was off.

## Fix
The store keeps a checksum in memory of each page that it has read or written, and holds every read against it (`crates/daemon/src/store/watched.rs`). Opening reads and verifies every page in use, so all are covered.
A read that differs fails, and nothing more is written. The node then restarts, and repairs the file as it would at any start. A read that fails now stops the node as a write does.

## Tests
`a_bit_that_rots_while_the_database_is_open…` in `crates/daemon/tests/store.rs` failed first. The first cases, a taking, a request and a text, were run again, and each is mended and reported.

## Cost
A hash of each page that is read or written, and about 40 bytes of memory for each page of 4,096. The time was not measured. No format changes. The request that meets the damage gets an error, and may be repeated.

## Review
Another tester flipped bits in running handsets and relays for 88 rounds. Balances and payments were always right. Relays met the damage only four times.

The fix made `harrow cluster` fail now and then with "another process has the database open": two of its tests failed 11 times in 75 runs of the pair. The store locks the file while it looks at the header, and now did so for a new file too.
It let go by closing the file, but a child process that another thread was starting held a copy. It now unlocks the file.
