# Measuring every link, and flooding the corrections

**Problem.** On `real-day` the survey is 3 dB out, and some of its links are made up. That made a ward's answer a third dearer. Relays corrected only links
that the survey lists, told only their neighbours, and never corrected a market's links or an echo's, which carry the payments.

| option | result |
|---|---|
| One frame at SF10 with a code for each of 24 hearers, not passed on | What there was. The taker of an echo is 4 km off, and its sender never hears it |
| **Spots sound their uplinks, silence counts as evidence, and signed lists are flooded for 8 km** | Built |

## What it gains alone

One run each, with stand-in signatures. *Before* is a90daf8a, and in valleys 6 and 7 it has the bound on a ward's size too. A payment is *overdue* after 15 minutes.

| | before | after |
|---|---|---|
| `market-day`, whose survey is true: payments p50 / p99, relays' airtime | 53 / 195 s, 30,111 s | 53 / 197 s, 29,991 s |
| `ordinary-day`: the same | 6 / 30 s, 23,490 s | 6 / 36 s, 23,613 s |
| `ordinary-day`: handsets' airtime | 77,256 s | 90,579 s |
| `real-day`: overdue at 09:00 | 9 | 7 |
| `real-day`, valley 6: overdue at 09:00 | 218 | 7 |
| `real-day`, valley 7: when 200 were overdue | 09:19 | 08:49 |

So it carries valley 6's steady trade, and costs each handset 4 s a day. It does not carry a rush: all three real days had 200 payments overdue soon after theirs, or before.
Valley 7 jams in the market's first minutes, on lone batches and on claims.

## What failed

- **A relay's own list was to be sent once whatever the atlas said, and the flag for that was never cleared.** Every relay then sent its list once a minute, routing took 84% of
  relays' airtime, and the market jammed by 08:24. `a_correction_that_has_been_flooded_is_not_sent_again_for_hours` now bounds those frames.
