# Storms in a hamlet

`hamlet-storm` and `hamlet-rush` have 14 relays and one ward, so every fault lands on or beside a witness. A run is
*clean* when the checker finds no promise broken and no affordable payment unpaid.

## What collapsed

At 0f80bec all 100 seeds of `hamlet-storm` were clean, and 13 of 20 of `hamlet-rush`, with 561 payments unpaid.

The first guess was payers' retries holding the relays at 100%. Traces of the worst seeds, summed by ten minutes, said
otherwise: the relays' mean was near 40% while nothing at all was paid. **The ward had no quorum, because restarted
witnesses never woke.** In seed 3 one that came back at 1,209 s was still catching up when it was next switched off, at
5,383 s. In seed 11 four were catching up at once for over an hour. A restarted relay earns 6 ms a second, and four
things kept that from being enough:

1. An answer took minutes to come, and the witness waited 30 s. Each new question made it forget the last, so the
   answer was thrown away and the peer's airtime with it. It then asked the next peer for the same records.
2. Records, and requests for papers, travelled as texts, behind a backlog.
3. An answer that listed a lock not yet seen was dropped whole, and the comparison began again.
4. Tours, inquiries and statements that could not get five signatures still went round all seven seats, and a seal that
   said nothing went back to the clerk.

Once the ward was back, the backlog met three more:

5. A step of a tour that was only waiting for airtime was sent again after 2 s, and the tour forked. In seed 11 there
   were 650 such steps for 822 said aloud.
6. A payer without its receipt showed the whole certificate again, 150 bytes and more across the valley.
7. Waits that suit a market of thousands (75 minutes' patience, a batch every 800 s from home) outlasted the run, with
   the relays idle. And payers who kept showing certificates took each other for a throng.

## What was tried

On `hamlet-rush`, each row on top of the last. The trials were not committed one by one: all but the last row are in
331bc12. A change moves every later frame, so two or three seeds either way are chance.

| change | clean | unpaid |
|---|---|---|
| None (the market's pacing, shortly before 0f80bec) | 21 of 40 | 634 |
| Late answers count; records go as payments; papers are fetched beside the log; brief words go first; waits are 4 times longer and nudges put off from scarcity 0.95 | 25 of 40 | 38 |
| The same from scarcity 0.85 (kept) | 29 of 40 | 78 |
| From 0.95, but 2 times longer; 6 times | 23; 28 of 40 | 136; 128 |
| A receipt is asked for; errands wait at their source and count as one lap | 29 of 40 | 68 |
| A jam's waits are a fifth in a small exchange (this row also took in the turnstile) | 37 of 40 | 47 |
| A tenth (not kept) | 34 of 40 | 145 |
| A dry ward waits 10 times its slots for a step; 30 times | 56; 59 of 60 | 51; 4 |
| 20 times, and takers' slots 8 times longer (not kept) | 57 of 60 | 12 |
| A flat 50 s; a quiet throng is over. **331bc12** | 96 of 100 | 5 |
| Questions slow down as they add up, a paper is not wanted twice, brief words get only a head start (not kept) | 53 of 60 | 34 |
| Trips that too few are awake to sign are given up, and empty seals not sent. **c7594d0** | 100 of 100 | 0 |

Keeping a waking witness's questions at a payment's urgency until it had fetched 60 records, rather than asked 60
questions, made no difference there and was left out.

Relays on a market day are queueing too, so it was played to 42,000 s: 9,154 affordable payments were made at 0f80bec, and
10,054 at c7594d0. That is one run of each.

## Where it stands

| | 0f80bec | c7594d0 | 31970cd |
|---|---|---|---|
| `hamlet-storm` 1 to 100, clean | 100 | 100 | 100 |
| its median seed's p50 and p99 wait | 139 s, 3,463 s | 84 s, 1,966 s | 95 s, 1,831 s |
| `hamlet-rush` 1 to 20, clean | 13 | 20 | 20 |
| its median seed's p50 and p99 wait | 305 s, 4,566 s | 321 s, 3,042 s | 294 s, 2,975 s |
| `hamlet-rush` 21 to 100, clean | not run | 80 | 80 |
| `harrow swarm` 1 to 1,000 | not run | 1,000 | 1,000 |
| `harrow swarm --steward` 1 to 300 | not run | 300 | not run |

Seeds 1 to 60 of the rush were used for tuning. Seeds 61 to 100 were only counted.

**Not cured.** Clean is not quick: a rush's slowest payments wait most of an hour. And a harder case still collapses: 20
relays, one ward five hops from the market, 400 payments in 90 minutes, one witness wiped again and again, and then all
seven switched off together. Of about 250 affordable payments, 232 were unpaid six hours later at 0f80bec, 72 at c7594d0
and 168 at 31970cd. When it was traced, before c7594d0, the ward took over three hours to wake: every broken tour leaves
a lock, and each waking witness must fetch the paper behind every lock of four peers, on 6 ms a second.
[catching-up.md](catching-up.md) and [dry-wards.md](dry-wards.md) go on from there.
