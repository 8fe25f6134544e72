# 139. A handset that had missed a higher limit refused every payment that needed it, for good
**State:** fixed, but for a busy market, and unless the relay that answers has missed the amendment too.

## How it showed
The tester who checks the clients' record found it on real processes. A member was out of range for five hours while their limit was raised. Back in range, four payments in six hours were refused.
After a missed thaw, or a payee's missed return, the first payment was refused and the next went through.

## Cause
A handset refuses at once by its own charter. It asked for amendments only after a refusal for a freeze or a leaving, and never after one for a limit. The desk calls a member's handset for only about two hours.

## Fix
Where there is a steward, a wallet refuses a request only once a relay has said, since that request was made, that it holds no further amendment (`crates/ledger/src/wallet/terms.rs`). That goes for a new request,
for one that has waited in line, and for a signed one that a curb has overtaken. Until then it is pending, says that it waits for `terms`, and lets later payments pass. The handset goes on asking, at gaps that grow to half an hour.
In a market whose relays are busy it does not ask, and goes by the terms that it has, unless the member has it refresh the directory.

The API asks first, and waits up to 8 s for the answer and up to 20 s for what it lacks (`await_terms` in `crates/daemon/src/api/steward/mod.rs`). If the answer comes in that time, the refusal is given at once and needs no certificate.
The pay page explains the wait after a second. A text to a member who seems to have left is still turned away at once, but the answer says that this is as far as the handset has heard, and the handset asks.

## Tests
Both tests in `crates/cli/tests/real_processes/old_terms.rs` failed first. So did `a_payment_is_judged_by_the_latest_limit…` in `crates/sim/tests/steward/reach.rs`, and the last two stories of `crates/ledger/tests/stories/stewards_word.rs`.
`a_handset_with_an_unchecked_balance_asks…` and `a_repeated_refund_or_payment…` in `crates/daemon/tests/upgrade.rs` hold what the review below found. The first case was run again on real processes, and passes.
The page's note and the text's question have no test.

## Cost
Each refusal takes one question to a relay. One that is not answered within seconds also takes a void certificate, as any refusal of a pending request does, and marks on the payments that pass it.
Out of reach, a payment that is truly over the limit stays pending. Like any pending payment it is made if the money comes first, unless the member cancels it. `waiting` has one more value, and no format has changed.

This is the reference `market-day` with a steward appointed, one run each, as it stood at 14:00.

| before a refusal | payments' p50 / p90 / p99 | refused so far | no outcome yet |
|---|---|---|---|
| Nothing is asked | 67 / 125 / 411 s | 444 | 534 |
| The first fix: one question, and the refusal does not wait for its answer | 92 / 426 / 1,573 s | 413 | 641 |
| The refusal waits, and the question is repeated, at the market too | 130 / 845 s / not yet | 238 | 1,128 |
| The refusal waits, and nothing is asked until the market eases | 76 / 178 / 820 s | 262 | 612 |

The fix as it stands asks nothing at a busy market and does not wait there, as in the first row. It was not measured again.
Asking the market's own relay was also tried. At 11:00 it had left 10,685 payments without an outcome, against 9,539 with no question, and that run was stopped.

## What is left
At a busy market a handset that has missed a higher limit refuses by the old one, until its member refreshes the directory or pays elsewhere. `but_not_one_that_a_missed_raise_covers` is expected to fail.
Asking there jams the market, as the table shows. Waiting until it eases was built and undone: a tester showed with stories that one payment over the limit then held up all its member's later ones for hours. `at_a_busy_market_a_payment_over_the_limit_is_refused_at_once` failed with that rule.

A tester also showed, on real processes, that a handset there which has missed a payee's leaving signs the payment. No witness votes for it, and it holds up the later ones until the relays ease or the member refreshes the directory. No fix was tried, and `and_one_to_a_member_whose_leaving_was_missed…` is expected to fail.

One relay's word is taken. If that relay has missed the amendment too, as when a village is cut off together with its relays, the payment is refused by the old terms. No money moves, and a later try asks again.
`and_though_the_relays_in_reach_have_missed_it_too` is expected to fail. A higher limit is in force once five witnesses hold it, so the cure is to hear from three of the ward's seats. It was not built.
It takes five questions across the ward for each refusal, where one question already shows in the table above.

## Review
The first fix was only the API's question. With no answer in seconds it refused by the old terms, which was a guess.
A handset that was still fetching after 20 s at first answered 409, and keyed nothing in. Another tester got that answer, which said that nothing was paid, to the repeat of a completed refund.
The check from outside then found promise A2 broken in five storms, since a repeat got another answer than the first try. So the 409 was taken out, and a repeat does not wait.
By that tester's reading, a handset with an unchecked balance skipped the question. It now asks whenever the payment needs more than the member is known to have.
Asking afresh at every try was built and undone. A third tester showed that it kept the question at a dead keeper for as long as the member kept trying: `a_member_who_keeps_asking_for_amendments_gets_past_a_dead_keeper` in `crates/sim/tests/steward/reach.rs`.

The rule for a busy market first went by the radio's load alone, which relays that restart beside a quiet market can reach. `a_handset_asks_for_amendments_before_it_refuses_a_payment` then failed in 11 runs of 16. The handset must now have heard full batches too, and the test passed 16 times of 16.
