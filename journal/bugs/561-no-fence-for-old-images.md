# 561. Votes that three restored relays had forgotten were made up to a certificate by peers that had heard them start
**State:** fixed. Bug [430](430-a-restored-witness-kept-no-doubts.md) has what is left.

**Who found it.** A model, reading the proof of waking. Its argument covered only late voters that are cut off, and bug [211](211-three-wipes-started-in-turn.md)'s story with old images in place of wipes certified a number twice.

**Cause.** Only a known loss of memory raised the fence.

**Fix.** A waking question says when its asker started. No witness adds to the vote of a seat that has started since the batch's stamp, or votes on a batch from before its own start or any three (`witness/fence.rs`). The first voter sends such a batch back for a new stamp.
Starts are kept by the hearer's own clock and are not saved, since its own next start bars more.

| also tried | why it was not kept |
|---|---|
| Dating a start by the waking question | The stories passed. But a relay asks for minutes while it earns airtime, and every batch of that time would be sent again |
| Reaching two minutes past three starts, as for wipes | It pauses every ward that is switched on. Without it, a cheat's postdated batch passes only if three cards are put back within two minutes of its first vote |

**Tests.** `and_so_do_three_that_are_put_back` failed first. `and_though_a_cheat_takes_their_votes…` was written with the fix.

**Cost.** Three or four bytes in a waking question, and a round trip for a batch that is older than its first voter's start.
