# 441. A chained vote under another head passed for the vote that a witness had lost
**State:** fixed. A model found it by reading the proof of bug [430](430-a-restored-witness-kept-no-doubts.md), and wrote the story.

**How it showed.** A cheat chained one order to two heads. Two witnesses that were put back took it up under the losing head, and kept no doubt. That vote lapsed, a third was put back, and a rival was certified.

**Cause.** `Pledge::covers` knew of no conditions.

**Fix.** With the pledge of bug [440](440-a-chained-vote-was-doubted-for-good.md), a vote covers another only if it has no further condition. Naming only the order just before would leave the same gap in a chain of three.
`bears_out` still ignores conditions: to heed them would turn a signer into a denier.

**Test.** `a_doubt_outlives_a_chained_vote_for_the_same_order_under_another_head`, which failed first.

**Cost.** None beyond bug 440's.
