# 27. A thief could lock an account for good, even under a new key
**State:** partly fixed. No pile of votes or rounds locks it now, but one kind of split does until a relay is replaced, and no rule can settle that safely.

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
See [bug 2](02-two-faulty-witnesses.md).

## Review
A second reader found that the key after a sixteenth move began in the last round that there is, so that one half-done round locked it for good. Such a key now begins in round 1
(`the_key_after_sixteen_moves_has_more_than_one_round`). It shares its rounds with the keys before it, so a thief who has one of those can use them all up.
Looking for other messages that outgrow a parcel found [bug 70](70-a-batch-too-long.md). The reader agrees that no safe rule settles the split below.

## What is left
A key holder with altered firmware can sign two unmarked orders at one number, and get three votes or more for each. That number then cannot be settled, under any key, as in FastPay.
**This is new.** The lower thresholds used to settle it, and they were the double spend of bug 2, which is worse.

No rule can do both. Say that four witnesses report X and three report Y. If one of the three lies, X has a hidden certificate. If two of the four lie, Y has. The reports are the same in both cases.
There are two ways round it, and neither was built. Prevotes for every order would double the cost of all tours, which market day cannot bear. Leaving the number unsettled, and holding the larger sum
back for ever, would change what the books, closings, statements and audits mean by a balance.

**What a steward should do.** The sign is a member whose payments stay at *unlocking* for a day, with all seven witnesses in reach, after a theft. Move them to a new key, and replace one of their witnesses.
If that relay held the order with fewer votes, the other is then finished and the account pays again. The desk does not show which relays those are, so a second may be needed. Each counts as
a faulty witness at that number, so stop at two, and do none in a ward where a relay may have been stolen. Otherwise admit the member afresh.

`a_new_key_pays_after_a_thief_has_split_the_first_round` is expected to fail. `such_a_split_ends_when_a_relay_of_the_smaller_side_is_replaced` shows the remedy.
