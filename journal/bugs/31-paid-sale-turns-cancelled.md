# 31. A paid sale turned to "Cancelled, not paid" after 40 days
**State:** fixed.

## How it showed
A busy stall looked a sale up 41 days after it was paid.

## Cause
A sale is paid for as long as the till holds its taking and link. The till dropped those after 40 days, and kept the sale.

## Fix
It keeps the last 10,000 takings that name a sale however old they are, which is as many as it keeps sales. A sale that is older than all 10,000 and shows no payment is
forgotten, and is not called unpaid. A taking is old only if the radio's date agrees with the till's clock.

## Tests
`a_sale_that_was_paid_stays_so…` in `crates/ledger/tests/stories/old_takings.rs`, and `a_sale_so_old_that_its_taking_may_have_been_dropped…` in
`crates/daemon/tests/till.rs`. The first case was run again on real processes.

## Cost
A small stall's disk grows to about what the busiest one's 40 days already took. Not measured.

## Review
A second reader looked at whether the 10,000 only moves the bug. It does not: a taking is dropped only once 10,000 later ones name a sale, and its sale is then unknown (404), never *cancelled*.
The first case was run again. A sale whose taking had been dropped before the upgrade, or was lost with a disk, cannot be shown as paid again.
