# 135. A split that was standing at the upgrade from c985e28 stopped the account, even under a new key
**State:** partly fixed.

## How it showed
A tester of the core found it, on real processes. Under c985e28 an honest old copy of a handset split a number four to three, and all nodes were then upgraded. The account never paid again and showed no trouble,
and a move to a new key did not help, though [02](02-two-faulty-witnesses.md) said that it would.

## Cause
Under c985e28 a marked order, and any order of a later round, got votes with no clearance. A handset counted only unmarked or chained orders in round 0 towards a deadlock, and waited for a clearance that had never existed.
Witnesses, too, took only a split within round 0 as cause for a bypass.

## Fix
- The votes are split (`rules::is_split`) if one order has three in one round, and another has three that are not all in earlier rounds. With prevotes and no liar that still happens only in round 0, so a cheat gains no new cause for a bypass.
- A handset that has seen such a split outlast six openings, with no clearance shown for any vote, reports a deadlock. Under a new key it bypasses the number.

The number cannot be settled as c985e28 settled it. With two liars either order may have a certificate, which was [bug 02](02-two-faulty-witnesses.md).

## Tests
- `crates/ledger/tests/stories/bypasses.rs`: `a_split_from_before_there_were_prevotes_is_shown_and_a_new_key_bypasses_it` plays five splits from rows of the old format. `one_of_three_to_two_is_settled_once_all_seven_answer` passed before the fix too.
- The model check: `seven_honest_witnesses_show_a_split_only_if_round_0_was_split`. It refuted a first rule, which counted the rival's votes in any rounds.

## Cost
The member needs a new key, and the larger of the two sums is held back, though nobody cheated. No format changes.
If a witness lies and six requests for a paper in a row go unanswered, a handset can report a deadlock that a clearance would end. One whose account has been moved then bypasses the number.

## What is left
Two orders may have three votes each in a way that the rule leaves out: neither has three in one round, or one has them in a round after all the other's, which are spread over several. Under c985e28 that takes two copies of a handset that leave three rounds half done in turn. If it stands at the upgrade, the account still stops for good:
`so_is_one_in_which_neither_order_has_three_votes_in_one_round` is expected to fail. With prevotes a cheat can bring about the same reports, go on to have one of the orders certified, and show the reports afterwards.
So taking them as cause would let a payment be bypassed that five sound witnesses had signed. Having each witness check that its own report is still true is not enough, since three would find it so.
