# 340. An affordable payment was refused hours after the taking that covered it
**State:** fixed. Found by a model, testing payments on real processes.

## How it showed
A running handset missed a taking of 5.00 from another ward. Six hours later it refused a payment of 5.00, though its own witnesses could prove the taking.

## Cause
The upper bound on takings came from the check after the start, and never aged.

## Fix
A refusal takes five views from the member's own witnesses, asked for after the request (`Views::testimony`, `Payer::knows_terms_for`). Views that tell of more begin a backfill.
The first form left the payment pending while the paying ward was down, since only a notice counted as the own ward's proof. A check does too now (`and_it_is_paid_though_the_ward…`).

Left open at first: a taking from another ward that the member's own ward has yet to poll. Ruling that out takes a refresh for each refusal. Refreshes are rationed, none is made
during a market, and none succeeds while any other ward is down, so every refusal would wait on those. That was reasoned, and not built.

## Tests
`a_payment_is_not_refused_if_a_taking_that_its_witnesses_know_of_covers_it` and `a_refusal_takes_one_question…`. [Bug 457](457-refused-with-a-new-taking.md) has what was done next.

## Cost
One question for each refusal, and a void if the answer takes over 20 s. No refusal out of the witnesses' reach, or in a rush.

`market-hour-warm`, seed 1, one run each, with 64 refusals among 5,500 requests. The later build also has the longer digests of totals.

| | before | after |
|---|--:|--:|
| relay seconds in the hour of trade | 1,171 | 1,166 |
| in the three hours after it | 751 | 1,097 |
| payments' p50, p99 and longest, s | 52, 171, 487 | 56, 178, 1,661 |
| the median refusal is shown, in minutes from the opening | 37 | 92 |

A model, making old tests strict again, found that `at_a_busy_market_a_payment_to_a_member_whose_leaving…` now misses its 900 s. It passed at 08d07e4b, and this fix is the likely cause (not bisected).
The payment is pending at 1,200 s and refused by 1,800 s, and a later one completes within 120 s. A payment that the charter bars is now asked about at once, since those are few. The test kept its bound, and passes in all eight valleys.
`it_is_refused_during_the_rush…` demanded *pending* at 120 s, and now demands the refusal by then.
