# What a start costs in the second design

The second design is not in service ([second-payments.md](second-payments.md)). The commits here are on its line of history.

## Checking disks after a whole valley has started

**Problem.** In the first eight hours after a real start, with no texts, the relays sent for about 7,500 s. Airtime by message showed that
statements and catching up were under 400 s of that. The rest was summaries: each of 35 seats asked four other wards about its waiting
members every 27 minutes, and answers came so late that a quarter of the handsets asked again.

| considered, and not built | why not |
|---|---|
| One question, passed among three seats that each add a MAC | About 700 s by estimate, but a mismatch needs the present summaries as well, so it is a second mechanism |
| Each seat keeps the other wards' totals up to date by deltas | The cost follows payments, not restarts, and would fall on market day |
| Accept a total that matches any prefix of the takings since the start | A forgotten payment and a new one of the same amount would pass for each other |

**Chosen** (`776dc1b`). A ward answers for the asker's whole ward when that is little longer, and the asker caches it. A handset says how long ago it
started or was last paid, and is served from the cache only if that is newer, so three opinions mean what they did. It asks its three nearest seats. A payment
that the disk cannot cover hurries the summaries, where it used to wait up to seven hours.

| `ordinary-day` without texts, first eight hours, one run each | before | after |
|---|---|---|
| Between wards | 2,740 s | 160 s |
| Between handsets and witnesses | 2,940 s | 1,540 s |
| Acks in frames of their own | 910 s | 240 s |
| Questions from handsets | 16,380 | 12,088 |

Most totals are zero in a new exchange. In an old one a ward answers only for those named, as before, unless many are waiting.
A market day with every handset restarted that morning has no figure, because the plain day collapsed too.

## Payments from home

The slowest 2% of an ordinary day's payments took seven minutes or more. Their payers lived within earshot of the market square, and so waited for
company and called for their payees as if it were open. Now a resident counts as at a market only after hearing it (`3d601cc`). Without texts,
p50 and p99 went from 8 and 468 s to 7 and 22 s, in one run each.

## A restarted relay

After a common start the seats that were traced woke within eight minutes, and all 35 spent under 100 s of airtime on it. The time goes on earning airtime, at 6 ms
a second. The reserve for acks now grows from nothing after a start (`9338419`), since a second of it took nearly three minutes to earn. That was not measured alone.
