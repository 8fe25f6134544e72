# 984. Closed books changed, and audits and dues were wrong

**State:** fixed.

**Found by** models, testing the desk and checking a storm's record.

| how it showed | cause | fix |
|---|---|---|
| After a rename, two months' journals gave one member two accounts | An account had today's name | It has its first. A bare number would last too, but could not be read, nor added to the files that 0.6.0 saved |
| A corrected opening balance rewrote closed months, and showed as trade that no audit saw | The books opened with today's balances | Each audit keeps its edition, and a correction is booked in the first period that had it. So is a closure |
| A closed journal changed as members joined | It declared every account of today's | It declares those that it posts to |
| An incomplete audit emptied the report | Its balances were booked as totals | Only a complete one's are, or are asserted |
| A month that audits had not seen whole said nothing, and could show a closed account in debt | The totals were in a later month | Each month that such a gap touches says so, and the closure is booked behind the totals |
| An audit counted payments from after its moment | A reissued certificate bears its earliest order's stamp | A payment has the latest stamp of its certificates |
| Dues billed a newcomer for a listed member's months, and before their first trade | They went by the vacancy | They go by the name, or the opening balance |
| Refunded dues counted as paid | The books did not know a refund | An audit lists them |

**Tests.** `audits/histories.rs` in the daemon's plays 24 random histories of 45 days against hledger. It has no closure, whose new dates no test covers. Three more are in `audits.rs`, and one in `openings.rs`. The dues' browser test now has a refund.
The rename's browser test demanded the new name in the journal, and now demands the first, with the new one as a comment.

**Cost.** Audits and periods gain a field in format 17. No airtime.

**Left.** An audit of 0.6.0 has no edition, so the books give it the corrections that explain most of its balances, and it lists no refunds.
Journals that 0.6.0 saved after a rename or a correction must be saved again. A closed month's report has today's names and limits, and lists later members as idle.
A payment that is pending over a month's last midnight can still be in different months of a statement and of the books.
