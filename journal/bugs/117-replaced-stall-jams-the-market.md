# 117. A replaced handset at the busiest stall jammed every market day
**State:** fixed. The fix gives up one guard of [bug 30](30-till-with-a-wrong-clock.md)'s in the crowd of a large market.

## How it showed
In a review. A scenario's payments name no till's number, so no market day had played it. The simulator was changed so that every payment to the cheese stall, 8% of the day's, answered a challenge.

| `market-day --seed 901`, one run each | payments p50, p90, p99 | slowest | texts p50 | relays' airtime |
|---|---|---|---|---|
| no challenges | 61 s, 103 s, 314 s | 18,147 s | 23 s | 33,961 s |
| challenges at that stall | 71 s, 329 s, 24,322 s | 48,432 s | 42 s | 39,929 s |

Everything arrived in both, and every promise was kept.

## Cause
A till that had lost takings, or had replaced another, made every sale a challenge for as long as its disk lasted. Each such order is marked, and one marked order sends its whole batch round twice.

## Fix
In a crowd, in a valley with a large market, such a till goes by stamps (`Memory::Lacking` in `wallet/sales.rs`). A statement with no gap between its bounds gives the latest stamp of all the certificates
that it counts, so one with a later stamp is none of those that the till has forgotten. That compares no clocks. The stamp must also be since the start, as at any unchecked till.

It still asks for challenges everywhere else, until its first statements have come, if they have a gap, if a cheat's stamp among them is still ahead of the date,
and for three days after it has met the other handset's order, unless it restarts.

## Tests
In `crates/ledger/tests/stories/sale_links.rs`: `a_replaced_stall_at_a_large_market_has_no_order_marked`, which failed before, and `and_takes_no_payment_that_the_lost_handset_took…`.
The day was not played again. With no challenge asked for, it is the first row.

## Cost
A saved sale has one more kind of opening, and old ones read as before. A restore writes one row for each statement in the backup, which goes when a new one comes. An honest payment whose stamp does not fit leaves its sale at "Cannot tell if it is paid", as at an unchecked till.

## What is left
In that crowd a cheat can pay a sale at the replacement with a payment that the lost handset took since the replacement's last statement. It takes a stallholder who is still serving from both. The money is theirs all the same.
The replacement hears the same whether or not the other is in use, so only a challenge in every sale can tell, and the table shows what that costs. Run one till for each account.
The replacement now calls such a sale [received, and not paid](../till-answers.md): `a_lost_till_and_its_replacement_at_one_market…`.

A busy stall that is in one of the cases above, where it still asks for challenges, slows that day's market as in the table. So set its replacement up the day before, and wait until its balance is checked.

## Review
A second reader found that a restart made a replacement forget that its statements had yet to count all that it lacks. It then went by stamps like any unchecked till, in three cases:
a ward's statement had not come, or had a gap, or had come with the backup. In the first and the last, an old payment that was stamped ahead paid a new sale.
After a restart, a till that may have a rival now asks for challenges until summaries agree, unless every ward's saved statement has come since any restore and has no room for more (`is_statement_whole` in `wallet/drawer.rs`).
The three `nor_if_it_was_rest…` stories failed before, and `a_restored_stall_that_has_had_new_statements…` is the control.
