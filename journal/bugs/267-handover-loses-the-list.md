# 267. A handover lost the list of those yet to join
**State:** fixed for new exchanges, and in part for older ones.

## How it showed
A model, testing the desk, handed over, and admitted someone listed with a limit of 1,500. The form gave 0.00.

## Cause
The list was a file on the founder's handset.

## Fix
The founding puts it in the charter. In an older charter, those with a balance are read from their vacancies.
The old desk's audits stayed on its disk, but nothing could read them once it was out of office. The former steward now reads them by the API, the command line and *More*.
The new desk lists the notices that its handset has heard. To carry the audits and other villages' notices over would take a new file or transfer, which was not tried.

## Tests
`three_hundred_balances_are_founded_and_wait_for_their_members` reads the list on a blank handset.
`the_audits_stay_readable…`, `a_handover_keeps_the_notices` and one in `office.test.js` have the rest.
What remains is expected to fail in `a_successor_awaits_those…`, `a_handover_keeps_the_audits` and `and_those_to_other_villages`.

## Cost
Every member's charter has those names and limits. An older charter lacks those with no balance, so their file must still be copied by hand.
