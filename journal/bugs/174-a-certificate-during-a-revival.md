# 174. A ward stayed halted after its keepers had revived it, if a missed certificate turned up meanwhile
**State:** fixed.

## How it showed
A tester found it on real processes. While the survivor's disk was being carried to the wiped relays, a handset showed them a certificate that the survivor had missed. After the guide's four steps the ward did not vote, and its relays said that four of them had lost their records.

## Cause
A waking witness that finds its own vote in a certificate of which its disk has no trace takes that disk for an old one (`check_memory`). That is the guard of [bug 1](01-forgetful-wards.md), and a copy of a survivor's disk looks just the same.

## Fix
The daemon marks a copy as it takes it in (`revive_seat`). The seat then takes no warning from a vote that is stamped before its first waking, since the keepers have accepted that loss. Later votes are guarded as before.

## Tests
`a_ward_is_revived_though_a_missed_certificate_turns_up_meanwhile`, which was expected to fail, and the mark in `another_relays_database_counts_only…`.

## Cost
One row.
