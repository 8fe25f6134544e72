# 589. With two relays dead, a recovered till stays unchecked for hours
**State:** fixed. Found by a model, testing the witnesses on real processes.

## How it showed
A blank handset with 140 takings to fetch was unchecked for 4.5 to over 6 hours, in an idle exchange. With no relay dead it took one. Its sum was right.

## Cause
Later tries went to any seat, dead or not, and every second one leaves out two seats, which cannot succeed with two others dead. Each silence lengthened all later waits, however much had come since.

## Fix
A till that is fetching passes over the seats that have been silent, until no other is left. Each payment that it had asked for ends the backoff. Other queries are sent as they were.

## Tests
`a_recovered_till_has_its_takings_within_two_hours…` was expected to fail, and passes for six pairs of dead relays.

## Cost
A fetch that is getting payments repeats a lost question sooner.

## Payments to oneself
A model once saw a blank handset unchecked after two hours, whose member had made 50 payments to themselves. That was not reproduced. On real processes it was checked within 40 minutes before this fix and within 20 after, in one run each.
`a_blank_handset_is_checked_though_its_member_has_often_paid_themselves` keeps the case.
