# 08. A freeze that the desk called in force was beaten by restarts, or by one liar
**State:** fixed.
## How it showed
A frozen account's order stood in a batch with six others, and three witnesses turned it down. The other four restarted and voted for it, and the thief then finished it as a payment under way.
Separately, with a freeze known to five, the two who had not heard and one liar made the three votes that let an order be finished.
## Cause
A waking witness takes up a curbed order if three peers have voted for it. It read that from the names that they listed, and a batch's name stood for all of its orders, even those turned down.
Names also have only 24 bits, so a thief could give a batch of their own the name of an honest one. For the second case, the desk said *in force* at five.
## Fix
A peer lists each open vote that the steward has overtaken by 120 bits of the order's hash, under the answer's tag, and only those count (`witness/catch_up/recall.rs`).
A first trial named a batch only where all of it had been voted for, which left the clash of names open.

The desk says *in force* only when all seven hold the amendment. No fewer will do: an order with three reported votes must be possible to finish, and two liars and one who has not heard make three.
## Tests
`crates/ledger/tests/stories/dodged_curbs.rs`, which has the first case and the clash. The review's ignored test of a freeze that five know is replaced by
`a_freeze_that_all_seven_confirmed_holds_in_a_later_round_though_two_of_them_lie`. The desk's half is tested in `crates/sim/tests/steward.rs`.
## Cost
An answer to a waking witness has 15 more bytes for each such vote. With a relay down, a freeze is not called in force, though those who hold it obey it.
## Review
A second reader looked for three reported votes by other ways, such as wiped witnesses with an old charter, and found none. The replaced test is as strict as what the desk now calls in force.
Another found that the desk still called a move to a new key in force at five, although three votes finish an order under the old key just as they do under a freeze. A move now takes all seven too
(`a_freeze_a_lower_limit_or_a_move_is_in_force_only_once_all_seven…`).
A third played the swarm's steward among one or two dead witnesses, on 150 seeds, with a patch that was not kept. No late payment passed a curb, no amendment was held up, and the desk counted just the live witnesses.
In three seeds a robbed member's payment waited for a dead relay, behind an order with two votes, as the [fault envelope](../../docs/safety.md#the-fault-envelope) says. In one a balance was still unchecked at the end, between hourly questions.
With two dead, an audit often takes over 90 minutes. `a_freeze_stops_a_thief_and_holds_up_no_amendment…` in `crates/sim/tests/steward.rs` keeps the plain case.
