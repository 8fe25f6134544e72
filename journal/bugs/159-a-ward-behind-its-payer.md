# 159. After a ward had gone on from a survivor's disk, a payer whose payments it had missed could never pay again
**State:** partly fixed. A certificate comes back if the payer's handset holds it, or can find a payee who does.

## How it showed
A tester of the operator's tools found it on real processes. Two relays missed three payments, the other five lost their disks, and the keepers revived the ward as the guide says. The payer's next payment stayed pending for hours, and so did its release, though the payee held all three certificates and was in reach.

## Cause
A witness votes only at an account's next number, and a payer's handset kept only its last certificate. The witnesses did not know whom to ask for the earlier ones.

## Fix
A stuck payer already shows its last certificate again and again. A witness that holds it, and lacks an earlier number, now answers with that number (`Lacking`, from `witness/nudges.rs`). The payer counts back through its payments and passes the question to the four likeliest payees and one more by chance, and the one who holds the certificate shows it to the ward (`wallet/purse/gaps.rs`).
A void has no payee, and another device's payment is not in the payer's list, so the handset keeps the last 16 such certificates and shows those itself.

## Tests
In `ledger/tests/stories/forgetful_wards.rs`: `such_a_ward_gets_the_payments_that_its_survivors_missed…`, which fails without the fix, and `and_a_void_or_a_guests_payment…`. The first case was run again on real processes: the payment was completed after 34 minutes, and the audit agreed with both handsets.

## Cost
One new message, and one new row for each member of a handset. Nothing more is sent unless a payer is stuck, and nothing while relays are queueing or jammed. The numbers come back one at a time, four minutes or more apart, and only while the payer has a payment pending.

## What is left
A certificate that no handset holds cannot come back: its payee has lost it too, or it is a void from before the upgrade or beyond the last 16. The payer cannot tell that from a payee who is away, whose completed payment a second order at that number would undo. So it waits, and shows no trouble. `and_goes_on_past_a_payment_that_nobody_holds` is expected to fail.
A guest's payment that the member's own handset knows nothing of comes back too, since the payer also asks all in earshot, and one member by chance (`and_two_dozen_that_a_guest_made`). By chance alone that can take weeks in a large valley.
To give a payment up takes a move to a new key: bug [205](205-a-blank-handset-after-a-revival.md).

## Review
A tester showed on real processes that the count fell short when a payment had let a later one go first, so that its payee was never asked. The one who is asked by chance mends that, and `and_those_that_were_paid_out_of_turn` failed first.

## Later
The handset now has a trouble that says why the payment waits (`her_handset_says_why_she_waits…`). Bug [563](563-a-revived-ward-jams-itself.md) kept certificates from coming back when several payers waited.
