# 960. Four faults in the last repairs of bills, restores and holds

**State:** fixed. Bugs 980 to 982 have the three of bills, with their tests, and 963 that of the hold.

## How it showed

A model, attacking those repairs on real processes, found each. The causes are by reading.

## Cause

| what it takes | what happens | cause | in 0.6.0 |
|---|---|---|---|
| Recover from a backup, withdraw a bill, lose a page of standing orders, and restore the same backup | The bill is owed again | `forget_backups` clears `RESTORED_FROM`, and `is_in_use` ignores sales from before the repair, so the old wallet replaces the newer one | No |
| A freeze is lost with the desk behind another change to that member, and is keyed in again. The desk restarts, and the steward thaws | The thaw is in force, and the hold stands | `Holds::reported` is not saved. Fixed with [963](963-a-lost-curb-was-forgotten.md) | No |
| Back up, take a bill in two parts, refund one, and restore | The paid bill is owed again | The order of parts and refunds is on the lost disk, and `sales_in_doubt` cannot see it | With a live backup |
| Another member pays half of a bill, is refunded, and pays it again. The customer pays the rest | They are told that someone else paid all | `shares_of` counts refunded parts once the sale is paid | Yes |

The first is mended in [982](982-a-backup-brought-back-a-withdrawn-bill.md), the third in [981](981-a-restored-till-reopened-a-paid-bill.md), and the fourth in [980](980-a-bill-was-inferred-from-texts.md).
