# 618. A seller who had moved under 0.4.0 asked a customer twice
**State:** fixed: [a request's number needs no key](../leases.md). One that an earlier release first tried ends at *Cannot tell*. **Found by** a model, attacking the till's fixes on real processes.

## How it showed
After the upgrade a request was paid, and the handset was lost. The repeat had another number, and was paid again.

## Cause
[615](615-a-sale-asked-again-after-a-move.md) draws under the first key, which only the words give. An upgraded handset has only the present one.

## Fix
A recovered handset keeps what it derives from every key. It draws under the one whose number the customer has already paid, or else under the first.

## Tests
"so has a paid one whose seller had moved…" in `restoring.test.js` failed before. The finder's script passes. "so has an unpaid one…" is expected to fail.

## Cost
The file has 32 bytes for each key.

## An unpaid request
The customer was still asked again if their payment was not back. A request's text is now [stored once whatever its number](494-a-repeated-sale-asked-twice.md), and a payment of the number under any key puts the sale in doubt.
"a repeat that draws another number…" failed before.

## What is left, and why no fix is possible
The repeat's `number` differs, so the customer's payment leaves it at *Cannot tell*. The words, the charter and the witnesses' records are the same whether or not the lost handset had the first key.
Undoing 615 would bring that back for every move, which is the advice after any loss.
