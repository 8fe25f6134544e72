# A ward that has run dry

**Problem.** With catching up mended, the ordeal's seed 2 still failed, and 4 of 20 `hamlet-rush` seeds with it. The ward's relays sent at 99% of
their budget for six hours. They took 650 to 760 steps of tours an hour, and sealed about 30 batches.

Following single batches showed why. The seats stand in a line, and the middle one had a queue of over ten minutes. Every step that waited there was sent again, forked,
or was dropped as stale, and its seats asked each other what had become of it. Meanwhile the seats at the ends had airtime, heard nothing, and began
more tours: 139 calls in one hour. A tour that should cost 1.5 s cost 7.

## What was tried

On the ordeal's replay in the simulator, six draws of the radio's luck. About 235 payments are affordable.

| each on top of the last | unpaid after 7.8 hours |
|---|---|
| A dry seat begins a trip every 30 s at most | 82 to 146 |
| Small batches wait in the lobby too. A dry ward rests 60 s after the last step that it heard | 25 to 53 |
| The same with 100 s | 7 to 48 |
| It begins no tour while it knows of one that has not ended, and does not ask after tours for 90 s | 0 in all six |
| The same, with two tours at a time (not kept) | 1 to 37 |
| It stays careful for 5 minutes after airtime returns, and waits 200 s to ask. **73ae43a** | 0 in all six |

Resting after silence failed because a step in a queue is silent. Only the tour's end shows that the ward is free.
The last row is there because a restarted relay gets its burst back after an hour, and seven lobbies then began 15 tours in 50 s.

Rests of 30 to 90 s, one or two dry seats, and 150 to 500 s of silence for a lost tour made no difference that six draws could show.
On `hamlet-rush` 1 to 18 such settings gave a geometric mean of 134 to 169 s for p50 and 2,840 to 3,490 s for p99, with one seed or none unclean.
On a market day without texts, stopped at 40,000 s, the rush's p50 went from 189 to 206 s and the unpaid from 10,165 to about 9,500. That day was collapsing for other reasons.

## With two seats down

A half-load market day with witnesses switched off in turn showed a second way to lose tours. One ward sealed 1 to 3 batches in ten minutes instead of 10. Each tour
walked to the end of the line, and from there was sent back to a seat that was off. The mesh hands back a step for a dead *neighbour*, but that seat
was two hops away, so the step waited for it to come back. And a seat that had woken was passed over for eight more minutes, since it was never asked and so never heard.

Now a sender goes on without a seat after 25 s and avoids it for five minutes, and a witness says when it is awake (3f04140). On that day p90 was 2,188 s with
the first of those and 5,535 s without. `hamlet-rush` 1 to 18 were all clean, with 119 s and 2,050 s.

## Where it stands

`tests/ordeal/ordeal.py RUN --seed 2` kept all 18 promises at 73ae43a, unchanged and at its first try, though it ran to its deadline. **At 6d311e7 it failed again.** Every payment
had ended and no rule of safety was broken, but 42 texts and 6 balances were still waiting. In the replay the payments' p99 had gone from about 17,600 s to 23,000 s between the two,
and texts get nothing on a pressed relay while a market seems to be on. Going on without a seat after only 100 s probably forked a dry ward's tours, so it now waits 400 s there.

**Not cured.** The replay's slowest payments still wait four to five hours, and the last balances are checked close to the deadline. Half of the dry ward's airtime now
goes on what passes through it: payers who try again, show certificates and ask for receipts.
[market-storms.md](market-storms.md) goes on from there, and the ordeal has since passed again.

## The ordeal's seed 2, again

It fails at `b40a422` and at `b0dd128`, by lateness alone: five or six texts, one or two unchecked balances, and in the second run one payment. Seeds 1 and 3 (24 relays,
120 payments) pass. In a replay of its requests and faults, payments end at about 25,500 s. Texts get next to nothing until then, and the last is
acknowledged at about 29,300 s, where the deadline is 27,250 s. A quarter of the relays' airtime carries certificates, a fifth is recovery, and a twentieth is votes.

| six draws each, as settings of one build | median end of the last text |
|---|---|
| As it is | 29,290 s |
| After one showing, ask for the receipt and do not show again | 28,990 s |
| Rests after silence may be three times as long | 28,430 s |
| Nudges are put off four times as often | 29,180 s |
| Those three together | 29,150 s |
| A dry ward lets inquiries and drafts pass half as often | 28,470 s |

Draws differ by more than that, so none was kept. Longer waits will not cure it. Certificates have to cross the valley once for all their payees.
