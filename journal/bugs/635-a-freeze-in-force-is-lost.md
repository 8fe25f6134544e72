# 635. A freeze that is shown in force can be lost with the desk
**State:** fixed. The fix below is gone: a freeze or a move now leaves only once [five seats hold its text](../one-ward-decides.md). **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
The desk was lost at once, in the first quarter of an hour of every node's life. Its successor had to `proceed`, and its next change thawed the member. 0.4.0 has it too.

## Cause
A freeze is in force once seven relays hold its curb, though none has the amendment. Another amendment of that number lifts the curb.

Behind a run of admissions the same holds for hours, and there `proceed` alone lifted the curb.

## Fix
A desk that is not level asks each relay that reports curbs of another log to list them (`steward/src/desk/orphans.rs`). `proceed` waits for those lists.
In the same save it signs again each curb that three of the member's witnesses hold, oldest first, so that none gets a later number than it had. A lost move becomes a freeze, since only the member can sign a move.

Not chosen: to say *in force* only once relays hold the amendment. Behind 100 admissions that takes a day, and the thief would still be let go.

A ward that is cut off during `proceed` cannot list its curbs: that is [bug 334](334-a-mistaken-proceed.md).

## Tests
- `a_freeze_that_is_shown_in_force_outlives_the_desk` replaces the expected failure, which demanded the remedy that was not chosen. At the same moments it destroys the desk, and demands that no witness thaws the member at any step of the successor's `proceed` and next change.
- `an_early_freeze_whose_amendment_is_lost_holds_until_the_steward_thaws_it` replaces `an_early_freeze_is_lifted_if_its_amendment_is_given_up`, which demanded the bug. It still demands that the account can be thawed.
- `more_than_a_page_of_lost_curbs_is_signed_again_though_two_witnesses_are_dead`.

## Cost
One new question and answer on the air, for each twelve curbs at each witness, and only after a loss. A curb that reached three witnesses and was never in force is signed again too.
