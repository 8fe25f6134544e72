# 122. Moving a shared handset's first member to a new key cut off every housemate
**State:** fixed.

## How it showed
The testers of the core and of the operator's tools each found it on real processes. A housemate could not pay, be paid or write for four hours, and was told nothing. All went through once the moved member had entered their words.

## Cause
A handset proves its frames to relays with one member's key, and always took the first member's. Relays take a proof under any key of the household that is in use, and none under a retired one.

## Fix
The handset takes the first of its keys that the charter still lists, at its start and after each amendment (`choose_key` in `crates/node/src/handset.rs`). One that missed the move learns of it as in [bug 24](24-recovery-with-a-retired-key.md).

## Tests
`a_housemate_still_pays_and_writes…` in `crates/sim/tests/steward.rs` failed first. The first case was run again, and passes.

## Cost
None. Whoever has stolen a shared handset has every key on it, so all of its members must be moved.

## Review
Another tester broke it on real processes. A handset that had been out of range, and not off, did not learn of the move if all that it had to send was a receipt. The housemate was paid, and the payer stayed pending for ten hours.
Any parcel that no relay takes now prompts the question for amendments, where only a text did. It is asked only while the relays are idle, and in the end once in half an hour.
`and_is_paid_though_the_handset_missed_that_move…` failed first. The tester's case then passed three times in three.
