# What upkeep and jams spend, message by message

Every figure is one run with stand-in signatures. Each parcel was labelled at its source with its message, and each relay's frame was shared among its parts by their bytes.

## The ledger on an ordinary day

**Wrong guess:** that the ledger's third of `ordinary-day` was a steady drain. In valley 5 the relays sent for 22,430 s, and upkeep during the day was small.

| | relay s |
|---|--:|
| Polls and totals | 530 |
| Comparisons of logs | 190 |
| Notices | 160 |
| Checkpoints | 70 |
| **Everything between midnight and 06:00** | **5,750** |

The simulator has all 4,000 members look at their balances once the last payment has ended. That is harsher than a valley, but a morning of restarts does the same.
Seats dropped what they could not afford, so members asked 17,500 times, mostly at distant seats. And 401 tills ended their day in that second, each with a void in a batch of its own, which jammed the wards for 75 minutes.

These trials have that day's payments and only its last two hours of texts, and count from midnight until the last check.

| | relay s | answers | hours |
|---|--:|--:|--:|
| Before | 5,740 | 4,900 | 6.5 |
| Voids gather. Seats queue questions, and begin five at a time while relays are not busy | 4,850 | 7,900 | 5.5 |
| And the first three tries go to the nearest seat, which ignores a repeat | 4,100 | 6,200 | 5 |
| A frame of checks is one draft, which returns to its seat before the next leaves | 4,280 | 7,700 | 4.5 |
| **And a seat leaves to a peer the members that it sees in that peer's draft** | **3,900** | 6,100 | **4** |

- Gathering the voids saved about 900 s of that. They are still signed at once, so an old image is noticed as soon as before, but for a minute.
- Pacing by the relays' mean scarcity failed. The one relay that joins a long ward had hours of drafts waiting, while the mean looked idle. A window of one draft needs no such signal.
- A question to a ward often reaches two seats, since an errand's ack is slow. That and the handsets' own repeats still make three answers for two members.
- With no question dropped, later tries need not wait for idle relays, which ends [bug 188](bugs/188-a-lost-check-waits-for-idle-relays.md).
- With that, the whole day cost 20,634 s for 22,430, and its hours from midnight 4,300 s for 5,950. That build has other changes too.
- Not tried: fewer comparisons and polls. Together they are 3% of the day.

## `market-hour`

A dry handset kept each sending of a batch for 90 minutes, a life that dates from when batches queued in the relays. So an aggregator that had just started sent only stale frames.

| a batch's frame is dropped | paid in two hours, of 5,425 | `real-day-failure` 11: p99 to 11:06 |
|---|--:|--:|
| As it was, on two builds | 913; 1,268 | 3,039 s |
| Everywhere after 240 s | 1,633 | 3,785 s |
| Everywhere after 90 s | 2,101 | |
| By relays alone after 90 s | 1,057 | |
| **By its own handset alone after 90 s** | **2,002** | 2,459 s, with or without, on a later build |
| As it was, and relays keep 600 ms for acks, or 2.5 s for answers | 1,064; 1,197 | |

**It still does not clear in six hours:** 733 were unpaid after eight, against 1,369. Once the stalls have gone, a payment costs a question, a receipt and a share of a reissue, each across the valley.
That is about 1 s, and the busiest relays then send for over 80% of their budget.

## The storm

In valley 11 it left 3,930 overdue at hour 35. The town's two wards are the only way between the others, and their sixteen relays are spent from the rush until the end.
From 09:00 to 11:00 they gave 18% of their airtime to whole certificates and 11% to histories. The far wards sent about 30 frames in 20 minutes, for one to twelve aggregate votes. At night a reissue holds three payments.

| tried in 2489d765, and taken out | what it did |
|---|---|
| A long certificate that one payer asks for is reissued with only that payer's orders | It halves those answers. But the reissues take most of that back, and `market-hour` had 3,979 overdue at hour 4, against 4,046 |
| History is asked of three seats behind queues, and not seven | 15% less for histories. With the row above, the storm had 5,688 overdue at 13:00, against 3,993 |
| A backfill travels among the texts | 2,000 takings came back in 161 minutes, against 193 |

**Found, and not mended.** A recovered handset's query names every pending request, so each new one discards the answers that are on their way. One stall had not caught up after 95 minutes.
And until it has listed its past, which waits for idle relays, each payment for a sale reads the skipped numbers again from three seats.

## What airtime cannot do

- **A recovered stall** is bound by its own radio. It sent 761 frames for those 2,000 takings, which was about all that it earned. Half an hour gives it 10.8 s, or some 200 of the shortest frames, and 72 certificates take a question and an ack each, before any list.
  So that aim needs a ward that streams certificates unasked.
- **`real-day-failure`** 11 has no seat among the relays that lose power, so nothing wakes there. From 08:00 to 11:30 its fourteen busiest relays sent for 92% of their budget, and 1% of that was texts.
  No rule for a restart or a reserve can add to that. A fifth of it was acks and routing, and a quarter of the rest repeats, so it is not shown that airtime cannot suffice.
