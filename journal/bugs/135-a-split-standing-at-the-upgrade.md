# 135. A split that was standing at the upgrade from c985e28 stopped the account, even under a new key
**State:** fixed.

## How it showed
A tester of the core found it, on real processes. Under c985e28 an honest old copy of a handset split a number four to three, and all nodes were then upgraded. The account never paid again and showed no trouble,
and a move to a new key did not help, though [02](02-two-faulty-witnesses.md) said that it would.

## Cause
Under c985e28 a marked order, and any order of a later round, got votes with no clearance. A handset counted only unmarked or chained orders in round 0 towards a deadlock, and waited for a clearance that had never existed.
Witnesses, too, took only a split within round 0 as cause for a bypass.

## Fix
- The votes are split (`rules::is_split`) if two orders have three each, in whatever rounds. That is just when seven reports alone settle nothing, so no votes are left that can be neither settled nor bypassed.
- A handset that has seen such a split outlast six requests for its papers, with no clearance shown for any vote, reports a deadlock. Under a new key it bypasses the number.

The number cannot be settled as c985e28 settled it. With two liars either order may have a certificate, which was [bug 02](02-two-faulty-witnesses.md).

## Tests
- `crates/ledger/tests/stories/bypasses.rs`: `a_split_from_before_there_were_prevotes_is_shown_and_a_new_key_bypasses_it` plays five splits from rows of the old format. `one_of_three_to_two_is_settled_once_all_seven_answer` passed before the fix too.
- `so_is_one_in_which_neither_order_has_three_votes_in_one_round` plays two more, and failed with the first fix. `such_a_split_is_settled_and_not_bypassed…` has the same reports with a clearance behind them.
- The model check: `seven_settle_or_bypass_whatever_votes_were_cast_before_there_were_prevotes`, `seven_honest_witnesses_show_a_split_just_when…` and `none_of_five_sound_voters…`.

## Cost
The member needs a new key, and the larger of the two sums is held back, though nobody cheated. No format changes.
If six requests for papers in a row go unanswered, a handset can report a deadlock that a clearance would end. One whose account has been moved then bypasses the number.
That takes a witness that lies, or two orders with three votes each after several rounds at one number were left half done in turn.

## The first fix left some splits out
It asked that one order have its three votes in one round, and that the other's be not all in earlier rounds. Two copies of a handset that had left three rounds half done in turn could therefore still stop an account for good.

The reason was that a cheat can bring such reports about with prevotes too, go on to have one order certified, and show the reports afterwards. [Bug 27](27-a-thief-locks-an-account.md#a-sound-payment-could-be-bypassed) has since closed that way:
a witness heeds no reports from before its latest vote. Five sound voters show their order in every later report, which leaves two for any rival, whatever the rounds of its votes.
A cheat can now get cause from later rounds as well as from round 0, which gains them nothing, since they could always split round 0.

`seven_honest_witnesses_show_a_split_only_if_round_0_was_split` demanded the narrower rule. Its successor demands that seven honest witnesses never show a split beside a certificate,
and that a split which no clearance ends is one of round 0.
