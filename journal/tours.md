# Getting five votes

**The problem.** A batch of 30 payments can have about 5 s of relay airtime in all. Of that, the tour of its ward took 2.3 s, and 38% of
those frames were retries. A fan-out was ruled out on paper and never built: five votes of 55 bytes, each over three hops, are
2 s before any loss, and all of it falls on the relays round the market.

| | commit | relay airtime of one tour | |
|---|---|---|---|
| Seat to seat, with acks; on a miss, another seat | `91a09ba` | unbounded | A lost ack left two live branches, and each forked again. 15 of 100 storms settled |
| Only the branch that is ahead goes on; each tour is planned from the survey | `2a396b1` | 2.3 s | 30 of 30 storms settled |
| Each step said aloud to three ranked takers, with no acks | `675ae61` | 1.65 s | Kept. The next step is the ack, and a lost frame costs 0.4 s |

**The way there and back** had the same trouble, and the same cure: a payment's frame names several relays, and the best that hears it
carries on (`Hop::Any`). Retries are still about a quarter of those frames.

**Wrong guesses**
- That one call of the batch would be overheard by all seven seats. It takes 2.4 calls, and about two `Want`s a batch besides.
- That a retry should go another way. More often than not only the ack was lost, so the piece travelled twice.
- That a relay which stood down as a taker could mark the piece as seen. It was then deaf to it as the next hop, and seals were lost.
- That a seal could be addressed to the clerk by name. It went by way of the clerk's home village, until the witness put the place in it.
- That the clerk could hear its seal on the common channel. Half were lost there, so it waits on a trunk channel.

**One call, echoed** (`d3b3a6b`). The batch is now called once, with a village echoing it, and whoever has what a seat lacks answers in turn. A tour takes about 1.3 s.
Calling only when a seat asks cost the same airtime, with 948 questions against 594, and was slower. A branch that went on after the seal found every order settled, and could bring
the clerk that instead, which set thirty payers ordering again. It now stops (`5d10db5`).

**What is left.** Without texts a batch costs about 3.7 s in all, where it was 6.4: going out 18%, the seal 20%, calls 9%, steps 14%, evidence of credits and other records 18%, word of who has moved 7%.
