# 963. A curb that is lost undecided with the desk is forgotten

**State:** fixed.

**Found by** the model that fixed [880](880-a-curb-waits-to-be-decided.md), and by two that attacked that fix on real processes.

**How it showed.** The member's payments were pending for two days, nobody was told, and then a thief could pay. Any change to the account ended the hold sooner. A desk that had restarted took a thaw that left the hold standing.

**Cause.** A hold was a lease, ended by the log's next word on the member, of any kind. The desk kept reported holds in memory, and showed them to nobody.

**Fix.** Only the steward ends a hold: by a change of its kind, by a thaw, or when the member has left. That is no worse than a decided freeze, which lasts as long. The leases, their ageing and the serials that guarded their renewal are deleted.
The desk saves what relays report, and lists each hold that its log and queue do not end (`desk/lost_curbs.rs`), on the pages and in `harrow steward log`. It lists one on a single witness's word, since two holders that nobody can see would leave an account with no spare witness for good.

**Tests.** `a_freeze_that_is_lost_undecided_with_the_desk_holds_for_days…` was expected to fail, and now also demands the listing. `a_lost_limit_that_is_keyed_in_again…`, `a_thaw_just_after_the_next_desk_restarts…`, and a planted bug.
Two stories pinned the lease. `a_hold_whose_curb_never_comes…` now demands that it stands for 60 hours and ends at a thaw, and `the_desk_can_renew_a_hold_and_a_recording_cannot` went with the serials.

**Cost.** No airtime. A member whose curb was lost cannot pay until the steward acts.

**Left.** A lying witness can keep a false line on the steward's page, which says that one of seven holds. A relay reports twelve holds, and the rest once those have ended. A lost limit that had no hold, as most of a sheet, is still forgotten.
