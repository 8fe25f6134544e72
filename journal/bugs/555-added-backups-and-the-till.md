# 555. Six wrong answers of a till that has been restored
**State:** open; no fix has been tried, and none has a test yet. **Found by** a model, attacking the till's fixes on real processes.

| steps | result | cause, by reading | came with |
|---|---|---|---|
| An older backup is restored, and a newer added before backfill. A sale waits in one and is paid in the other | It stays at *Not paid yet* | The second goes through `add_days`, which does not make the sale paid | 377 |
| The same with no relay in reach, and backups two days apart | The newer's takings get the older's date | `adopt_days` keeps the disk's open day, and `tend_day` files them in it | 377 |
| A backup is added to a till whose clock is behind | `since_tick` gives its payments at every call | `add_days` does not raise `TICKS` | 377 |
| A paid sale is repeated on a blank handset at once | `may_be_paid` is false until backfill | `may_have_paid_first_try` reads only takings that are held | older |
| Another date is asked of a guest, or of a blank handset with no relay | 0.00, with no warning | `Period::new` needs `whole_from` | older |
| A cancelled sale is repeated on a blank handset | It waits, though its customer was told not to pay | Only the lost disk knew | 494 |

A lead, by reading: `Book::merge` may count twice the lines that the newer backup has reduced to sums.
