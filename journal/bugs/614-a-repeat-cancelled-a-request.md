# 614. Repeating a lapsed request told its customer not to pay
**State:** fixed. **Found by** a model, testing repeats and restores on real processes.

## How it showed
The customer got *Cancelled: do not pay* for a sale that nobody had cancelled, and that they had paid.

## Cause
A repeat sent the sale's text again in case a crash had lost it, and a lapse is saved as a cancellation.

## Fix
Since [613](613-a-request-that-was-never-sent.md) no crash can, so a repeat sends nothing.

## Tests
`repeating_a_request_that_has_lapsed…` failed before.

## Cost
None.
