# 130. A member who was brought back never got a payment that had ended as unreceipted
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. Cat was out of range when Ann paid off her debt. The steward let her leave, Ann's payment ended as *unreceipted*, and the steward then undid the leaving.
Eight hours after Cat was back in range she showed −10.00 as checked, where the audit had 0.

## Cause
The payer drops the certificate of a silent payee who has left ([bug 29](29-payee-who-leaves.md)). A statement was to make up for that, but nothing makes a running handset ask for one.

## Fix
The [reminders](129-a-payer-who-never-returns.md) of bug 129 are not enough alone, since the payer's next order says that all before it were receipted, and the books then close on the payment.
So a seat that looks after a member who has left saves a copy of each certificate that they have not confirmed. It asks them six times, and begins again when they are brought back (`witness/reminders.rs`).
That needs neither the payer's handset, nor that the member's own has heard of any amendment.

## Tests
`a_member_who_is_brought_back_gets_the_certificate_that_its_payer_gave_up_on` in `crates/ledger/tests/stories/reminders.rs`, in which the payer trades on, the books close and the witnesses restart. It fails if no copy is saved.
The tester's case was run again on real processes, once: Cat had the certificate and the true balance 37 minutes after the payment ended as unreceipted.

## Cost
Three witnesses each keep such a certificate for as long as its payee stays away. The payer's handset goes on showing the payment as *unreceipted*.

## Review
A tester of the fix found, on real processes, that a seat which was off during the leaving kept no copy. It caught up on the payment and the payer's next order together, and so never saw the payment as unreceipted. When the other two seats died, the case came back.
A seat now copies whatever in its open books pays a member who has left, receipted or not. That costs disk, and one short question for each 40 copies if the member is brought back. While they are away it asks only about what no order calls receipted, so an ordinary leaving sends nothing more.
`a_seat_that_was_off_during_the_leaving_keeps_a_copy_too` fails without this.

The copies are not in the log, so a relay that was wiped or replaced has none, nor one that was off until the books had closed on the payment. With no copy on a living seat, the member showed the old balance as checked until their handset's next start.
So a handset that learns that its member has been brought back now doubts its takings, and fetches every ward's statement (`review_return` in `wallet/terms.rs`). It may have missed that amendment, so the seats of its own ward
name the return in their reminders until the handset says that it has it. They take that from the charter, and need nothing on their disks.
`a_statement_makes_up_for_a_seat_that_was_off_until_the_books_had_closed` and `and_that_seat_tells_a_member_who_has_missed_their_own_return` failed first. Each return costs three reminders and a statement from each ward.

## What is left
Where no seat has a copy, the member has the money, by the statement, but no line for it among their takings. A handset that missed the return shows its old balance until the first reminder, as in [bug 129](129-a-payer-who-never-returns.md).
