# 383. A lost handset paid after its replacement had said that the account was ready
**State:** fixed. Found by a model, testing the payer on real processes.

## How it showed
A pending 8.00 was paid unasked if the replacement was switched off as soon as it was ready, or if the lost handset came back within 15 minutes.

## Cause
Five views made a balance checked before the takeover was certified, so the lost handset met no sign of it. And a young request ignored takeovers.

## Fix
A device that knows that it is behind is not checked. A takeover that is stamped after a request was made holds it, however young.

That goes by the stamp. One that an aggregator has dated too early, or that is only read in the history, still does not hold a request of under 15 minutes. Holding on every takeover would ask about each new payment on a handset that had been replaced earlier.

## Tests
`a_lost_handset_pays_nothing_unasked_once…` has both cases, and failed before.

## Cost
A recovered balance is checked only after a claim and a fence. Two handsets of one member that pay at the same time can hold each other's payments.
