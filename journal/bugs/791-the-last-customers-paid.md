# 791. The keypad showed the next customer the last one's *Paid*
**State:** fixed. **Found by** a model, testing the till in a browser.

## How it showed
One phone opens a sale, and its answer is lost. A second phone shows that sale, and it is paid. The first keys in the same price for the next customer, and got a green *Paid* at once.

## Cause
The keypad kept a sale's id until the sum differed, so that a retry would open no second sale.

## Fix
Keying anything begins a new sale. A retry that finds its sale paid, in part too, or cancelled says so, since only the stallholder knows who is at the stall. The next tap opens a new one.

## Test
Both of "a sale whose answer was lost is not the next customer's…" failed first.

## Cost
Retyping the price after a lost answer leaves the first sale among the unpaid.
