# 180. A checked balance lacked a payment when 16-bit digests happened to agree
**State:** fixed.

## How it showed
A model that read the code found it (L2), and one that tested the core showed it on real processes (CO4): 15.00 was checked, for 20.00.

## Cause
A till asks whether the ward's total is its own less some run of its takings. With n takings of one price, each comparison tried n digests of 16 bits, and each new payment compared again. A seat's short list and a ward's ceiling rested on the same digest. So did freshness on a challenge of 16 bits, of which a seat keeps 32 and tries every paper against them.

## Fix
The digest has 64 bits, and a challenge 32 for each seat. The low 16 bits are the old digest, and postcard writes a number alike in any width, so signed papers of 0.4.0 keep their bytes. A checkpoint's high bits follow its three lists.

The wide digest of payments that an old checkpoint counts cannot be worked out again, since a ward's history may have gaps. So the ward goes on from zero there, and its digest for a payee is off by a constant. A till learns that with no digest at all: a fresh total counts every payment that the till held when it was drawn, so one of the same sum stands for the same payments.

Weighed and not built:
- Trying only the run that ends at the latest taking. It still errs once in 65,536 comparisons, and a backfill puts takings out of order.
- Going by sums and times alone. It is exact, but a till that is paid while it asks is never checked, and notices and ceilings need the digest anyway.
- Having every upgraded till fetch its base. That is 1 KB for each member and ward.

## Tests
In `stories/checked_balances/short_digests.rs`. `a_restored_stall_that_goes_on_selling…` showed 439 for 449 before. Two more start from the disks of 0.4. `a_sum_that_a_witness_can_read…` writes a total by hand, and now writes 64 bits.

## Cost
Six bytes more for each total that is not zero, and 14 for a challenge. A check now writes only the wards in which two views differ, so that five of them still fit a parcel. A member who has been paid from over 120 wards would now overflow one.

`market-hour-warm`, one run of each in each valley, with bugs 180 to 184 mended. Every promise was kept in all six.

| valley | relays' airtime, 0.4.0 and after | payments p50 | payments p99 |
|---|---|---|---|
| 1 | 3,962 s, 4,036 s | 56 s, 57 s | 198 s, 180 s |
| 2 | 4,358 s, 4,490 s | 63 s, 63 s | 187 s, 169 s |
| 3 | 4,523 s, 4,549 s | 60 s, 64 s | 202 s, 267 s |

## Other short digests
- A batch's 24-bit name can be ground (K31), but a wiped witness no longer rests on it: its peers state their locks in full (`witness/doubts.rs`), and `forgotten_votes.rs` plays two batches of one name.
- Records in a comparison of logs have 24-bit names, salted afresh each time.
- Tags of 32 bits are keyed, so each try takes a frame on the air.
