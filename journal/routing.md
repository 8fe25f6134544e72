# Routes and hops

**Problem.** A relay has 22 KB an hour, and at SF7 a frame's fixed cost is that of 16 bytes. On a market day some 2,000 texts an
hour cross five or six relays each, beside the payments. The rules that came out are in `docs/mesh.md`.

Unless it says otherwise, a figure here is from *the morning*: `market-day` with no payments, and only the texts from 07:00 to 10:30,
stopped at 11:00. "Late" is how many of its 16,400 texts had not arrived by then. Three figures are for three valleys. One run
each, and p90 moves by about 100 s between builds that should not differ.

## Set aside on paper

- *Adverts.* The survey already says who hears whom. All that changes is who is busy and who is dead, and every frame can say that.
- *Each node's own shortest path.* Nodes hear different prices, so pieces could loop. Heights that all agree on cannot.
- *A frame for each ack.* It costs as much as the text that it acks.

## What was tried, in order

| commit | change | p90 | late |
|---|---|---|---|
| edc0cca | Downhill routes, riding acks, near and far | never | 4,802 |
| 8fa399e | A crowd does not hail; moves need strong evidence; a longer wait for company | never | 1,758 |
| 025735a | Word of a move goes ahead of texts; acks ride for longer | 6,102 s | 1,570 |
| 30bade6 | Porters (`porters.md`); a market's spots are told apart when judging a move | 3,063 s | 1,168 |
| c5da70f | Twins dropped; prices tell of backlog; the reserve only where there is trade | 910 s | 153 |
| f719277 | Handsets hand texts to porters | 994 s | 269 |
| 7b9a776 | A hop falls by its length | 866 s | 106 |

The first version collapsed with no payments at all. Handsets that missed three acks hailed, the hails drowned the acks, and
any frame heard next was taken for an answer and moved the handset, which then sent word of it.

Lucky links were a surprise. One 4 km link at −5 dB put its near end below all its neighbours, so every piece from the east queued
there for 20 minutes with no other way down. Heights now fall with distance too, and prices still find the link.

## What each idea is worth

At 17d4aee, with one thing switched off:

| | p90 | late | relay airtime |
|---|---|---|---|
| everything | 855, 789, 933 s | 76, 100, 250 | 5,041, 5,207, 4,984 s |
| no far relay | 1,120, 1,267, 1,300 s | 214, 225, 411 | 5,176, 5,486, 5,150 s |
| prices that do not rise with pace | 1,645, 1,659, 1,609 s | 278, 307, 531 | 4,498, 4,752, 4,557 s |

Prices spend 10% more airtime in all, and halve the wait.

## The whole day, which the morning hid

With all 100,000 texts and no payments, 17d4aee took 44,048 s of relay airtime and was still draining at 35 h: p50 15 s, p90 1.9 h,
p99 11 h. Acks starved as errands, so senders asked after them at the urgency of texts, and by evening those probes were a third to a
half of the bytes. Relays that had missed word of a return also went on sending texts to the empty market. After 3b86060: 28,556 s,
p50 12 s, p90 49 min, p99 5.1 h. At 799a016: 28,112 s, p50 12 s, p90 50 min, p99 4.5 h. `ordinary-day` there has texts at p50 2.7 s and
p99 299 s, and payments at p50 3.5 s and p99 14 s.

## What binds

Texts alone hold the relays around the market, and the cuts on either side, at their limit from 08:30 until the afternoon. A delivered
text takes 4.2 relay hops and 1.3 retries, and its twins 0.4 more. In a busy relay's frames, labels take a quarter and acks a tenth. The
target for texts while trading (p90 15 min) is missed even before any payment is made.
