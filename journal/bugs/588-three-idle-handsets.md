# 588. Three idle handsets with one key keep taking over from each other
**State:** open. Found by a model, attacking the fix of [bug 460](460-two-handsets-take-over-for-ever.md) on real processes. It was so before that fix too.

## How it showed
In three idle hours they used 32 of the account's numbers, and each was unchecked about half the time. No money moved wrongly.

## Cause
By reading: a handset leaves unanswered only the fence that directly follows its own, and with three it always meets one more.

## Fix
None was tried, for lack of time. The one to try is to leave a whole run of fences unanswered. The history skips numbers, so it must first show that a run holds nothing else.

## Tests
`and_three_idle_handsets_come_to_rest_too` is expected to fail.
