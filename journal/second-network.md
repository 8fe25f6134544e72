# The second design's network

This is why `crates/network` is as it is. docs/network.md (`docs/network.md` at `d44d5b49`) describes it. No node uses it yet, and
[second-payments.md](second-payments.md) says why, and how to run the two together.

## The problem

`crates/mesh` is 10,000 lines. It guesses what a parcel is from its length, has modes for load, and has no congestion signal that
its users can act on. The two prototypes behind the second design, one for payments and one for texts, had never shared a relay.
The aim was one small network that carries both, and knows only a parcel's class, deadline and key. It is 4,600 lines.

Unless it says otherwise, each figure is one run of the reference `market-day` with nodes started as founders, and comes from counting
the relays' frames by kind. One run varies by a third, so small differences mean nothing.

## Custody, and not retries from end to end

A hop fails one time in four, and a path has five to ten hops, so a hop has to repair its own loss. The first run (`45042e7`) did that
and still collapsed within minutes. Each cause was a way in which a lost *ack* made more work than a lost frame.

| what the trace showed | what was changed |
|---|---|
| A retry was routed afresh, so a packet whose ack was lost went on as two copies | The first four tries name the same candidates, who know the packet again |
| A relay with no airtime took packets and could not ack them | 0.4 s is kept for acks, and a relay that cannot ack does not take |
| Acks missed in congestion were reported as weak links, and routes moved to SF10 | A hop's cost includes the risk that all its quick tries fail |
| A market's chatter drowned the relays on the common channel | One handset in four is a lookout there, and the rest talk on the trade channel |

## Routing by price, held to a rank

The prototype for texts routed by congestion prices alone. With prices that are gossiped every 150 s, and not given, neighbours
disagree and packets loop. Hops between two crowds were the worst, since they cost next to nothing.

| option | relay seconds for each batch | payments p50 |
|---|---|---|
| Prices alone (first half hour of the market, no texts) | 4.46 | 59 s |
| A fixed rank from the survey, with a penalty for going uphill, and no transit from crowd to crowd (`6a762a2`) | 3.79 | 49 s |

The first design spends about 4 s on a batch, and the prototype 1.6 s. Of the 4.46 s, the batch's way to the ward was 1.1, the reply 1.1,
evidence of credits and repair 1.3, the token 0.7 and the multicast 0.4. A quarter of each was retries. The prototype has no evidence,
no repair and free elections, so it was a wrong guess that its figure could be approached by building it faithfully.

The cost of the rank is that it is never relearnt. A survey that is 6 dB too hopeful leaves some parcels waiting for over an hour.

## Several candidates, and what a second copy costs

When two candidates cannot hear each other, both forward. That was first priced at 0.3 s, as if the copies soon met. Under anycast they
go to different seats, and each is answered. These are the relays' budgets in use, added up, from 08:15 to 08:50 with no texts.

| a second copy costs | from founders | from a real start |
|---|---|---|
| 0.3 s | 34.6 | |
| 0.8 times the rest of its path | 33.7 | |
| 2 times (`15b4402`) | 31.8 | 37.5 |
| 5 times (`733ac9c`) | | 34.5 |

The trend is plain and each step is within the noise. It suggests trying one candidate only, except among relays that hear each other well.

## The last hop into a market

About 7% of batches were sent twice in steady trade, and nearly all because the *reply* died on its last hop. Three causes were found, in turn.

1. A lookout with a payment pending moved to the trade channel, so a backlog removed the lookouts and then the replies. At a small market
   that happened at once. Now they stay, certificates are announced on both channels (`3318fe7`), and a relay's third try goes on the trade channel.
2. A handset gave up after two tries when earlier packets had gone unanswered. Its airtime is cheap, so it now tries twelve times.
3. Payers who missed a receipt fell back from broadcast to unicast, eleven frames a second on the common channel (`839ea5a`).

The second and third were first blamed on weak links. Counting frames by channel and by kind is what found them.

## What its own tests found

The tests were written by someone else, and found five bugs that market day had hidden behind retries from end to end. Any node's ack
with the same 14-bit name ended custody, and the same names collided on hop after hop. A candidate that had stood down later acked a
packet and dropped it. Of two long parcels that began alike, one was lost. A lost beacon left a handset deaf to its crowd.

Several of those tests were first written with limits that the crate did not meet, and now pin what it does. They are guards against
getting worse, and not proof that the aims are met. The aims were: no loss of throughput at ten times the load (it keeps 60%), no parcel lost
from a backlog (3 of 1,050 may be), a survey 6 dB out on every link (only on links between relays), and no parcel late round a dead relay (two may be).
The document's *Known limits* has the figures.
