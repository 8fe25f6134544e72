# 793. A wiped relay behind a faint link can take hours to come back
**State:** open, and rarer. **Found by** `and_does_so_over_a_faint_link_whenever_it_starts`, once the crates were numbered 0.5.0.

## How it showed
Relays' reports carry the version, so the new number changed the simulation's luck. Of 360 starts, 19 lacked the amendment an hour after the wipe.
All came back. Counted from the wipe, the median was 32 minutes, 18 took 61 to 119 minutes, and the start at second 385 took 200.

## Cause
Only the slowest was traced. The link needs SF10, but the added relay sent the answer's long piece (182 bytes) mostly at SF9, and it was lost each time.
The wiped relay had little airtime, and spent much of it on acks. Its later requests went at SF8 and were lost too. It then sent none for 111 minutes. Why it paused so long was not established.

## Fix
One cause is mended. A missed ack was forgotten before the next try, so the rate never fell: each rate now has [a record](../text-roofline.md#behind-a-backlog).
In a trial of that, 2 of 240 starts were late, against 6 before, which is too few to be sure of.

Another is open. The wiped relay's own questions leave it 200 ms of airtime, where an ack at SF10 takes 290, so its peer sends each piece ten times and runs dry.
With 330 ms kept, 4 of 720 starts were late. But a desk was then not ready half an hour after a cold start on one channel, so that was taken back.
A reserve that follows the slowest ack that a relay has lately owed was not tried.

## Test
In `crates/sim/tests/steward/reach.rs`, `and_does_so_over_a_faint_link_whenever_it_starts` is expected to fail. `and_does_so_over_a_faint_link_after_most_starts` holds the other 341 starts to the hour.
Which starts are late is luck, so `LATE_STARTS` can change with any frame's bytes, the version included.
