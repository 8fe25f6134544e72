# 241. A paid sale stayed at "Cannot tell" for want of its link (K10, bug 155)
**State:** fixed, also after a restart: [the certificate alone pays a sale](../leases.md). The proof below assumed numbers that two sales can share. **Found by** a model, reading the code and the journal.

## How it showed
The payer's handset died before its link came, or the till was restored and the payment came back by backfill. So did a sale paid with a first release's mark that looked like a tag.

## Cause
Only a link tied a payment to a sale, even where the order named it. And the till dropped the sale from the link of any order that seemed to bear a tag.

## Fix
A sale that was opened at a checked till with no known rival is paid by a tagged order of its price, with no link. Only a true tag outranks a link, and an old mark no longer does.

## Tests
`a_sale_whose_link_was_lost…` and `a_sale_that_was_paid_after_the_backup…` now demand *paid*. `and_is_shown_as_paid_though_that_mark…` was expected to fail, and passes. The swarm's excuse is narrower.
[391](391-ten-links-for-each-payment.md) has since mended most of what remained.

## Cost
An order from before claims can pay two sales that were both opened before the upgrade, at two tills.

## Not done
The tag alone at every till. A blank till that backfills 2,000 takings would find an old tag on 6% of its new sales. There, with the link lost too, *cannot tell* is the true answer.

## Why no rule mends the rest
Take two histories. In one, Ann pays the new sale while the till is off. In the other, the till's disk is an old one, and she pays a forgotten sale with the same number and price at the same moment. Her handset is lost in both.
The disk, the certificate and its stamp are the same. A later check shows only that the till holds every taking, and witnesses know nothing of sales. So *paid* would be a guess, and the till says that it cannot tell.
`and_though_the_till_has_restarted…` is expected to fail.
