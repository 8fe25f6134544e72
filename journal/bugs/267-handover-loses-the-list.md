# 267. A handover lost the list of those yet to join
**State:** fixed.

## How it showed
A model, testing the desk, handed over, and admitted someone listed with a limit of 1,500. The form gave 0.00.

## Cause
The list was a file on the founder's handset.

## Fix
The founding puts it in the charter. In an older charter, those with a balance are read from their vacancies.
The old desk's audits stayed on its disk, but nothing could read them once it was out of office. The former steward now reads them by the API, the command line and *More*.
The new desk lists the notices that its handset has heard.
The rest goes in a file that the former steward saves and the new one adds: the audits, the last trades, all notices and the list. One market's audit has 25,000 payments, so the radio was not tried.
The file is laid out as a backup, so later releases migrate it. It is sealed with the key that the two members share, and the new steward says whose it is.

## Tests
`three_hundred_balances_are_founded_and_wait_for_their_members` reads the list on a blank handset.
`the_audits_stay_readable…`, `a_handover_keeps_the_notices` and one in `office.test.js` have the rest.
`a_handover_keeps_the_audits_the_notices_and_those_yet_to_join` replaces three expected failures, which had no step for a file. It shows that each is missing before the file is added, and the same as on the old desk afterwards.
`a former steward's records…` in `office.test.js` has the pages and the commands.

## Cost
Every member's charter has those names and limits. The file takes a route, a command and two buttons, and adding it restarts the new desk.
A deputy whose steward has lost both the handset and the words gets no file: nothing else holds those records.
