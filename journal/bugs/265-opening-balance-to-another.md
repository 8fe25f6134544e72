# 265. One member's opening balance went to another
**State:** fixed.

## How it showed
A model, testing the operator's tools, listed Lê Hùng with 120.00 and Lê Hưng with nothing, and admitted Hưng first. Hưng got the 120.00.

## Cause
With no exact match among the kept vacancies, the desk took one that matched without accents.

## Fix
`Awaited::find` alone says who a newcomer is, for admissions, households, imports and corrections. It matches whole spellings, and refuses a near match that is not itself listed.

## Tests
`two_listed_names_that_differ_in_an_accent_each_get_their_own_balance`, in `daemon/tests/nodes/openings.rs`.

## Cost
A name typed without its accents must now be typed again.
