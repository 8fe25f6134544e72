# 181. A till with an older charter counted a taking twice, and called the balance checked
**State:** fixed.

## How it showed
A model that read the code found it (L1), and one that tested the core showed it on real processes (CO2): 19.00 was checked, for 12.00.

## Cause
`Cut::from_bytes` zipped the ward's numbers with the members that the reader knew, and dropped the rest. A newcomer's payment was then in the base and above its cut. No check could notice, since any surplus passed for newer payments.

## Fix
A cut is neither read nor written under a charter that lacks one of its accounts, and the handset fetches the amendments. A balance is checked only if three views know of as much as the till held when it began to doubt.

A disk of 0.4.0 may hold such a cut, with the payment counted twice or yet to be. Nothing on it tells, so any base that it took from the ward proves nothing until it has been fetched again.

## Tests
`stories/checked_balances/bases.rs`, and `a_till_that_holds_more_than_the_ward_has_paid_it_is_not_checked`. All three failed before.

## Cost
A handset that was recovered under 0.4.0 fetches about 1 KB from each ward that had paid it, once. A till that holds a certificate which its whole ward has lost stays unchecked until the ward is shown it.
