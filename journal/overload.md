# Past the limit

**The problem.** `market-day` asks for 1.3 to 1.45 payments a second for three hours, and 1,700 more in the rush. With full batches and no
texts at all, the five relays that hear the market carry about 1.35. So the day is spent at the limit, and what matters is what happens there.

**How we knew.** Every run was good for 25 minutes and then made almost no payments again that day. Tracing each frame showed a chain:

1. A relay spends its burst and runs dry. Its acks and its steps of a tour come late, so they are sent again. A batch now costs double.
2. Payers time out and order again. The ward answers each with a certificate of 170 bytes, over four hops.
3. Shoppers go home unpaid: 1% within 7 minutes of a payment, 10% within 23, 25% within 46. A payment finished from home costs
   some twenty times what it would have in a batch, which keeps the relays dry.

**Wrong guesses.** That a longer headway would hold out longer: at 160 and 240 s the collapse came *sooner*, because more shoppers had left.
That the relays round the market were the whole trouble: with them spared by porters, the next ring gave way five minutes later.

## Where the queue stands

Each row adds to those above it. The figure is the share of payments keyed in from 09:20 to 09:40 that had reached their payee when
the run was stopped, at about 10:30 without texts and from 11:05 with them. One run each.

| design | commit | no texts | with texts | what gave way |
|---|---|---|---|---|
| Nobody queues; all retry | `abd1552` | under 50% (not counted) | | Everything, from 08:30 |
| **In the relays.** Those at the market keep 2.2 s back for answers, batches live for 90 minutes, payers are patient | `f2f4c76` | 48% | 49%, and 20% two hours on | Each relay had a queue of its own. One that was also a witness never reached the threshold, and held its batches for good |
| **On the clerks' handsets.** Each says when it leaves, and the rest keep a distance that grows with scarcity | `e677f7d` | 75% | 62%, and 1% two hours on | Texts had spent the hour before opening. Batches from home went to dry wards, whose 32 places for tours filled |
| Texts give way when a crowd is heard to gather; **a ward's lobby** holds full batches until five seats have airtime | `6be0fec` | | 87%, and 14% two hours on | 25 to 40% of what was sent was batches sent again, most of them only late |
| A clerk asks after its batch in 5 bytes before sending it again (taken out) | `ad47f6d` | | 80%, and 18% two hours on | Half the questions overtook their batch, which was then sent again anyway |

The first turnstile let through a batch every 10 s when it meant one in 50: clerks that left together counted once, and one fresh from the room
had heard nobody. It now keeps a virtual clock, and a clerk listens before it goes.

Two smaller loops had to go as well. One payer that lacked its receipt showed the certificate, and all thirty payees sent theirs again: 14,000 receipts
for 3,000 payments, and the common channel at 100%. And witnesses nudged the payers of every number that stood in the queue.

## The whole day

| | commit | payments not made, of about 24,400 | texts not delivered |
|---|---|---|---|
| `first-working` | `91a09ba` | 23,823 | 33,771 |
| Turnstile and lobby | a working copy just before `6be0fec` | 5,483 | 21,655 |
| A payer at home asks its ward before ordering again. Before, 325 of 397 seals in one hour named orders that were settled already | `6aa29ad` | 3,211 | 14,062 |
| Receipts share frames with texts, and what was certified at home is shown at a payment's urgency | `0b7d056` | 4,072 | 14,297 |
| Thin batches are kept only in heavy trade | `d9ef784` | 3,523 | 13,637 |

`0b7d056` is **worse**, on one run each, and its parts have not been run apart: they are the first thing to try taking out. Two other valleys
left 3,971 and 4,855 payments at that commit. At `6aa29ad`, `market-day-storm` left 10,010 and one channel 20,201. So **the day is not carried**. At `6aa29ad` 98% of its orders are certified by 18:00. What
is left is telling payees who have gone home, and that waits behind six hours of texts on relays that never catch up.

**What the gains cost at lighter loads.** Keeping thin batches back whenever relays were busy made a quarter of the day slow for nothing:

| share of the day | p50, p99 at `0b7d056` | kept only in heavy trade, `d9ef784` | texts while trading, p50 |
|---|---|---|---|
| 10% | 111 s, 643 s | 41 s, 470 s | 14 s, then 25 s |
| 25% | 178 s, 649 s | 54 s, 384 s | 30 s, then 61 s |
| 50% | 144 s, 1,169 s | 71 s, 722 s | 231 s, then 469 s |

All six runs delivered everything. Payments come first, so the second was kept. Why the slowest 1% take minutes even at 10% has not been traced.

## What to try next

The ring needs about a third more capacity, and then none of the home traffic arises. Its airtime goes on:

- **The seal's last hop, 25%,** half of it repeats to a clerk that has the seal or has stopped listening. If payees kept the batch, one unacked call would do.
- **Batches going out, 22%,** of which 40% are repeats because the ring does not hear the next relay go on.
- **The central ward's tours, about 15%.** Three of its seats are on the ring, which the planner could avoid.
- **Evidence of credits,** 18% in the first hour: [credits.md](credits.md).

And a payer cannot sign its next order while one is queued, so a long queue sends shoppers home with payments that never entered it.
