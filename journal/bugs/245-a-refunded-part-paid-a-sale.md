# 245. A part that had been refunded counted towards a sale (TI4, TI5, TI6)
**State:** fixed. **Found by** a model, testing the till.

## How it showed
4.00 paid and refunded, then 6.00, showed "Paid 10.00". The code asked for 10.00 after 4.00 had come. The list hid an excess, and a split sale named one payer.

## Cause
The pairing and the pages each added up what had come, and not what was held.

## Fix
`Tender::makes_up` in the ledger takes off the refunds that were asked for before the last part came. The API gives `owed` and `over`, and the pages show those.

## Tests
`sell` in the seeded test of `till_day/books.rs`, and `a sale asks for what is left of it…` in the browser.

## Cost
None.

## Rejected
Taking off every refund, whenever made. Goods that are brought back would put a sale among the unpaid again, with a code that asks for the money.
