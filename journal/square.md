# The square's common channel

**The problem.** A handset listens to one channel. So a thousand shoppers share one for certificates, texts, receipts and questions, and it carries about five short frames a second.
A certificate that collides is lost to all its hearers at once. Its payers then order again, and the ward's answers drain the relays.

**How we knew.** In a collapsed run the relays were at 60% and this channel was offered 208% of its time.

| | commit | |
|---|---|---|
| Hold back by the load that is heard | `be0c153` | Failed. Collided frames are not heard, so a jam looks idle |
| A question that finds the channel busy is dropped | `ed6d1ab` | Kept |
| A certificate has the first slot after any frame | `8400cda` | Better in steady trade. In a rush it was the cause of the collapse: see below |
| A text must sense the channel clear several times | `73e90b6` | Kept, at four. At three, texts' median was 460 to 740 s against 610 to 800, and the 200th slowest payment 246 to 923 s against 220 to 265 |
| **Three or more slots for payments,** by how many long frames are heard | `ec9aa80` | Kept. No collapse in 27 runs, where a third had collapsed |

**The wrong guess** was that certificates were losing to texts. They were losing to each other. A rush calls more than one a second, each waits for the frame before it to end, and
any two that waited took the same slot. By the count of those who missed all four calls, each call was lost about 45% of the time. The same went for the clerks' other words.

## Receipts

A payer is shown *completed* only on the payee's receipt, so there is one for every payment.

| | commit | |
|---|---|---|
| Each sent to its payer, and acked | `d9ef784` | Two frames and their repeats for each payment |
| Read out in bundles on the common channel, later as trade is brisker | `b7caeb4` | With the questions from those who missed them, a fifth of the channel after a rush |
| Read out again on a timer | `7f5a5ce` | Cost as much as the questions that it saved |
| Read out in a room, in the order of the batch | `a39c1f6` | Off the common channel, but once was not enough: there were as many questions as before |
| Twice, and in a rush one and two minutes later | `0427695` | Read at once, a rush's receipts filled the rooms that its offers needed. Payers were told by p99 1,070 s, since half missed both readings and queued to ask |
| **Whoever asks is answered with a round-up** of the stall's other receipts; one reading in a rush | `c82c4bd` | Kept: 490 to 550 s over twelve runs, with 1,000 questions where there were 2,500. With two readings it was 604 s in one run, with none 750 s. Asking sooner or oftener gained nothing |

Questions about receipts must find the channel clear twice. At three times, a payee that had missed every call went unmended for up to 40 minutes, since that question is also how it finds out.
