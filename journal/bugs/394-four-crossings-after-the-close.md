# 394. After the close, a late payment crossed the jam four times (HA3)
**State:** this cause is fixed. Late payments can still take hours. **Found by** a model, tracing the slowest payments of `real-day` in valley 7.

## How it showed
A payment was keyed in at 09:18 and certified by 17:11, in a batch that neighbours shared. Its payer asked for the receipt, heard at 20:47 that the stall lacked the certificate, and only then showed it.

## Cause
A shared batch is shown to one payee, who calls it out at the market. Its other payers relied on that when there was no market any more.

## Fix
A handset remembers when relays last said that a market was on. Once they stop, it shows its own payee any unreceipted certificate that was made after it left, and after or within an hour before that.

## Test
`after_the_close_each_payer_of_a_shared_batch_shows_its_own_payee` fails without it. Its gain on a whole day was not measured alone.

## Cost
A certificate from the market's last hour may be shown to a payee who had heard it.
