# 04. A backup of another exchange was accepted, and paid and wrote to the wrong members
**State:** partly fixed. It is fixed for every backup that is made from now on, for every exchange that is founded from now on, and for an older backup that holds a certificate.

## How it showed
An exchange was founded again with the same words and its members in another order. A backup from the first was restored, and its pending payment and text went to whoever now had the payee's number.

## Cause
A backup was sealed with the household's seeds alone, and did not name its exchange.

## Fix
The exchange's id is in the file, and in the key that seals each part. An older backup must still open, so it is refused only if it has certificates, of takings or of an account's last order, and none is of this exchange.
An exchange that `harrow found` makes now derives its id in a new way, which shows that no older version has run it. It refuses every older backup.

## Tests
`crates/daemon/tests/secrets.rs`: `a_backup_does_not_open_in_another_exchange_with_the_same_words`. `upgrade.rs`: the three that begin `a_backup_of_one_part`, and `no_backup_of_one_part_opens_in_an_exchange_that_this_version_founded`, on files that c985e28 wrote. The first case was run again, and passes.

## Cost
A new layout of the file, which older versions do not read.

## What is left
An older backup with no certificate opens in another exchange with the same words, if an older version founded that one too. It is from a handset that had neither paid nor been paid, and its texts hold nothing that could tell.
Refusing all such backups would lose the texts of everyone who has not traded yet. A steward who founded twice before upgrading should tell members to delete their old backups. `a_backup_of_one_part_with_no_certificate_is_refused_in_another_exchange` is expected to fail.

## Review
A second reader found nothing in such a backup that names its exchange, and so made the exchange tell instead: the new id above is from that review.
