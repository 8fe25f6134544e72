# 250. A sell-only phone read notes and other days, and a till that was left opened everything (TI8, TI9)
**State:** fixed. **Found by** a model, testing the till.

## How it showed
A server's phone showed a payer's private note, and `#/till?date=…`. After six idle minutes at the till, *Texts* opened with no PIN.

## Cause
The guard went by path alone. The idle lock was only put off at the till, and the first touch reset it.

## Fix
Such a phone gets only the open day, without payers' notes. A page that has gone idle at the till locks as soon as it leaves the selling views.

## Tests
`a phone that is paired to sell…` in `phones.test.js`. The last test of `idle.test.js` had demanded the hole, and now demands the PIN.

## Cost
A stallholder gives the PIN to refund after a quiet spell. A server still sees who paid what today, which the job needs. The idle lock is the page's own, and the handset does not enforce it.
