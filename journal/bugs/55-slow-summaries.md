# 55. An answer between wards that came late never counted, and was asked for again without end
**State:** fixed.

## How it showed
In `market-hour`, which has no fault, these questions and answers took 90% of the busiest relays' airtime in hours 42 to 48.

## Cause
Each round of `AskPaid` had a new nonce, and only the latest was believed (`witness/summaries.rs`). Once a round trip took longer than the gap
between rounds, every answer was thrown away. The bytes differed, so no queue merged the questions, and they kept the round trip long.

## Fix
A witness keeps one question for each other ward until it is answered, and repeats those same bytes after 20 minutes, 40, and so on up to 3 hours.
It repeats them at once for a payment that waits. A handset that started after the question was put gets a new one as soon as the old is answered.

## Tests
`crates/ledger/tests/stories/slow_summaries.rs`. Before the fix, an answer that took an hour had not counted after 621 questions.
[58](58-jams.md) has `market-hour` played again.

## Cost
After a long partition, a balance can be checked up to 3 hours later than before, unless a payment waits for it. No format changed.

## Review
A second reader looked, by reading alone, for a stale answer that passes for fresh, and found none. An answer is dated by the first asking of its question, not by a repeat
or by its arrival, and serves only a handset that has neither started nor been paid since then. Its nonce counts once, and a witness that restarts forgets it.
