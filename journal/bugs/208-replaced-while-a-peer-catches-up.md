# 208. The desk replaces a relay while a wiped one of its ward is catching up
**State:** fixed where the desk has a report that shows it. See *Later*.

A model found it, testing the operator's tools. No loss was shown.

**Cause.** `changing_seat_beside` looks only at the ward's last replacement, and not at the seats' reports.

**Tried.** Refusing while any peer's last report says that it has not caught up, unless one of the two is silent. That mended the case, but turned the steward away in at least eight of the swarm's seeds.
A report does not tell a restart from a wipe, and the swarm's steward does not try again. Both would have to change.

**Test.** `a_relay_is_not_replaced_while_wiped_peers_are_catching_up` is expected to fail.

## Later
A report now tells a wiped relay (`Recovery::Lost`) from one that has only restarted. The desk refuses to replace a sound relay that answers while such a peer lacks records, and asks that peer again. `proceed` overrules it. The test passes.
A wipe since the peer's last report is not seen.
