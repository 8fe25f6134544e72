# Whose turn it is to leave

**The problem.** A rush fills a batch every 2.5 s. Sent as they filled, they collided in the relays and cost double. Somebody has to wait, and it had better be on a
handset, where waiting is free. But there is nobody to keep a queue, and a clerk is deaf to the others while it gathers.

| | commit | what happened |
|---|---|---|
| A turnstile: each clerk keeps a virtual clock | `e677f7d` | See [overload.md](overload.md) |
| Go a gap after the last departure that was heard | `0587436` | Without texts, gaps of 3 and 5 s collapsed and 8 s got through: 74, 152, 314 s at p50, p90, p99 |
| And later by how much younger the batch is | `f97586e` | Oldest first, until one young batch slipped out. Then all the older ones were due at once: twenty left within 3 s, and eight of those had to be sent again |
| **A line.** A clerk says how long it is once it has joined. Every hearer lets that run down by one a gap | `fcc5740` | No contention and no herds. At a gap of 4 s, about fifty batches left in two minutes, and six had to be sent again |

A line of booked times was the first idea, but the gap must grow as the relays run low, after the bookings are made. Numbered tickets would do that, and need all to agree
on the last number. A length in gaps needs neither. It leaks: clerks that join in the same second take the same place, so a gap of 4 s lets one out in about 2.5.

**A queue must be quiet.** Each waiting clerk told its payers every 40 s that it was still there, and payers who missed that asked. With a hundred clerks that was ten frames
a second, on a channel that carries five. Now the leaving of any older batch counts as that word, and the word is rarer as the wait grows (`e9a12e4`).

**A lost batch** first went to the back of the line, and waited up to 260 s for its second try. It now goes at once (`fe7a807`).

Anyone can say that the line is long. That is worth 64 gaps at most, and has to be said again and again, like jamming.
