# 396. A till that came back from a flat battery spent its airtime on acks (HA4)
**State:** fixed in a market whose channel has room. **Found by** a model, with `flat_till_holds_up_customers.py`.

## How it showed
A busy till was off for 15 minutes. Those who paid in the half hour after its return waited 1,802 s at the median to see *Paid*, against 26 s.

## Cause
A restarted handset earns about 7 s of airtime in 20 minutes. Some eighty payers had gone over to the relays, and acking their retries took 4.8 s of that. Saying which certificates it lacked took 1.4 s, and no bulletin left.
So new customers got no receipt either, and went over to the relays too.

## Fix
A payer who has heard the stall within ten minutes calls the certificate out, up to five times, in place of anything that must be acked. After that it uses the relays, so a forger can only delay it.

## Tests
`a_stall_that_is_heard_but_is_behind…` failed first. The script's medians, in seconds, with stand-in signatures:

| | seed 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Calls in place of retries | 62 | 163 | 76 | 99 |
| **Chosen:** and in answer to `Missed` | 41 | 81 | 83 | 87 |
| Calls in place of retries, and a dry till says `Missed` once in 80 s | 71 | 92 | 128 | 121 |
| Calls in place of retries, and a dry till repeats no receipt | 154 | 119 | 99 | 98 |

## What failed
The first guess was that stale bulletins queued in the mesh. Holding them while the till is dry made it worse, since acks then took everything: the whole run's p90 went from 1,988 to 3,403 s.
Staying off the relays without calling out gave 1,741 s.

## What is left
A crowded market or a narrow band has no room for such calls, and goes on as before. A flat till there was not measured.
