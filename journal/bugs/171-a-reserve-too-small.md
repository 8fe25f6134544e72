# 171. A relay with a backlog of texts starved a payment on a slow link
**State:** fixed. It was in no release.

## How it showed
A second reader of a fix for [bug 58](58-jams.md#the-two-slowest-days-again) found it, with the mesh alone on the simulated medium. A relay in a large valley had hours of texts waiting, and its next hop was at SF9 or slower.
A handset sent it eight payment pieces of 160 bytes, half an hour apart. Six had not arrived after 400 s, and the others took 60 and 272 s. Before that fix, seven took 5 s or less, and one 293 s.

## Cause
That fix lowered a backlogged relay's reserve from 2.4 s to 0.9 s. A handset's payment must leave 0.8 s for acks and for the ward's answers, so its frame had 0.4 s at most.
A piece that cannot be afforded lets less urgent ones pass, and the texts took all airtime above the reserve, so there was never enough. The fix's test had only the relay's own payment, at SF7.

## Fix
The reserve is 2.4 s again. The longer scale of scarcity, from the same commit, stays.

## Tests
`a_backlogged_relay_keeps_enough_for_a_handsets_payment_on_a_slow_link`, in `crates/mesh/tests/mesh/backlogs.rs`. With the smaller reserve, one payment of eight arrives within 20 s.
It replaces `in_a_large_valley_it_keeps_only_enough…`, which demanded the smaller reserve.

## Cost
A backlogged relay sends for about 92% of its budget again, and not 95%. No loss showed in the one day that was played: `market-day-outage` in valley 6 left no payment and 2 texts at hour 36,
where the run with the smaller reserve had left 363. Other fixes came between those two runs, and the difference may be luck.

## What failed
Keeping the smaller reserve except while a payment is due. All eight then arrived, but the median took about 80 s, since the airtime had first to be earned, and that would be so at each such hop.
