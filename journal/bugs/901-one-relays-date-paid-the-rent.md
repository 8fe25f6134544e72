# 901. One relay's wrong clock paid April's rent in January

**State:** fixed.

## How it showed

A model, testing clocks, started a farm's only relay 75 days ahead while its peers were off. The farm paid April, held February and March, and was next due in May.

## Cause

The relays' date alone made an instalment due, and the result was saved.

## Fix

`fall_due` takes a `Today`, which only two equal readings give: the relays', and the handset's own clock or the member's. While they differ nothing is saved, and the order shows the relays' date and asks. A new order's first month is asked for in the same case.

Counting two relays as two words was rejected. Relays take their date from each other, so after a power cut all can repeat one wrong clock.

## Tests

`readings_that_differ_give_no_date`, with a planted bug, and the page's test in `monthly.test.js`.

## Cost

A handset whose clock stays wrong pays late by as much as it is slow, or asks.
