# 42. After a deep fade, or with a hopeful survey, a relay or a handset had no route for days
**State:** fixed.

## How it showed
Three hours after a fade of 14 dB had cleared, texts still did not cross. A handset whose link was 8 dB weaker than surveyed never sent again.

## Cause
A fade went both into the weather and into each link's estimate. The weather was measured only on links that were estimated to be strong, so by then on none. The two together put every link out of use, and an unused link is never measured.

## Fix
The weather is measured on links that were surveyed as strong, against their estimates, so a fade that lasts passes from the one into the other. Both fade unless frames bear them out, and a frame that is 9 dB out halves an estimate's weight.
Their sum never puts a link out of use at SF10. A handset that has lost its relay listens at the spreading factor that the measured link needs, and keeps its estimates when it does.

## Tests
`crates/mesh/tests/mesh/links.rs`: `texts_cross_three_hours_after_a_deep_fade_has_cleared`, `a_survey_that_is_far_too_hopeful_costs_only_time` and `texts_cross_a_weak_link_to_a_handset_that_was_surveyed_as_strong`, which are the first cases.

## Cost
A link that carries nothing for a day or two is taken to be as surveyed again, and must be measured afresh. See 40 for the market days.

## Review
A second reader read the change and ran its stories, and found no estimate that is kept for ever. No new attack was run.
