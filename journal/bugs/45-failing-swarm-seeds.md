# 45. Other seeds of the swarm failed
**State:** partly fixed. One cause is mended, and two seeds were not traced.
## How it showed
Seed 5830; `--growth` 119, 20023, 20133, 20351, 20825, 21020 and 22199; `--steward --days 12` 15, 20 and 28. In four of them a handset was still asking for a statement at the end.
## Cause
Of those four: a lying witness inflated each draft that it began, and honest signers could only widen the bounds round its figures. The handset asked the nearest seat first and then drew one by chance,
with waits that grow to an hour, so it could ask the liar again and again.
A liar need not begin a draft to spoil it, either. A tour takes the cheapest way round, so it passes the same seats nearly every time, and a liar among them could lower, widen or swallow every draft. That kept a balance unchecked for good.
## Fix
- A witness gives no weight to a lone signer's claim to certificates that it neither holds nor has voted for. A true claim is restored by later signers (`witness/statements.rs`).
- A handset asks the seats in turn (`wallet/till.rs`).
- After five questions in vain it also asks for *detours*, tours that leave out two seats which the challenge names (`wallet/detours.rs`). Four leave out every seat, and 21 every pair.
  Honest witnesses drop a detour's draft that a seat which is left out has signed or sent.
## Tests
`stories/spending_takings.rs`: `a_liar_at_the_nearest_seat_does_not_spoil_the_statement_that_it_begins` and `a_till_asks_each_seat_in_turn…`, which now leaves detours out of its count.
`a_balance_is_checked_though_a_liar_widens_every_draft` and `…swallows_every_draft` try each seat, within six hours. `and_in_the_end_though_two_do` tries three pairs, within three days.
Seed 5830 and the seven `--growth` seeds now pass, but any change moves their dice, so that proves little.
## Cost
None measured. A statement that a lagging witness signs second may be drafted once more.
A till that goes on asking in vain sends four detours in every seven hours or so, and only while the relays are idle and there is no jam. They take the last free value of a challenge's top two bits.
## Review
Passing seeds prove little, so a second reader gave the two known classes tests that need no luck.
- The lying seat: `whichever_seat_inflates_the_statements_that_it_begins…` tries all seven.
- A run that ends during a scrub: in `--growth` 119, 20133 and 21020 the unsettled handset had restarted about two hours before the end, and was on the air in the last minutes. Nothing is stuck there, and nothing false is shown.
  `a_scrub_leaves_a_balance_unchecked_for_only_a_few_minutes` bounds it. The swarm can still draw such a seed. Calling the balance checked during a scrub would hide that, but each cause of real doubt would then have to be told from the scrub's own, so it was left.

`--steward --days 12` had got worse: 6 of seeds 15 to 28 failed, 20 among them, from the fix to bug 3. A new payment on a backup older than the books is traced, and it lapsed unpaid whenever its payee had once forgotten takings.
The payee's answer now says for how long its till has been running, which is two spans and no date: `a_new_payment_on_a_backup_older_than_the_books_goes_ahead…` in `stories/closing_the_books.rs`.
All 14 seeds then passed. Such a payment still lapses if its payee does not answer within about ten minutes.

`--growth` 20825 (a leaver who stayed) and 22199 (a settler's text) were not traced.
