# Past the limit

The first half of this page is the day that could not be carried, and the three queues that were tried for it. [The second](#carrying-the-day) is how it came to be.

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

## The whole day, at that time

| | commit | payments not made, of about 24,400 | texts not delivered |
|---|---|---|---|
| `first-working` | `91a09ba` | 23,823 | 33,771 |
| Turnstile and lobby | a working copy just before `6be0fec` | 5,483 | 21,655 |
| A payer at home asks its ward before ordering again. Before, 325 of 397 seals in one hour named orders that were settled already | `6aa29ad` | 3,211 | 14,062 |
| Receipts share frames with texts, and what was certified at home is shown at a payment's urgency | `0b7d056` | 4,072 | 14,297 |
| Thin batches are kept only in heavy trade | `d9ef784` | 3,523 | 13,637 |

`0b7d056` is **worse**, on one run each, and its parts have not been run apart: they are the first thing to try taking out. Two other valleys
left 3,971 and 4,855 payments at that commit. At `6aa29ad`, `market-day-storm` left 10,010 and one channel 20,201. So **the day was not carried**. At `6aa29ad` 98% of its orders are certified by 18:00. What
is left is telling payees who have gone home, and that waits behind six hours of texts on relays that never catch up.

**What the gains cost at lighter loads.** Keeping thin batches back whenever relays were busy made a quarter of the day slow for nothing:

| share of the day | p50, p99 at `0b7d056` | kept only in heavy trade, `d9ef784` | texts while trading, p50 |
|---|---|---|---|
| 10% | 111 s, 643 s | 41 s, 470 s | 14 s, then 25 s |
| 25% | 178 s, 649 s | 54 s, 384 s | 30 s, then 61 s |
| 50% | 144 s, 1,169 s | 71 s, 722 s | 231 s, then 469 s |

All six runs delivered everything. Payments come first, so the second was kept. Why the slowest 1% take minutes even at 10% has not been traced.

## Carrying the day

No way of queueing could help while the relays had less airtime than the day needs. A flow model of the texts alone, on three valleys, showed where
more was to be had. The busiest relay is at 79 to 84% with no help, at 45 to 57% if handsets forward, and at 39 to 48% if a whole village listens
and so hears what one handset could not. That became the [echo](echo.md), which halved what a batch costs to carry, and [texts by hand](by-hand.md).
The [tour](tours.md) lost a fifth, and the timetable and turnstile gave way to [a clerk for each batch](gathering.md) and [a line](line.md).

**What binds now** is the five or so relays that a market hears at SF7. Every seal comes in by them, and a batch costs them 0.5 to 0.7 s together.
The hour that holds the rush must fit in 36 s each. Steady trade takes about 55% of that and the rush about 30%. A relay that has spent its
burst has only 6 ms a second for an hour, which is about what trade needs. So a backlog that outlasts the burst hardly drains.

Below, the figure is the wait of the 200th slowest payment up to about an hour after the rush, which is close to the day's p99. Runs that should not differ
vary by a third, and a collapse comes or not by chance. Most of the early conclusions from one run were wrong.

| | commit | runs | collapsed | 200th slowest in the others |
|---|---|---|---|---|
| Echoes; the headway follows the voters' spare airtime; batches 7 s apart | `f97586e` | 3 without texts | 0 | p99 275 to 345 s |
| The same with texts | `39e4e37` | 3 | 3 | |
| Texts must find [the square's channel](square.md) clear four times; a queue of clerks is quiet | `73e90b6` | 3 | 0 | p99 653 to 1,397 s |
| A line; a lost batch is sent again once a later one is back. Texts need three clears | `d5c0301` | 12, four settings | 6 | 232 to 1,091 s |
| Texts may not lift a relay's pace into what a rush needs | `a28ab62` | 12 | 4 | 218 to 315 s |
| Receipts in a room; no stale batches in queues; fewer tries at a seal | `2902a0b` | 15 | 2 | 248 to 1,057 s |
| **Several slots for payments after each frame** | `ec9aa80` | 27 | 0 | 208 to 923 s, half under 275 |
| A clerk keeps airtime for its calls; a lost batch goes to the head of the line | `fe7a807` | 6 | 0 | 172 to 349 s |
| Texts leave a rush 55% of the hour, not 42%; a longer headway; no scraps after a rush | `0cdd887` | 8 | 0 | 146 to 234 s |
| A long wait brings a batch forward; headways grow with the line | `0427695` | 8 | 0 | 154 to 219 s |

Four rounds went on sparing the relays, because they were what ran dry. But they ran dry of *repeats*, and the repeats came from certificates that
collided in the square. Listing the fate of every batch in a trace found that, and four more plain bugs. Tuning found none of them:

- Two clerks in one room answered each offer at the same instant, so neither was ever heard, and every payer became a clerk too.
- A seat that had heard a batch only as an echo did not learn where its clerk was, and sent the seal to the clerk's home.
- A clerk spent its whole burst on roll calls and slow copies of its batch, and then could not call out the certificate.
- A dry relay kept its copy of a batch for many minutes. When it came out, it fetched a second seal, which was offered four times to a clerk who had gone.

**Tried and taken out**

| | commit | 200th slowest, three valleys |
|---|---|---|
| Seats kept off the relays at the market, by pricing them up | `ec9aa80` | 480, 366, 309 s with it; 431, 923, 246 without. A steeper price collapsed two valleys: the seats moved to the corridor, which is as full |
| A low relay at the market does not stand behind other takers | `2902a0b` | 323, 208, 208 s without it. The batches that it would have saved were lost |
| A lost piece weighed as 50 frames, not 20 | | No better in nine runs |
| A burst of 55% of the budget, not 40% | | Geometric mean of eight runs 184 s, against 182. It would also slow every restart |
| Headways of 110 and 140 s, before the line | | The rush collapsed as before |
| Batches 3 s apart in a rush, or 6 | | 242 to 325 s and 342 to 517 s, against 199 to 246 s and 246 to 923 s at 4 s on the same builds |

**What it costs.** Texts. Leaving the rush 55% of the hour took the 200th slowest payment from 227 to 182 s (geometric means of eight runs, with a headway longer by a ninth),
and the texts' median wait in the first hours of trade from 635 to 909 s. And the usual payment: the headway is set for the slowest, so half take over a minute.

[slowest.md](slowest.md) goes on from here.

## More than a market day

The day was carried, but at 1.3 times its payments it still collapsed, to under 0.3 payments a second. A trace showed the stages. The line grew to a quarter of an
hour. Its batches had 20 orders and not 31, since they had been closed when it was short. One order that was settled elsewhere sent a whole batch to the back.
Then shoppers went home: a fifth of the clerks with their batches, and payers with chains of four, each of which cost the relays what a batch does.

Payments completed in each of the first four hours, at twice the trade, one run each. An ordinary market day's busiest hour has about 6,300.

| | commit | 08:00 | 09:00 | 10:00 | 11:00 |
|---|---|---|---|---|---|
| Batches fill for as long as the line is; a mended batch keeps its place; a clerk at home sends its certificate back once | `48f81fd`, run at `7daec0e` | 5,843 | 6,045 | 3,147 | 1,463 |
| And those who come home unpaid gather for four minutes, or ten (never committed) | | 5,843 | 5,808, 5,865 | 3,065, 2,725 | 920, 1,023 |
| Without that; what serves one payer gives way in the relays | `5fbd3ba` | 5,715 | 6,701 | 5,288 | 4,477 |
| **Payments are turned away from a line of 8 minutes,** and wait 10 minutes at home | | 5,871 | 8,417 | 7,380 | 7,183 |
| The same, and wait five hours at home | | 5,871 | 8,525 | 9,520 | 8,256 |
| From a line of 5 minutes, and wait an hour at home | | 5,734 | 9,244 | 9,056 | 7,615 |

Turning away had been built for [one channel](one-channel.md). I had guessed that eight needed only fuller batches, and spent two rounds on those. But a network
that has run dry does about a third of the work for the same airtime, so nothing helps except to keep it from running dry. With a short line, one order in twenty was sent twice,
where it had been two in three.

Five minutes made `market-day-storm` much worse (p50 434 s against 161), because its lines pass for overload. Eight changed nothing there, so `7c8898f` has eight, and an hour at home.
The price is paid by those who are turned away: at twice the trade they wait for hours, and are shown as pending meanwhile.
