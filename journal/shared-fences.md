# Paying for marks before the market opens

## The problem

A handset that has started cannot tell that its disk is current, so it puts a 32-bit random mark in each order until one of them is settled
([restarts.md](restarts.md)). An order takes 27 bits in a batch, and 61 with a mark. Most handsets are restarted between two markets, so in the first hour of trade
a batch holds far fewer orders, and each certificate that is shown as evidence is longer. That is the hour in which the relays must save up for the rush.

In one pair of runs, an oracle that left the marks out cut payments' p99 by a factor of about five.

## Options

| option | outcome |
|---|---|
| A mark of 16 bits | Not built. An old certificate would pass for a new purchase once in 65,000 restores that repeat a purchase, and stale backups are to stay as safe as they are |
| A mark made from the time, written as a difference from the batch's stamp | Not built. It saves 19 bits, and safety would rest on a clock |
| One mark for a whole batch, chosen by its clerk | Not built. An order is signed before it meets a clerk, and a cheating clerk could use an old mark again |
| Leave the mark out once three summaries have agreed | Not built. No rule of safety may rest on unsigned word |
| A fence for each member, alone, while the relays are idle | Not built. At about 2 s each, 4,000 fences cost more than a market's morning |
| **A fence for each member, in a batch that a spot's residents share** | Built. The safety rules do not change at all |

Residents work out the same appointment from their home's number and the time, so they need no message to meet. The clock only decides who shares a batch.

## Measurements

Real starts, stopped at 10:40, so about an hour after each rush. One run each, but two of the first row with fences. Both builds have the cheaper summaries and the cheaper first text.

| scenario | without, p50 / p90 / p99 | with shared fences |
|---|---|---|
| `market-day` | 65 / 121 / 433 s | 60 / 99 / 169 s, and 66 / 132 / 612 s to 10:20 |
| the same, second valley | 67 / 277 / 1,563 s | 58 / 111 / 430 s |
| the same, third valley | 64 / 154 / 654 s | 59 / 107 / 403 s |
| `--shape mouth` | 433 / 1,460 s / over 1% unpaid | 212 / 949 / 1,830 s to 10:20 |

No first payment was marked in any of the runs with fences that were counted, including one in which every handset was restarted between 05:00 and 06:45.
The fences of 4,000 members cost the relays about 500 s, in the first two and a half hours after midnight.

**What is left.** The run that took 612 s had one ward's middle relay run dry after the rush. Marks were only one of the things that tip a ward over.
A fence also uses up a sequence number, and adds some hundreds of certificates to the witnesses' logs each time that the whole valley restarts.

## Shifts

**Problem.** A drawn valley of 830 members jammed with a light market. A trace showed one spot's 200 residents sending eleven batches of claims in a minute, on the word of idle relays nearby. The ward's far seats ran dry and stayed so for hours.
The retries then left one claim to a batch.

Each row is four seeds of that valley, to 45 minutes after its last payment. A run has jammed if over a tenth of its payments were unpaid.

| change | runs that jammed | payments' p99 in the rest, s |
|---|--:|--:|
| None | 3 | 202 |
| Retries keep the next appointment, on its terms | 4 | |
| Shifts of 57 residents | 1 | 140 to 154 |
| Shifts of 36 | 0 | 138 to 157 |
| Shifts of 57, and the retries | 0 | 140 to 186 |
| Shifts of 36, the retries, and no claim if the last certificate told of under 9 s in hand | 0 | 143 to 175 |
| **Shifts of 36, and the retries** (six seeds) | 0 | 145 to 164 |

Full days are no slower. To 11:00, one run each, p99 went from 442 to 429 s on `real-day` in valley 5, from 406 to 403 in valley 7, and from 279 to 230 with every handset restarted that morning. Relays sent up to 2% more.

**What is left.** In `the_start_of_a_long_ward…` the joining relay still sends 28 to 31 s of its 36 in the third hour, now mostly balance checks.
Holding back the questions to single seats until an answer had been heard gave 30 s. Spreading the retries of members with low credit as well gave 32 s. Neither was kept.
