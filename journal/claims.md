# Claims

**Problem.** A restarted handset may have forgotten a half-done order. It marked its orders until one was settled, which cost 34 bits each, and one marked order sent its whole batch round the witnesses twice.

| option | cost of a start, by the design's estimates |
|---|---|
| Marks, with [shared fences](shared-fences.md) | A two-phase fence at home. Failing that, 13% more order bits at the market, and most batches make two laps |
| One claim for each start, as in Multi-Paxos (`a5fd6ff0`) | 56 bits once, in one phase. Failing a claim at home, at least 25% more order bits, and no second lap |

Claims were chosen. [safety.md](../docs/safety.md#claims) has the rule. Chains stayed, and orders that use nothing new kept their bytes.
`8cd31b3e` models the product's own lock with two liars, half-done rounds, a thief followed by a new key and a bypass, and copied disks. Catching up is no pure function, so wiped witnesses have only a story.

**What it costs.** A payment that waits for its claim takes two round trips, and a handset starts with no airtime. On `ordinary-day`, 24 such payments took 125 to 206 s.
Claims at home need idle relays. When the first version of [totals](totals.md) kept them busy, there were 2,224 offers of claims in the market's first half hour, against 278, and `market-day-restarted` jammed.
The gain of claims by themselves was not measured.
