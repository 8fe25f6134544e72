# 71. A newcomer's payment was listed with no payer's name, until the payee's handset heard of the admission
**State:** open. No fix has been tried.

## How it showed
In the outside check's `backups_across_charters`, in one run of two. A member's takings had a payment from `""`, which became one from `fay` seven minutes later. The amount and the balance were right throughout.

## Cause
A certificate names its payer by number, and verifies without the payer's key. A handset that has missed the admission has that number as a vacancy, whose name is empty, and lists the taking at once.

## Tests
`a_handset_that_missed_an_admission_names_the_newcomer_who_pays_it` in `crates/sim/tests/growth.rs` is expected to fail.

## Cost
None.

## What is left
All of it. It takes a handset that missed the broadcast of an admission, and then a payment from that newcomer. The list mends itself once the amendment arrives, but a program that read the feed meanwhile has a notice with no name.
A member who sees a payment from nobody can press *Ask the network*, or run `harrow refresh`. A cure would hold such a certificate back until the handset has fetched the amendment.
