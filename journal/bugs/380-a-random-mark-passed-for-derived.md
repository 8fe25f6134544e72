# 380. An id that 0.4.0 had paid was paid again after an upgrade and a restore
**State:** fixed. Found by a model, testing the payer on real processes.

## How it showed
Of ten ids that were repeated, eight were paid twice.

## Cause
The fix of [bug 222](222-a-repeated-id.md) took bit 30 of a mark to say that it was derived from an id. 0.4.0 drew that bit at random, so half of its marks passed for other requests'.

## Fix
The order says so in a signed field that no earlier release can have written. Any other look-alike holds the repeat.

Weighed and not built: holding for every look-alike, which stops all regular payments after a restore, and check bits inside the mark, which leave too few to tell ids apart.

## Tests
`no_mark_that_an_earlier_release_drew…` failed before. `that_a_mark_is_derived_is_signed_and_stored`.

## Cost
Five more bits on such an order, and a new form that verifiers must learn. A row has one more variant, and every old row and certificate keeps its bytes.
