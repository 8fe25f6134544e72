# 720. A sale that was paid with no link turned unpaid after 40 days
**State:** fixed. **Found by** a model, testing the till on real processes.

## How it showed
A till that had been off fetched a sale's certificate from the relays, and showed it as paid. After 45 days and 217 more takings it was `cancelled`, with all of its price owed.

## Cause
Archiving spared only the takings whose saved link named a sale. This one had paid by its tag alone.

## Fix
It spares a taking that names a sale by its link or its tag. So a sale at *Cannot tell* stays there too.

## Test
`so_does_one_whose_link_never_came…` failed before, for both kinds of sale.

## Cost
A till keeps such certificates until it has 10,000 later ones with links.
