# 535. One who kept asking for a market's certificate kept a witness from telling anyone else there
**State:** fixed. An old note of the independent check (K31), reproduced as a story.

**Cause.** One answer stands for the whole market for 20 s, since its hearer is to broadcast it. A cheat renewed that and stayed silent.

**Fix.** A handset is passed over twice at most for one certificate, and then has its own answer (`witness/telling.rs`).

**Test.** `one_who_keeps_asking_for_a_markets_certificate…` in `market_cheats.rs`, which failed before.

**Cost.** One more certificate for a payer who asks a third time. That was not measured on a market day.

The same note has the grinding of a batch's 24-bit reference. `clashing_names.rs` and `forgotten_votes.rs` already play such clashes, and nothing more was tried.
