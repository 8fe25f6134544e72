# 184. Over 32 half-done payments stopped every balance check in another ward
**State:** fixed.

## How it showed
A model that read the code found it (L11), and one that tested the core showed it on real processes (CO1).

## Cause
A draft of running totals kept 32 open payments, and a seat signs only a list that has all of its own. So the payees' ward never had fresh totals.

## Fix
`OpenPayments` drops nothing. Beyond 16 it names the payees who have the most, at one bit for each member of their ward, and nothing then bounds their takings. They stay unchecked until their backfill has had the payments finished.

The other lists of this part were read for the same mistake. Listings, totals' lines, locks and records have pages. A reissue, a voucher and a challenge's nonces are cut short, but nobody needs them whole.

## Tests
`stories/checked_balances/open_payments.rs`. Both failed before.

## Cost
The list is half as long, since its digests are longer. So a payee of over 16 open payments stays unchecked even if it holds them all, until the ward has their certificates.
