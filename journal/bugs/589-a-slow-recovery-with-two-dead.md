# 589. With two relays dead, a recovered till stays unchecked for hours
**State:** open. Found by a model, testing the witnesses on real processes.

## How it showed
A blank handset with 140 takings to fetch was unchecked for 4.5 to over 6 hours, in an idle exchange. With no relay dead it took one. Its sum was right.

## Cause
By reading, and not confirmed: later tries go to any seat, dead or not, and every second one leaves out two seats, which cannot succeed with two others dead. A new run of fetching keeps the last one's backoff.

## Fix
None was tried. It changes when every query is sent, and there was no time to measure that.

## Tests
`a_recovered_till_has_its_takings_within_two_hours…` is expected to fail.
