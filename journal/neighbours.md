# Offers, groups and urgent calls

A new user could not find a plumber, write to their village or call for help. The relays have no slack on a market day, so each had to cost them nothing, or as little as its promise allows.

## Choices

| for | chosen | not chosen, and why |
|---|---|---|
| Offers | Signed lines in numbered slots, swapped in earshot | Broadcast by relays, as notices are: three sendings by each of 70 relays is about 40 s for one line, by arithmetic. A directory on the steward's handset: every search would cross the valley |
| The quota | Five slots, where a later line replaces an earlier | Counting a member's lines: handsets that have heard different ones would disagree for ever about which to keep |
| Finding what differs | A digest of buckets, and then a list of one | A Bloom filter of everything: 1,000 lines are seven frames, even when nothing differs. Not built |
| A market's crowd | Offers broadcast unasked, at a rate set by the size of the exchange | Digests: every village differs from every other, and a handset that is in a room or a corner misses the frame that should have silenced it. Not built |
| A village | The same lines, kept only by that village | A text to each: 75 texts for one line. A relay's broadcast: 0.2 s, but no repair for those who miss it |
| A few members | A text to each, which names the group | One sealed parcel for all: the mesh has no multicast, and it would need its own acks, order and recovery |
| An urgent call | A parcel of its own on the ledger's port | A text with a higher urgency: it would wait behind earlier texts to that warden, and for a challenge after a restart |

The mesh's part is that a broadcast on the post's port says so, and that `Class::Sync` between handsets is no aside and is not demoted in a crowd.

Two mistakes were found in reading, before any test. A clock that began again from zero reopened a month-old unanswered call, so a call's lapse is now saved. The same clock made old calls count against today's limit, which would have refused a real one.
