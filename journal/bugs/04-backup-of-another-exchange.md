# 04. A backup of another exchange was accepted, and paid and wrote to the wrong members
**State:** fixed. A backup that names no exchange now goes [on a shelf](../shelves.md), so nothing in it is sent. What follows is from before that.

## How it showed
An exchange was founded again with the same words and its members in another order. A backup from the first was restored, and its pending payment and text went to whoever now had the payee's number.

## Cause
A backup was sealed with the household's seeds alone, and did not name its exchange.

## Fix
The exchange's id is in the file, and in the key that seals each part. An older backup must still open, so it is refused only on evidence: it has certificates, of takings or of an account's last order, and none is of this exchange;
its first amendment was signed for another; or its texts are those of a number that is not in this household.
An exchange that `harrow found` makes now derives its id in a new way, which shows that no older version has run it. It refuses every older backup.

## Tests
`crates/daemon/tests/secrets.rs`: `a_backup_does_not_open_in_another_exchange_with_the_same_words`. `upgrade.rs`: those that begin `a_backup_of_one_part`, `an_amendment_tells_the_rows_of_another_exchange…`, and `no_backup_of_one_part_opens_in_an_exchange_that_this_version_founded`, on files that c985e28 wrote. The first case was run again, and passes.

## Cost
A new layout of the file, which older versions do not read.

## What is left
An older backup with no certificate opens in another exchange with the same words, if an older version founded that one too. It is from a handset that had neither paid nor been paid nor heard of an amendment, and whose members have the same numbers in both.

Nothing can tell. Take a backup whose one text, to member 1, never left the handset. It has the same bytes whether it was made in this exchange or in the earlier one, and no other node has a trace of it in either case.
In the first the text must be delivered, and in the second it must not.

Showing what such a backup has pending, and not sending it, would stop the wrong delivery. It was not done: the names shown would still be wrong, and every member who has not traded yet and restores
in the right exchange would have texts left undelivered, which is far the commoner case. A steward who founded twice before upgrading should tell members to delete their old backups. `a_backup_of_one_part_with_no_certificate_is_refused_in_another_exchange` is expected to fail.

## Review
A second reader found nothing in such a backup that names its exchange, and so made the exchange tell instead: the new id above is from that review.
A later reading of the checks on amendments and on members' numbers found no backup of the right exchange that they refuse, given today's charter.
A third reader went through the rows that such a backup can have. They hold members' numbers, bodies, random lives and readings of the handset's clock, none of which is tied to an exchange, so the argument stands.
A fourth reading agrees that the handset cannot tell. Payments in such a backup are now held until their member confirms them, so no money moves. To refuse the file would keep a sound backup from opening, and the expected failure asks for just that.
