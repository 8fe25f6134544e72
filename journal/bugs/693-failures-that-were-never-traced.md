# 693. Old failures that were never traced (K24)
**State:** one is traced, and is no hang. The others cannot be played again. **Found by** a model that read the journal: see [59](59-flaky-tests.md) and [60](60-stories-that-needed-luck.md).

## Three of the mesh's stories lost a parcel on one seed in 400
The trees on which they failed were not committed. Each story was played with a single sending on seeds 0 to 1,999, at the commit that recorded them and again now.

| seeds that lost a parcel | `88c33f08` | `89808c15`, with 690 and 691 |
|---|--:|--:|
| `the_longest_parcel…` | 8 | 5 |
| `a_text_waits_for_a_handset_that_is_off` | 0 | 0 |
| `a_text_gets_through_heavy_rain` | 0 | 0 |

**Cause.** In all 13, two frames that were sent within seconds had the same 14-bit receipt, and a piece of one of them went no further: the other's ack passed for its own.
A relay avoids a receipt that it has lately sent or heard. A handset does not, and nobody can avoid one that it has not heard. [410](410-acks-of-other-frames.md) mended the same over hours.

**Fix.** None. The mesh promises only that a parcel arrives if it is sent again, and all 13 did. The story demands that of every seed.

## The rest
- The first story of `lost.test.js` and `a_deadlocked_account_says_so…` each failed once, on real processes, and nothing of either failure was kept. They have no seed, and were not played again.
- Two handsets of separate storms [ended by SIGTERM](../outside-runs.md) at one moment. By reading, the outside check never sends that signal, and the program sends it only to a rehearsal's own air. The sender is still unknown.
