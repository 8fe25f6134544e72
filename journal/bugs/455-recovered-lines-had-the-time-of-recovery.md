# 455. After a recovery, the statement gave earlier payments the time of the recovery
**State:** partly fixed. Found by a model, testing the pages on real processes (t10-9).

## How it showed
Payments that were five hours old were dated minutes ago, so an export with `--since` gave them again.

## Cause
The history gave only days. A recovered taking was dated by its arrival.

## Fix
The history [gives stamps](450-a-young-request-was-not-held.md). The statement dates a taking that it calls earlier by its stamp, as the till does.

**Left open:** a recovered taking that counts in today's trade keeps the time of its arrival, as the finder's script still shows. The disk does not tell it from one that reached a handset late, and an export with `--since` would miss that one if it were backdated.

## Tests
`a_blank_handset_lists_each_earlier_payment_at_its_own_time` was written after the fix. Only the finder's script covers the taking.

## Cost
None.
