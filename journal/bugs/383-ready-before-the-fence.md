# 383. A lost handset paid after its replacement had said that the account was ready
**State:** fixed. Found by a model, testing the payer on real processes.

## How it showed
A pending 8.00 was paid unasked if the replacement was switched off as soon as it was ready, or if the lost handset came back within 15 minutes.

## Cause
Five views made a balance checked before the takeover was certified, so the lost handset met no sign of it. And a young request ignored takeovers.

## Fix
A device that knows that it is behind is not checked. A takeover that is stamped after a request was made holds it, however young.

That goes by the stamp. [Bug 450](450-a-young-request-was-not-held.md) has takeovers that are dated too early, or only read in the history.

## Tests
`a_lost_handset_pays_nothing_unasked_once…` has both cases, and failed before.

## Cost
A recovered balance is checked only after a claim and a fence. Two handsets of one member that pay at the same time can hold each other's payments.
