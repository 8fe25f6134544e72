# 452. A sale was paid again while the history was unlisted
**State:** fixed. Found by a model, testing the pages on real processes.

## How it showed
After a recovery a paid request had its button again, and was paid twice with no warning.

## Cause
The page went by the statement, which lists skipped payments at leisure. The payment carried `start`, so the handset sought nothing.

## Fix
A payment whose order names a sale is sought among the skipped numbers. It is held if an order that the disk does not know has that payee and sale.

## Tests
`a_sale_that_a_lost_disk_has_paid_is_not_paid_again_unasked` failed before.

## Cost
Until its past is listed, a recovered handset or a guest asks three witnesses before each sale that it pays, and that order bears an id.
