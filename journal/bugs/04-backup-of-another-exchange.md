# 04. A backup of another exchange was accepted, and paid and wrote to the wrong members
**State:** partly fixed. It is fixed for every backup that is made from now on, and for an older one that holds a certificate.

## How it showed
An exchange was founded again with the same words and its members in another order. A backup from the first was restored, and its pending payment and text went to whoever now had the payee's number.

## Cause
A backup was sealed with the household's seeds alone, and did not name its exchange.

## Fix
The exchange's id is in the file, and in the key that seals each part. An older backup must still open, so it is refused only if it has certificates, of takings or of an account's last order, and none is of this exchange.

## Tests
`crates/daemon/tests/secrets.rs`: `a_backup_does_not_open_in_another_exchange_with_the_same_words`. `upgrade.rs`: the three that begin `a_backup_of_one_part`, on files that c985e28 wrote. The first case was run again, and passes.

## Cost
A new layout of the file, which older versions do not read.

## What is left
An older backup with no certificate opens in any exchange that has the same words. It is from a handset that had neither paid nor been paid, and its texts hold nothing that could tell.
After a second founding, a steward should tell members to delete their old backups. `a_backup_of_one_part_with_no_certificate_is_refused_in_another_exchange` is expected to fail.
