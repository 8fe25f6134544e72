# 98. A handset that had chained its payments was never told how the first had been settled, and hung
**State:** fixed.
## How it showed
In a story that lets copies of one disk come and go by chance (seed 15). A handset sent four payments as one chain, and was lost. Its replacement finished them one by one.
The first came back, and offered its chain every few minutes for ever. Its payments stayed pending, and it could make no other.
## Cause
A ward answers a batch of settled orders with three certificates at most, the oldest first, and those with one stamp sort by their hashes. A payer can use only the one for its open number. If that sorted fourth, it was never sent.
## Fix
The certificates for the first order of each chain go first (`answer_settled` in `witness/tour.rs`).
## Tests
`a_lost_handset_learns_how_its_chain_of_payments_was_finished` in `stories/copied_disks.rs`. The first case is there too, as `a_request_ends_once_and_in_one_way…`.
## Cost
None: an answer has as many certificates as before.
## Review
A second reader played random stories of backups, running copies and chains against it ([bug 96](96-restarted-market-day.md)), and found nothing. Its test fails without the fix.
