# 43. A replaced handset that started out of reach kept its old charter, and a conversation stopped both ways
**State:** fixed

## How it showed
A blank handset was set up with no relay in reach. It never learned that a friend's household had grown, and neither could read the other's texts.
Also, "Ask the network" did nothing, and did not say so, for up to 30 minutes after the last time.

## Cause
After a start the handset asked three relays twice each and gave up. Its peers knew its old disk, and so told it nothing. A member's own request
shared the backoff that is meant for doubts, which anyone can raise.

## Fix
After a start, or a member's request, the handset goes on asking until a relay says that it holds no more: at most every 30 minutes in the end, and
not in a jam. A member's request is sent at once, unless one is under way (`steward/src/reader.rs`).

## Tests
`sim/tests/growth.rs`: `a_new_handset_that_starts_out_of_reach…`, which is the first case, and `a_member_who_asks_the_network_is_heeded…`.

## Cost
A handset that no relay has answered since its start sends about six short frames each half hour. Not measured.

## Review
A second reader read the reader's retries for a way to stop asking too soon, and found none. One relay's word ends the asking, so a relay that is itself behind ends it too, until the next doubt. No new case was played.
