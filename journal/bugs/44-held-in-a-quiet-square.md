# 44. On one channel, a payer who never left the square was held for five hours as if gone home
**State:** fixed.
## How it showed
`harrow swarm --growth`, seeds 20812 and 21579: a payment was still pending at the end.
## Cause
A handset took itself to be at home whenever it heard no crowd, and on a narrow band twenty quiet seconds are enough for that.
## Fix
The hold ends if the handset still places itself in a market square ten minutes after it last heard the line, and the relays there are not pressed (`wallet/admission.rs`).
## Tests
`one_who_stays_in_a_square_that_has_gone_quiet_is_not_held_as_if_at_home` in `stories/narrow_band.rs`. Both seeds pass, but other changes had already moved their dice.
## Cost
None was seen. On `market-day-one-channel --seed 901`, one run each, 4 payments were pending at 36 hours with this and bug 33's summaries, and 268 with neither. Both runs left over 2,000 texts undelivered.
