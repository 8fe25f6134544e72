# 212. One dead relay and a power cut halt a ward, where that relay was the only link to another
**State:** open. It is a cost of bug [200](200-waking-peers-were-trusted.md)'s fix, and 0.4.0 does not have it.

**How it showed.** A model, testing on real processes, in 3 runs of 3. Five relays waited for the other two for four hours.

**Cause.** Waking takes six seats in reach of each other. The swarm keeps its road connected, so it never met this.

**Not fixed.** The five see what they would if three had been put back, so no rule of waking can mend it. Three keepers' words end the wait. The founding should refuse a ward in which one relay's loss parts two seats from the rest, which was not tried.

**Test.** `a_ward_returns_from_a_power_cut_though_its_one_dead_relay…` is expected to fail.
