# 560. Three relays on old images wrongly ruled out a vote of their own, and a rival was certified
**State:** fixed while a seat that is heard still has what the votes rest on.

**Who found it.** A model, [reading the proof of waking](../waking-third-reading.md). It showed in three stories, each of which met every condition of the theorem.

**Cause.** A waking witness keeps no doubt of a vote that it "cannot have cast". It judged that by the papers and records that it happened to get.

| the vote | seemed to be |
|---|---|
| Beyond a lower limit, on another ward's payment whose certificate has since been dropped | Over the limit that the image knew |
| Signed by the new key, when a peer also holds the old key's paper, which has the same name | The retired key's |
| Chained, with an earlier release's mark, which needs no clearance there | Left from before prevotes |

**Fix.** A peer lists a warrant for each such vote (`witness/catch_up/warrants.rs`). A warrant can only cause a doubt. Whether the vote is taken up still goes by papers alone, so a liar's warrant cannot finish a thief's payment.

**Tests.** The first three of `forgotten_votes/exclusions.rs` failed first. Put back in turn, the three took the vote up from each other, so they are put back together.

**Cost.** 15 bytes for each warrant in an answer to a waking witness, and a check of each open paper of a moved account. One liar and a power cut can make a curbed half-done payment wait for keepers.
