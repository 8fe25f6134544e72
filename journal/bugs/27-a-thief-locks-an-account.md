# 27. A thief could lock an account for good, even under a new key
**State:** partly fixed. No pile of votes or rounds locks it now, but one kind of split does until a relay is replaced, and no rule can settle that safely. The handset and the desk now say so, and name the relay. An account that has had over sixteen keys can still be locked.

## How it showed
A thief had each witness vote for a different order in round after round. The reports then grew too long for a parcel, and the member's new key never got any.

## Cause
A lock and a report held every vote, up to 64, since the rule for a later round had to look at each earlier one.

## Fix
A vote in a later round now rests on a clearance, which settles all the rounds before it ([two-phases.md](../two-phases.md)). So a report holds one vote and a lock two, and the cap on votes is gone.
A new key opens its first round above the last that the old key could use. Before, it had to climb there one round at a time if only two of five witnesses had been taken so far.

## Tests
`crates/ledger/tests/stories/clogging.rs`. The first case is there, with the thief's moves as they now have to be, over 70 rounds.
In the model, `seven_settle_whatever_a_thief_has_left_unless_two_unmarked_orders_have_three_votes_each`.

## Cost
See [bug 2](02-two-faulty-witnesses.md). A relay's report to the desk is one byte longer, and carries the witnesses' reports while there is a deadlock. The API has a new field, `deadlocked`, and a new value of `waiting`.

## Review
A second reader found that the key after a sixteenth move began in the last round that there is, so that one half-done round locked it for good. Such a key now begins in round 1
(`the_key_after_sixteen_moves_has_more_than_one_round`).
Looking for other messages that outgrow a parcel found [bug 70](70-a-batch-too-long.md). The reader agrees that no safe rule settles the split below.

## What is left
**A deadlock.** A key holder with altered firmware can sign two unmarked orders at one number, and get three votes or more for each. That number then cannot be settled, under any key, as in FastPay.
**This is new.** The lower thresholds used to settle it, and they were the double spend of bug 2, which is worse.

No rule can do both. Say that four witnesses report X and three report Y. If one of the three lies, X has a hidden certificate. If two of the four lie, Y has. The reports are the same in both cases.
Prevotes for every order would prevent the split, but double the cost of all tours, which market day cannot bear. Two ways to go on without settling the number were designed, and neither was built.

| design | where it fails |
|---|---|
| Settle the number by a *hold* of the larger sum, which X or Y may later replace | A half-done vote for the hold hides a witness's vote for X from its reports, and Y can then be finished over X's certificate. So reports, the rule for later rounds and the certificate's format all change |
| Leave the number open, and let the new key go on from a far higher one. Each witness holds back the sum that it voted for | The limit is safe, since any two quorums share an honest witness, and balances sum to zero. But the account's books can never close, and a handset that walks its numbers never meets a late certificate |

Both also fail in a way that no design can avoid. While X may yet turn up, no statement can say exactly what X's payee has been paid, and nobody can say what the payer has spent.
So both payees, who may be honest stalls, could never again have a balance checked once a till was lost, none of the three could leave, and the member would lose that much credit for good.
If the statements left X out instead, one liar could make a completed payment vanish from a checked balance. Replacing a relay ends the doubt for everyone, and is safe unless two others lie.

**What a steward should do.** The member's payments wait for `steward`, and the handset's home page says what has happened. It and the desk name the three relays of the smaller side, the desk only on the witnesses' signed reports.
Replacing any one of them is enough: [steward.md](../../docs/steward.md#a-deadlocked-account). If the two orders are marked ones that were chained behind a common first, reports alone cannot tell the deadlock from an ordinary race.
Nothing is named then, and the payments stay at *unlocking* until a relay of the smaller side happens to be replaced.
`a_new_key_pays_after_a_thief_has_split_the_first_round` is expected to fail. `such_a_split_ends_when_any_relay_that_the_handset_names_is_replaced` and `crates/sim/tests/steward/deadlock.rs` show the remedy.

**After sixteen moves.** A round has 16 bits in every certificate, and each key has 4,096 of them. So the sixteenth key can reach the last round, and if a thief splits the prevotes there, no later key has one left.
Smaller shares would only move that limit, and shares counted afresh at each number would need the witnesses to agree on which key was current when it opened. Admit such a member afresh.
`the_key_after_sixteen_moves_pays_though_a_thief_has_used_the_last_round` is expected to fail.
