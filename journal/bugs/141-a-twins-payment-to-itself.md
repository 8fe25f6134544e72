# 141. With two handsets on one key, one showed a checked balance that the account had never had
**State:** fixed. A balance can still be behind, but it [says as of when it is true](../till-answers.md), and the member can have it checked.

## How it showed
The tester who checks the clients' record saw it once in 41 storms on real processes: 107.39 was shown as checked, and the truth was 2.79. That run was not traced, and its timing cannot be repeated.
A story then showed one way to it. The other handset pays someone, and then pays its own member, and this one overhears the second certificate.

## Cause
The till counted the taking. The account ignored the same order, since it was not at the open number, though it proved that another device had gone on.

## Fix
A genuine certificate of a later number of the handset's own account prompts a fence, and the balance is unchecked until that has caught up (`crates/ledger/src/wallet/purse/settling.rs`).

## Tests
`a_replacement_that_overhears_that_payment…` in `stories/lost_handsets.rs` failed first. The same story with the taking learnt from a statement showed nothing false, even before the fix.

## Cost
One fence, only where another device has paid. It was not measured.

## What is left
A tester showed another way to it, on real processes. The other handset pays someone out of this one's earshot, and a third member then pays this one. It adds the taking to its old balance, and shows as checked a sum that the account never had.
That lasts until it next asks its witnesses. It hears exactly what it would if the other had paid nothing, so bug 33's argument and bound apply. This may be what the storm showed.
`a_new_taking_does_not_date_a_replacements_balance…` holds the balance to its date.
