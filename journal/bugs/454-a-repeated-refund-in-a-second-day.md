# 454. A repeat moved to today, and a repeated refund came off today's takings
**State:** fixed. Found by a model, testing the till on real processes. The first part was left over from [bug 385](385-a-repeat-was-redated.md).

## How it showed
A refund of 9.00 was repeated on a replacement till three days later. No money moved, and *Today* went from 0.50 to -8.50.

## Cause
A repeat took the place of the old order, and nothing recorded that another disk had made it.

## Fix
However the first try is found, the request takes its stamp and is saved with `Binding::FirstTry`. The till counts such a refund as it does another device's. `keyed_s` can now go back under a client that has read it, which is the lesser wrong.

## Tests
`a_refund_that_is_repeated_on_a_replacement_is_in_no_second_day` and `and_so_does_one_that_comes_before_the_past_is_listed` failed before.

## Cost
A variant at the end of a saved enum. Rows of earlier formats read as they did.
