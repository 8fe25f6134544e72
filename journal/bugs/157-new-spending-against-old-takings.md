# 157. A payment that the account always covered was refused, after money was taken and spent between a handset and a guest
**State:** fixed.

## How it showed
A tester of the core found it on real processes, with no fault. A member with no credit and 10.00 was paid 50.00, and spent that on one device while the other was out of touch. The other then refused a payment of 5.00, and the member's own handset once showed -40.00 as checked.

## Cause
A device that learnt of another's payment counted it as spent, but kept its upper bound on the takings, which was older than the money that had been spent.

## Fix
`note_spending_elsewhere` in `wallet/purse/rivals.rs`. A guest forgets its upper bound whenever it learns that the account has spent more. The member's own handset does so, and asks for statements, once a guest has paid and the funds that it knows of do not cover the account's debt and its pending payments.

## Tests
`a_guest_does_not_hold_new_spending_against_old_takings` and `nor_does_the_members_own_handset_what_a_guest_has_spent`, in `ledger/tests/stories/lost_handsets.rs`, fail without the fix. The first case was run again in both of its forms.

## Cost
A guest whose payment is not covered by what it already knows asks for statements once more before it refuses.

## Review
The first mend asked again only when the guest had spent more than the own handset knew of. A tester showed on real processes that a smaller sum still led to a wrong refusal. `nor_if_the_guest_has_spent_no_more_than_that_handset_knew_of` failed first.
Until the missed payment comes, such a handset still shows as checked a balance that lacks it and counts the guest's. That is what is left of [bug 129](129-a-payer-who-never-returns.md).
