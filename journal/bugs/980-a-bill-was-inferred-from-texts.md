# 980. A bill came back, vanished or asked for too little

**State:** fixed.

**Found by** models, testing the API, the pages and the pocket handset.

| how it showed | cause |
|---|---|
| A bill that was paid in parts was owed again after their refund | The customer subtracted the refund of every part but the last, whenever it came |
| Deleting a withdrawal's text revived the bill, and deleting the bill's ended it | The texts were the only record |
| After another member's part was refunded, the customer was asked for too little | The largest sum ever told prevailed |
| A customer who paid the last part was told that others had paid it all | `shares_of` counted refunded parts once the sale was paid |
| A backup from before a withdrawal, at either end, showed the bill as owed | The other end never said it again |
| `since_tick` did not list a sale's parts again after a refund, or to a phone that may only sell | Only a new part brought them |

**Fix.** [A bill is a record](../a-bill-is-a-record.md). A refund now lists its sale's parts again, and a phone that may only sell gets those of the open day.

**Tests.** `tests/browser/bills.test.js`, all of which failed before. `deleting_old_texts_spares_a_bill…` in the pocket handset's, and those in `api/requests.rs`.
`a_part_counts_for_nothing_only_if…` in the daemon's `till.rs` replaces a test of `shares_of`.

**Left.** A customer who recovers with no backup loses their bills, and the seller is not told. One whose 0.6.0 handset had already deleted a withdrawal's text still has that bill, and can take it off.
The pocket handset shows a bill only by its text, and says so before it deletes an unpaid one. A till still forgets a bill after 10,000 later sales.
