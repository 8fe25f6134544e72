# 455. After a recovery, the statement gave earlier payments the time of the recovery
**State:** fixed. Found by a model, testing the pages on real processes.

## How it showed
Payments that were five hours old were dated minutes ago, so an export with `--since` gave them again.

## Cause
The history gave only days. A recovered taking was dated by its arrival.

## Fix
The history [gives stamps](450-a-young-request-was-not-held.md).

Changing the stored time of a recovered taking to its stamp was built (02945eb5) and undone. It changed statements that formats 13 and 14 had stored, and an export with `--since` could miss a taking that came late.
Its line now has a second date, `made_s`, as the till's list has. The pages and the CSV show that. Lines are still chosen and ordered by arrival, so `--since` misses none, and gives a recovered one again under its true date.

## Tests
`a_blank_handset_lists_each_earlier_payment_at_its_own_time` was written after the fix. "a recovered statement has each taking's own time…" in `recovered.test.js` failed before. It replaces an expected failure that demanded the stored time.

## Cost
None.
