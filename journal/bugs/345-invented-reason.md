# 345. A restored handset gave a false reason for a refusal
**State:** fixed. Found by a model, testing payments on real processes.

## How it showed
A payment was refused for a freeze. After a thaw, a lower limit and a restore, it was said to have been refused for funds.

## Cause
The reason was worked out when the void's certificate came, from that day's terms.

## Fix
It is saved when the device chooses the refusal. A void from a forgotten life has none.

## Tests
`a_restored_handset_invents_no_reason_for_a_refusal_that_it_has_forgotten`.

## Cost
A payment that was signed before a restart and curbed after it may have no reason either.
