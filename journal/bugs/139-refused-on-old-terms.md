# 139. A handset that had missed a higher limit refused every payment that needed it, for good
**State:** partly fixed. A handset that no relay answers still refuses by the terms that it knows.

## How it showed
The tester who checks the clients' record found it on real processes. A member was out of range for five hours while their limit was raised. Back in range, four payments in six hours were refused.
After a missed thaw, or a payee's missed return, the first payment was refused and the next went through.

## Cause
A handset refuses at once by its own charter. It asked for amendments only after a refusal for a freeze or a leaving, and never after one for a limit. The desk calls a member's handset for only about two hours.

## Fix
Before the API keys in a payment or a refund that may be refused, the handset asks a relay for amendments (`await_terms` in `crates/daemon/src/api/steward/mod.rs`). It waits up to 8 s for the answer, and up to 20 s for what it lacks.

## Tests
`a_handset_asks_for_amendments_before_it_refuses_a_payment` in `crates/cli/tests/real_processes/old_terms.rs` failed first. The three first cases were run again, and pass.

## Cost
In an exchange with a steward, each such refusal takes one question to a relay, and as long as its answer or 8 s. Its airtime on a market day was not measured, since the benchmark has no steward.

## What is left
If no relay answers within 8 s, or the amendment takes over 20 s to come, or the relay lacks it too, the payment is refused by the old terms. So is one that waited in line and was refused there. No money moves, and a later try asks again. With the nearest relay dead, the question takes some minutes to reach another.
A handset that hears nothing cannot tell a raised limit from an unchanged one. To be never wrong it would have to refuse nothing while out of reach, so that a member who is truly over their limit would be told only to try again. That was not built.
`and_refuses_none_by_an_old_limit_though_no_relay_answers` is expected to fail.

## Review
A handset that was still fetching after 20 s at first answered 409, and keyed nothing in. Another tester got that answer, which said that nothing was paid, to the repeat of a completed refund.
The check from outside then found promise A2 broken in five storms, since a repeat got another answer than the first try. So the 409 was taken out, and a repeat does not wait.
By that tester's reading, a handset with an unchecked balance skipped the question. It now asks whenever the payment needs more than the member is known to have, which has no test.
Asking afresh at every try was built and undone. A third tester showed that it kept the question at a dead keeper for as long as the member kept trying: `a_member_who_keeps_asking_for_amendments_gets_past_a_dead_keeper` in `crates/sim/tests/steward/reach.rs`.
