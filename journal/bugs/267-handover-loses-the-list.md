# 267. A handover lost the list of those yet to join
**State:** fixed for new exchanges, and in part for older ones.

## How it showed
A model, testing the desk, handed over, and admitted someone listed with a limit of 1,500. The form gave 0.00.

## Cause
The list was a file on the founder's handset.

## Fix
The founding puts it in the charter. In an older charter, those with a balance are read from their vacancies.

## Tests
`three_hundred_balances_are_founded_and_wait_for_their_members` reads the list on a blank handset.
What remains is expected to fail in `a_successor_awaits_those…`, `a_handover_keeps_the_audits` and `a_handover_keeps_the_notices`.

## Cost
Every member's charter has those names and limits. An older charter lacks those with no balance, so their file must still be copied by hand.
