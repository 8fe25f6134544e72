# 248. A recovered till did not show its earlier refund
**State:** fixed. **Found by** a model, testing the till.

## How it showed
The taking had `refunded` 0 and looked refundable, and the day was not net of the refund. A second refund was refused all the same.

## Cause
The till counted only its own requests, and not the account's past orders.

## Fix
`Purse::given_back` lists both.

## Tests
`a_refund_that_was_made_since_the_backup…` in `till_day/books.rs`, and `a refunded payment that a blank till recovers…` in the browser.

## Cost
None. The rest of a payment that another handset has partly refunded is still refused with 422, and is paid by name.
