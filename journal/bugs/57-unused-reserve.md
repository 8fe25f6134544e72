# 57. A jammed relay left a fifth of its hour unused
**State:** fixed.

## How it showed
On the evening of `market-day-storm`, relays with thousands of pieces waiting sent for 72 to 80% of their budget.

## Cause
A relay kept 7.9 s for payments whenever it heard any, even others'. Under the duty rule, what is always kept back is lost from every hour
(`mesh/src/airtime/shares.rs`).

## Fix
Outside a market, a relay with a long backlog keeps 2.4 s, and up to 5.8 s only as far as it is itself sending for payments.

## Tests
`a_backlogged_relay_keeps_no_reserve_for_payments_that_it_only_hears` in `crates/mesh/tests/mesh/backlogs.rs`. The relay used 78% of its hour before,
and now uses over 88%. [58](58-jams.md) has the storm played again.

## Cost
A burst of payments at a backlogged relay finds less in hand. That was not measured alone.

## Review
A second reader read this account, but did not attack the fix or run its test.
