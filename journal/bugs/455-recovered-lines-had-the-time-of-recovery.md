# 455. After a recovery, the statement gave earlier payments the time of the recovery
**State:** partly fixed. Found by a model, testing the pages on real processes.

## How it showed
Payments that were five hours old were dated minutes ago, so an export with `--since` gave them again.

## Cause
The history gave only days. A recovered taking was dated by its arrival.

## Fix
The history [gives stamps](450-a-young-request-was-not-held.md).

**Left open:** a recovered taking keeps the time of its arrival. Dating it by its stamp was built (02945eb5) and undone. It changed statements that formats 13 and 14 had stored, and an export with `--since` could miss a taking that came late.
The fix to try is to store a second date with each taking that is recovered from now on, and show that. Stored lines and late takings would then keep theirs.

## Tests
`a_blank_handset_lists_each_earlier_payment_at_its_own_time` was written after the fix. `a_blank_handset_lists_each_earlier_taking_at_its_own_time` is expected to fail.

## Cost
None.
