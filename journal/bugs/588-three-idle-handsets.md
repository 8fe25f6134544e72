# 588. Three idle handsets with one key keep taking over from each other
**State:** fixed. Found by a model, attacking the fix of [bug 460](460-two-handsets-take-over-for-ever.md) on real processes. It was so before that fix too.

## How it showed
In three idle hours they used 32 of the account's numbers, and each was unchecked about half the time. No money moved wrongly.

## Cause
A handset left unanswered only the fence that directly followed its own, and with three it always met one more.
Mending that alone changed nothing in the test. Each handset also claimed the next number after meeting a fence, and a second claim to one round fails and ends in a fence.

## Fix
A whole run of fences after this run's own goes unanswered. The handset then finds the head of the account by a check, and claims no free number.
The history skips numbers, so a page ends the run if the sum spent has changed.

## Tests
`and_three_idle_handsets_come_to_rest_too` was expected to fail, and passes. `and_so_do_six` failed with the first half of the fix.

## Cost
A void or a payment of nothing that the history skips is not answered with a fence.
