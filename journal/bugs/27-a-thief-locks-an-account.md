# 27. A thief could lock an account for good, even under a new key
**State:** partly fixed. No pile of votes or rounds locks it now, but one kind of split does until a relay is replaced, and no rule can settle that number safely. The handset and the desk say so, and name the relay, whose replacement is safe with one liar and not with two. An account that has had over sixteen keys can still be locked.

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

A third reader found that six reports were enough to name relays. An inquiry holds six at its last step but one, and a split of four to three can look even there, so the larger side could be named too.
One liar is enough to hide a certificate of that side's. It now takes all seven (`no_reports_on_their_way_round_name_a_relay_of_the_larger_side`). With one faulty witness a certified order has four
honest votes, so its side is never named. Liars alone cannot show a deadlock, since each side needs an honest vote for an order that the key signed.
The advice now says that two liars make it unsafe. `tests/browser/steward.test.js` and `paying.test.js` show its wording.

## What is left
**A deadlock.** A key holder with altered firmware can sign two unmarked orders at one number, and get three votes or more for each. That number then cannot be settled, under any key, as in FastPay.
**This is new.** The lower thresholds used to settle it, and they were the double spend of bug 2, which is worse.

*No rule can settle the number.* Say that seats 1 to 4 report X, of sum x, and seats 5 to 7 report Y, of sum y. Three histories lead there.

| history | who lies | what is final |
|---|---|---|
| A | Nobody | Nothing |
| B | Seat 5 has also voted for X | X, by the votes of 1 to 5 |
| C | Seats 1 and 2 have also voted for Y | Y, by the votes of 1, 2, 5, 6 and 7 |

The payee keeps the certificate quiet for as long as they like, and the liars do all else just as honest witnesses would. So every other node holds and hears the same in all three, and any rule acts alike in them.
If it certifies X, then C has two certificates. If it certifies Y, then B has. If it certifies anything else, both have. No wait helps, since a certificate never expires, and a new key tells nothing about the past.

*Passing over the number cannot give the money back either.* A rule may leave the number open and certify later ones. Let F be the account's limit and takings, less what it had paid before.
The later payments are the same in all three histories, so they must come to no more than F − x in B and F − y in C. The larger sum is thus held back for good, even in A, where nothing was paid.
A thief who signs for all of F leaves an account that pays nothing until it earns more. Nor can a statement ever be exact for either payee, since the same statement must be true in A and in B, or in A and in C.
So none of the three could leave, and neither payee's balance could be checked after a lost till.

*Within those bounds it is possible, and it was not built.* Each witness would hold back the sum that it voted for, which keeps the limit, since any two quorums share an honest witness. But closings, audits, statements and a handset's walk
all take an account's numbers to have no gaps. Admitting the member afresh gives the same result with none of those changes: the old account keeps the doubt, and the new one pays.
Settling the number by a *hold*, which X or Y may later replace, is the same thing under another name. Prevotes for every order would prevent the split, but double the cost of all tours, which market day cannot bear.

*Replacing a relay is a wager that history C is not the true one.* The successor forgets a vote for Y, so X is finished. That is safe with one liar. With two, the replaced relay is a third fault, and both orders are certified.
Two liars and a cheat can arrange that on purpose. `replacing_a_relay_that_is_named_undoes_no_payment_that_two_liars_hide` shows it, and is expected to fail.

**What a steward should do.** The member's payments wait for `steward`, and the handset's home page says what has happened. It and the desk name the three relays of the smaller side, on all seven witnesses' signed reports.
Replacing any one of them is enough. If two relays of the ward may be lying, admit the member afresh instead: [steward.md](../../docs/steward.md#a-deadlocked-account). If the two orders are marked ones that were chained behind a common first, reports alone cannot tell the deadlock from an ordinary race.
Nothing is named then, and the payments stay at *unlocking* until a relay of the smaller side happens to be replaced.
`a_new_key_pays_after_a_thief_has_split_the_first_round` is expected to fail. `such_a_split_ends_when_any_relay_that_the_handset_names_is_replaced` and `crates/sim/tests/steward/deadlock.rs` show the remedy.

**After sixteen moves.** A round has 16 bits in every certificate, and each key has 4,096 of them. So the sixteenth key can reach the last round, and if a thief splits the prevotes there, no later key has one left.
Smaller shares would only move that limit, and shares counted afresh at each number would need the witnesses to agree on which key was current when it opened. Admit such a member afresh.
`the_key_after_sixteen_moves_pays_though_a_thief_has_used_the_last_round` is expected to fail.
