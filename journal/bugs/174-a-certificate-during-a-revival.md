# 174. A ward stayed halted after its keepers had revived it, if a missed certificate turned up meanwhile
**State:** open; doing the steps again cures it.

## How it showed
A tester found it on real processes. While the survivor's disk was being carried to the wiped relays, a handset showed them a certificate that the survivor had missed. After the guide's four steps the ward did not vote, and its relays said that four of them had lost their records.

## Cause
A waking witness that finds its own vote in a certificate of which its disk has no trace takes that disk for an old one (`check_memory`). That is the guard of [bug 1](01-forgetful-wards.md), and a copy of a survivor's disk looks just the same.

## Fix
None was built. A copy could be exempted until it first wakes, but that would switch off a guard against a double spend, and this bug only keeps a halted ward halted. The guide says to do the steps again, after which the survivor's disk has that certificate too.

## Tests
`a_ward_is_revived_though_a_missed_certificate_turns_up_meanwhile`, in `ledger/tests/stories/forgetful_wards.rs`, is expected to fail. `it_is_if_the_survivors_disk_is_copied_a_second_time` shows the cure, which was not played on real processes.

## Cost
None.
