# 308. A plan was passed though requests never came, or were never played
**State:** fixed. Found by a model, playing long days, and another testing the founding.
## How it showed
A run in which 2,316 texts never arrived said “This plan can work.” So did `harrow sim --stop 3600`, before any trade, on a plan that jams.
## Cause
The verdict looked only at percentiles. Stopping a scenario dropped its later requests without a trace, and no waits meet every aim.
## Fix
Any payment or text that is owed and never arrives makes the plan at best tight, and is counted among the reasons. A scenario counts the requests that a stop drops, and such a run has no verdict. A run that is given up as jammed is still judged.
## Tests
`a_run_is_not_passed_while_a_request_has_never_arrived` and `a_run_that_stops_before_its_last_request_has_no_verdict` in `crates/scenario/tests/promises.rs`.
## Cost
A plan's check plays on to the end if anything is still on its way ten minutes after the last event.
