# 127. A notice that had not left the desk was dropped at a restart, and listed as sent
**State:** fixed, unless the desk's key is changed while the notice waits.

## How it showed
The tester who checks the clients' record found it on real processes. The desk was out of reach, took a notice and restarted. No handset ever had the notice.
By reading, the same followed after an hour and a half out of reach, or when a second notice was given.

## Cause
Only the last notice was tried, eight times, and only in memory.

## Fix
The desk saves which relays have yet to note each notice, and tries until they do or it is six hours old, when relays would turn it away (`crates/steward/src/desk/notices.rs`). The page then says *May not have left*.

## Tests
`a_notice_outlives_a_restart_and_a_later_notice…` in `crates/sim/tests/steward.rs`. It fails if the desk saves nothing of those relays. The first case was run again, and passes.

## Cost
The desk has one more table. Each notice in `GET /v1/steward` has a `state`: `leaving`, `sent` or `unconfirmed`. A relay that is down gets about ten more tries. An older database lists all its notices as sent.

## Review
Another tester restarted the desk with a wrong clock. A waiting notice was given up at once. One that was dated a day ahead had later ones numbered after it, and a backup then used a number twice, so a notice was listed as sent and never cried.
A restarted desk now neither dates a notice nor gives one up until a relay has given it the date, and until then it answers a new one with 409. `no_notice_is_dated_or_given_up…` failed first.
A notice that is waiting when the desk's key is changed is never signed again. Relays that have the new key turn it away, and it ends as unconfirmed, which is true.
`a_notice_that_is_waiting_outlives_a_change_of_the_desks_key` is expected to fail.

A third tester got the same by a valley whose date was ahead. A notice now takes its own date as its number, and no longer counts on from the last. `a_notice_is_not_numbered_after_one_that_was_dated_ahead` failed first, and the cases of both testers now pass.
