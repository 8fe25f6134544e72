# 381. After a recovery, every `harrow pay` of a usual sum was held
**State:** partly fixed. Found by a model, testing the payer on real processes.

## How it showed
It was held in each of three later weeks, though confirmed each time. 0.4.0 paid it.

## Cause
The fix of [bug 222](222-a-repeated-id.md) caused it. The command dropped `start` even for an id that it had just drawn.

## Fix
With no `--id` it sends `start`.

**Left open:** a program that sends no `start` is still held each time. Remembering the member's answer, or ignoring old orders, was weighed and not built: the answer is about one id, and the old order may still be the first try of the next. Either would pay that twice.

## Tests
"a command with no id pays the usual sum…" in `lost.test.js`. `a_programs_regular_payment_is_held_only_once…` is expected to fail.

## Cost
An id that the command drew, and that is typed in again after a restore, is held where it used to be found.
