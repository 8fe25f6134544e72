# 21. Certificates in hand could not be spent while the ward that paid them was down
**State:** fixed.
## How it showed
With three witnesses of the paying ward down, the takings of five sales could not be spent, though those of four could. Nor could a taking from the member's own ward whose last voter had died.
## Cause
Beyond four certificates the handset waited for a statement, with no other way. And it took its own ward to know of all that the ward had paid.
## Fix
`wallet/evidence.rs`. After six questions in vain, the certificates are shown four at a time, while the relays are not queueing.
From the second time that witnesses object for funds, they are also shown the latest certificate of each payer in their own ward, one at a time and the newest first.
## Tests
`stories/spending_takings.rs`: `takings_can_be_spent_while_three_witnesses_of_the_ward_that_paid_them_are_down` and `a_taking_from_ones_own_ward_can_be_spent…`, which are the first cases.
## Cost
One message for each certificate, only where no statement comes, and four of them every 10 to 15 minutes. Takings that the till holds only as a sum still need their ward.
## Review
A second reader lost a third of the showings, since a handset that has more to show ignores objections. Each third doubt shows everything again and the witnesses keep what came, so the payment completes:
`certificates_that_are_shown_four_at_a_time_all_arrive…`.
