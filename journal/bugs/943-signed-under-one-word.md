# 943. Offers, notices, closures, audits and lapses went by the relays alone

**State:** fixed.

## How it showed

By reading, after bug 901. Under a date that was ahead, a new offer took the slot of one that only seemed to have expired. A notice or a closure bore the false date for good, and a restarted till cancelled its open sales. An audit under a date that was behind dragged all later periods back to it.

## Cause

Each took the relays' date, which is one word.

## Fix

`Readings` holds what the node's clock and the relays say, and only `borne_out` makes a `Date` of them. Posting, announcing and closing refuse without one. An audit waits for one if it would be dated before the last. A sale lapses, and a taking is archived, by the age that both readings give.

Making every audit wait was rejected. A desk with a flat clock would collect no certificates, and the wards would drop them. The end of a till's day needed no change: a day is taken up again when the date is corrected.

## Tests

`a_false_date_posts_nothing…`, `no_notice_is_signed_under_a_date_that_only_the_relays_give` and `relays_whose_date_has_gone_back_open_no_closed_books`. `a_sale_lapses_across_a_start_only_if…` replaces a test which demanded that the relays' date alone lapse a sale.

## Cost

A handset whose clock is over an hour out posts and announces nothing until it is set. At a till whose clock stood still, a sale lapses only once the till has run for twelve hours.

## What is left

An audit under a date that is ahead closes the books too far until the next audit puts it right.

## Review

A model, attacking the fix, found that an audit which waits for the date gets 200, never ends, and calls sound relays silent. This is open.
