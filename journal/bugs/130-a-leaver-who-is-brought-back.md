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

## What is left
The copies are not in the log, so a relay that is wiped or replaced does not get them from its peers. If that befalls all three seats while the member is away, or the payer gave up under an earlier version,
the member gets the money only by a statement, after their handset's next start.
