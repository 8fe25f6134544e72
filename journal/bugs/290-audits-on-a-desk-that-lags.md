# 290. An audit judged by an old charter, a flat clock or an old list of leavers
**State:** fixed.

## How it showed
A model, testing the operator's tools. A recovered desk found an honest member below a limit that had been raised. An audit just after a start was dated by a flat clock. A member who came back during an audit had "left with a balance".

## Cause
Only the automatic audit waited for the date, and nothing waited for the charter.

## Fix
The desk judges no page until it has the date and the edition that the witness names in it. It asks again for as long as its own charter advances, and eight times otherwise, so a liar cannot hold it up for good. An audit that began with no date begins again when the date comes, and is not kept without one. A leaver must have left both at the beginning and at the end.

Waiting until the desk is level with every ward was rejected: an audit must end, as incomplete, when a ward is dead.

## Tests
`a_desk_that_lacks_amendments_judges_no_balance…`, `an_audit_is_dated_by_the_relays…` and `a_member_who_came_back_during_an_audit…`

## Cost
A byte or two on each page. A liar can add 20 minutes to an audit.
