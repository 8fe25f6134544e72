# The last texts of a realistic day

**Problem.** Several realistic days ended, at noon on the next day, with texts pending. In `real-day` 15, 2,148 texts between running handsets took over eight hours.

Every sending of mail on that day was logged. All runs have stand-in signatures, and **each figure is one run**. The log and the switches are `bce7c9cb`.

## What they waited for

**We guessed** at backoff among idle relays. But the relays were not idle: seven at one narrow place sent all that they could until between 02:00 and 06:00, and word of their jam kept every timeout at eight hours until 07:00.
Whatever had been lost was asked after only then, and arrived between 09:00 and 11:00. So there were two questions: what was lost, and what filled those relays.

| finding, from 15:00 or 16:00 on | size |
|---|---|
| **Black holes.** The survey gave four relays a link to a spot that they do not reach. By height each was a foot of the slope, with nothing downhill. It tried a text eight times and, if it was busy, dropped it | 152 of the 153 pieces that were lost on a last hop |
| **Overrated links.** Every way downhill from one relay was 3 dB worse than surveyed, and it sent some pieces twenty times. A good way began with a step uphill | Repeats were 26% of the texts' airtime at six relays of the narrow place |
| **Starved acks.** An ack waited three hours at each backlogged relay. A writer gives a text to the relays after seven, though a traveller brought it in the morning | 19% of that airtime |

Both kinds of link had been measured. Measurements change only costs, and heights stay as surveyed.

## Detours

A relay now names itself among those that a piece must go round, if that way is cheaper. Every node works out the same new heights, and the list only grows, so there is no loop. It costs about two bytes on each later hop.

The short trial is valley 15's texts of 17:00 to 21:00, pressed into 2.2 hours with no payments, and stopped 18 minutes later.

| change | texts still on their way | p90, s | kept |
|---|--:|--:|---|
| None | 1,483 | 909 | |
| A detour from a poor hop between relays, if 1.4 times cheaper | 1,181 | 750 | |
| From any hop, last hops too | 1,148 | 726 | |
| The same, if 1.15 times cheaper | 1,050 | 698 | No. In heavy rain every other way looks better, and a text was lost |
| **On that: it must also beat the slope's cost, which knows no rain** | 1,122 | 763 | Yes |
| In its place: it must save airtime with all relays idle (`1e28c710`) | 1,325 | 812 | No |
| With 1.15: the reader's village tells a busy relay of a text that it has overheard | 1,126 | 738 | No |
| With 1.15: no dropping of twins, and no handicap for far texts | 1,282 | 1,128 | No. Those stay |
| **The kept row, and acks pass a backlog** | 1,335 | 917 | Yes, for the whole day's sake |

Last hops lost 7 pieces for 45 in that trial.

## Acks

With no market on, an ack now goes to the head of the texts after ten minutes at a relay. Of the acks of market hours that went by relay, about 430 were still out at 17:00, for 1,600.
Texts that travellers had brought fell from 19% to 9% of the texts' airtime at the narrow place. But acks now take a tenth of that place in the evening, and not at night. **That is a trade: a shorter tail for a longer p90.**

| whole days | over 8 hours | last stored, last acked | trading hours' texts, p50 / p90 / p99, s | payments, s |
|---|--:|---|---|---|
| `real-day` 15, before | 2,148 | 10:54, 11:06 | 725 / 11,225 / 30,268 | 57 / 114 / 273 |
| An early detour, with no check against the slope, and the acks | 1,843 | 08:48, 09:54 | 757 / 13,764 / 32,423 | 64 / 157 / 700 |
| **As kept** | 990 | 09:06, 09:18 | 709 / 12,323 / 28,129 | 56 / 109 / 243 |
| `real-day-spread` 14, as kept | 816 | 08:42, 10:36 | 616 / 13,318 / 30,351 | 51 / 113 / 577 |

All four ended with every text acknowledged. The last two rows include other work on payments. The two changes were not played apart on a whole day.
With real signatures the spread day had left 179 texts, and its payments had taken 49 / 91 / 201 s. One run cannot tell whether its slower rush is luck.

**The aim of eight hours is missed.** The narrow place still has more than it can send until the small hours. In the evening the ledger takes a fifth of it.

## While the market trades

Half of the texts between near villages took over two hours, in the queues of relays that used 18 to 25 s of their 36. [Lifting the limit of pace](what-texts-get.md#the-limit-of-pace) was tried again, with the suspect that was left:
a relay that has lent airtime to texts quotes payments a price by their own pace. On `market-day` 15, to 15:00, texts took 104 / 3,685 s for 136 / 5,235, and payments 49 / 85 / 167 s for 48 / 84 / 144.
It is not kept: one pair of runs cannot show that payments are no slower, and it adds a field to a busy relay's frames.

## Two reports of a text that never came

Neither was a fault of the post.

- **`swarm --deaths --rivals --seeds 921918` at `5ed3264c`.** One witness was dead, another had been put back to an image that knew it had forgotten, and the rest restarted together. Such a ward waits for its keepers, and the simulated ones
  did not come. The two texts were a new handset's, which wait for its takeover.
- **A demo whose clocks leap a day.** A node believes a step after 30 s, which at twenty times the speed is ten minutes. All then restart with no airtime. A text written just after that came within 3 minutes.
  From a demo handset that had never paid, which restarts as a blank one, it took 38.
