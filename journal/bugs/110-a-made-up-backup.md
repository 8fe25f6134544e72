# 110. A member could pay and write for a housemate, by a backup that they had made up
**State:** fixed.

## How it showed
In a review. A member sealed a file with her own seed, with a housemate's payments and texts in it, and gave it to `POST /v1/backup` under her own PIN. The handset took them for the housemate's. It holds every key of the household,
so it would sign and send whatever was pending among them, though a PIN is to keep a housemate out. The payments were taken only if the handset had made none and had no sales.

## Cause
Two fixes met. A backup opens with the seeds of whoever sealed it ([bug 15](15-backups-that-no-longer-open.md)), and a handset in use takes one ([bug 16](16-an-old-backup-replaces-a-newer-disk.md)). Nothing tied a row to a seed.

## Fix
A member's part of the file gives only that member's texts. The rest speaks only for those who sealed it, those who have left the exchange, and whoever is restoring it by their own PIN or words.
Anyone else's texts are left out. So are the wallet and the till as a whole, if they hold such a member's account, payments, takings or sales. The answer names the member.

## Tests
`a_housemate_cannot_pay_or_write_for_another_by_a_backup…` in `crates/daemon/tests/upgrade.rs` is the first case. `a_members_part_of_a_backup_holds_nobody_elses_texts` is in `secrets.rs`.

## Cost
A backup that was made while a housemate had left must be restored by that housemate, if they have come back since. Rows in the name of one who has left are still taken on trust.
