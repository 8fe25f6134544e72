# A paid sale that stayed at "may be paid"

Two causes were known, and they are not related.

## The payer's date was behind

A leased number can be foreseen. A cheat can pay it early, and show the certificate again to a till that has been put back. So a till that might have forgotten a taking went by its stamp, with 8 s to spare.
An honest payer whose date was minutes behind looked just like that cheat, and nothing that came later could part them.

Most such tills did not need the stamp. One that held all its takings as it opened the sale knows that whatever comes later is new, even after a restart. The sale now saves that. What is left is a till with no disk mark that has not been checked since its start.

| option for that till | verdict |
|---|---|
| Allow more seconds | It lets in every old payment of that age |
| Wait for the check | The check says what was paid by then, and not when |
| Ask the payer's witnesses how long ago they voted | Not built. They keep no such time across a restart |
| Draw 48-bit numbers until the check | Built, in "Let no date decide whether a sale by a code is paid". It needs no date at all. But no check ends during a market |
| **Draw them for an hour after the start, and then go by a stamp since the start** | Chosen. The margin is then the time that the till has run, in which it can have forgotten nothing |

`real-day` in valley 5 until 11:00, with `--no-marks` and stand-in signatures. One run each, so the p99 is mostly luck.

| | sales that drew a number beside a lease, of 15,400 | p50 / p90 / p99 of those paid, s | relay ms a payment |
|---|--:|---|--:|
| Before | 0 | 58 / 105 / 334 | 253 |
| Until the check | 5,603 | 82 / 197 / 576 | 279 |
| For an hour | 531 | 58 / 102 / 166 | 247 |

With marks, which is the default, even the stricter rule made no sale draw.

**What is left.** Such a till still cannot tell if its payer's date is over an hour behind and before its start. Nor can it for a request by radio, however small the lag: that number comes from the request, so that a repeat has it, and so cannot be drawn.
To mix the handset's `start` into it was rejected, since a repeat may come without one, and would then be called unpaid.

**Those two are limits.** `an_unchecked_till_cannot_tell_a_late_date_from_a_forgotten_payment` plays two histories for each. In one Ann pays the sale by a date that is behind.
In the other she paid that number before the till was put back, and its lost life may have given goods for it. The till's image, the sale, the certificate and the records of all seven witnesses are equal in both, so no question that they can answer today parts them.
*Paid* would be wrong in the second and *unpaid* in the first. The money is in the balance either way. A number that cannot be foreseen would help, at the price in the table. So would a date that each witness saved with its vote, which is not built.

## The till was put back by a week

The witnesses had closed their books, so the payment came back in a sum, which names no sale. But their history still had the order, and they could already reissue from it. They only did not know which to name.

To name all that bear a sale would have a busy stall fetch thousands. So the till lists its own open sales, up to 32. It does so only once one seat's list has left a difference, so an ordinary backfill's question gains only an empty list.
Two seats are then asked, and both may lie. The sale then stays at *may be paid*, as it does once its payer has made 1,000 more orders.
