# 36. An audit that had not heard everything accused an honest member, or said that all was in order
**State:** fixed

## How it showed
With one ward silent, the desk said that a member stood below their limit. With its clock behind, it said *in order* after 120 of 200 payments. `harrow audit`
said so of folders with no database. A misdated batch could show as a gap, and a witness that had been off was named as disagreeing. And in
`harrow swarm --steward --days 12`, seeds 15, 20 and 28, the audit had not finished in 90 minutes.

## Cause
A finding that rests on a certificate's absence was reported however little had been heard. What was dated after the desk's own date got only six questions.
The slow audits fetched the whole log from the ward's first seat, however far off, a page for each round trip.

## Fix
Each witness says where its log ends, and is asked for all of it. An audit is *complete* only if five witnesses of each ward have shown everything and agree.
Otherwise it says so, clears nobody, and reports no gap or passed limit. The desk reports those only after a second pass, and holds them only against what the first
gathered, so no date has a part. A witness that only lacks certificates is *behind*. A relay that is waking does not answer the audit, and a folder with no database, or a wiped one, is not a witness. Seats are visited nearest first.

## Tests
`sim/tests/steward.rs`: `an_audit_that_has_not_heard_a_ward…` and `an_audit_that_is_begun_before_the_desk_has_the_time…`, which are the first cases.
`an_audit_of_folders_that_hold_no_database…` is in `cli/tests/real_processes/founding.rs`, and `the_desk_holds_a_gap_against_a_member_only_once…` in
`ledger/tests/stories/audits.rs`. `an_audit_during_trade_goes_round_again…` plays a second pass over the radio. Seeds 1 to 30 of that swarm pass.
The first case on the real program, an audit of folders with no database, was run again at 2c74402, and passes.

Two tests demanded the old words. `an_audit_adds_up_and_names_the_witness…` now demands *behind* in place of *disagrees*, with the books in order, and
`a_member_pays_once_texts_is_refused…` demands *incomplete* of one relay's folder.

## Cost
An audit that suspects something goes round twice. Its time still grows with the log. The API has a field `complete` and a verdict `behind`, and a page has one more field on the air.

## Review
A second reader added the test of the second pass, and found no false accusation. Both replaced tests are sound, but the first had been the only one in which a witness that disagrees
kept an audit from being in order, so it now checks that too.
A later reading found that the journal of an incomplete audit still called itself every certified payment. It is marked now: `the_journal_of_an_incomplete_audit_says_so` in `crates/daemon/tests/upgrade.rs`.
