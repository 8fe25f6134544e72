# 722. A part refund that was tried again was paid twice
**State:** fixed. **Found by** a model, testing the till on real processes.

## How it showed
While a refund of 3.00 waited for its terms, its receipt listed none, and an interrupted `harrow refund` printed no id. It was keyed in again, and 6.00 was paid.

## Cause
The fixes of [166](166-a-payment-that-is-not-listed-yet.md) and 551 covered only payments.

## Fix
Asking for a receipt saves any waiting refund, so the receipt and the refund's form both show it. An interrupted `refund`, `sell`, `text` or `end-day` says how to repeat it.

## Tests
"a receipt lists a refund that still waits…" and "a refund that is interrupted…" in `refunds.test.js`.

## Cost
None.
