# 721. A replaced till's backup from 0.4.0 counted earlier dates' takings today
**State:** fixed. **Found by** a model, testing upgrades and restores on real processes.

## How it showed
Today was 0.50, with 30.00 of earlier payments. With the backup it was 30.50.

## Cause
A restore keeps each late taking booked as its backup had it. It judged that by the date from which the till had every day, which 0.4.0 never saved.

## Fix
It also reads whether the backup's handset had replaced or met another, as a running till does.

## Test
`an_earlier_releases_backup_of_a_replaced_till…` failed before.

## Cost
None.
