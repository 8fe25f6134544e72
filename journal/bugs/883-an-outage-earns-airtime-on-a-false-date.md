# 883. A radio with a mark passes its duty cycle after a wrong clock
**State:** fixed. Found by the swarm, and narrowed twice before.

## How it showed
A radio that resumed was credited with the airtime of its outage, up to 14 s, if its clock and the date agreed on the length. A wrong clock that a recording or a lying relay bore out earned airtime for an outage that never was.

## Cause
Sending cannot be undone, and it rested on a date.

## Fix
An outage earns nothing. A radio resumes with what it had. The rules that judged the date for this are deleted, with their planted bug.

## Tests
`an_outage_earns_no_airtime_though_the_clock_and_the_date_agree_on_it` replaces two tests that pinned the credit.

## Cost
A radio that was dry when it stopped is dry when it comes back, however long it was off, and earns 6 ms a second. `a_stall_whose_battery_was_out…` and the tests of power cuts pass unchanged.
