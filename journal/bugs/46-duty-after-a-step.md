# 46. Setting a running node's clock forward broke the duty cycle
**State:** fixed.

## How it showed
A radio that sends whenever it may sent 49.8 s in one true hour, against a budget of 36 s, after its clock was set an hour forward.

## Cause
The timekeeper passed a lasting step forward straight to the running machine, whose duty record took it for an hour of silence.
It also followed any number of steps of up to 2 s, so a clock that was nudged again and again ran fast without limit.

## Fix
No machine lives through a step. The driver restarts it from its disk, in either direction, and a restarted node assumes the worst past.
Small steps forward draw on a token bucket of 2 s, which refills in an hour. That is at most 4 s in an hour, and the duty record allows for 6.
What the bucket does not cover adds up to a large offset, and so to a restart.

## Tests
`crates/daemon/tests/driver.rs`: `no_hour_holds_more_than_the_duty_budget_however_the_clock_is_set_forward` is the first case, with a clock that is nudged every second beside it.
`a_node_restarts_to_follow_a_lasting_step_either_way` replaces `a_node_follows_a_lasting_step_forward_and_restarts_to_follow_one_back`, which demanded the old behaviour.

## Cost
Setting the clock forward, or waking from suspend, now costs what a power cut does: the parcels in memory, the burst of airtime, and a witness's catching up. Not measured.

## Review
A second reader found the replacing test stricter: it demands the restart, the new time and the saved promise in both directions, where the old one asked only that the time had gone back.
Another followed every frame from the decision to the radio. Each is paid for, after all that rides on it has been added. But one that left late was forgotten too soon: see [94](94-a-late-frame-and-the-duty-budget.md).
