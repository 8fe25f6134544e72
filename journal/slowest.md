# The slowest one in a hundred

**The problem.** With the day carried, the 200th slowest payment took about 175 s, and the target is 120. One run says little, so each row is the geometric mean of
that figure over eight or twelve runs on six to ten valleys, each stopped 40 minutes after its rush. Two means of the same design differ by up to 15 s.

**How each cause was found.** Every slow payment in a trace was put down to the step that took longest, and every batch that was sent twice to the last place where it was seen.
The second count is far steadier than the waits, so it judged the small changes.

## Fuller batches

In a rush every batch is full, so the rush costs what an order takes in bits. By count an order needs 25, and it took 29.4.

| | commit | runs | 200th slowest | |
|---|---|---|---|---|
| Before | `80c37e8` | 8 | 223 s | |
| Answers to payers lose their first place on the channel | | 8 | 184 s | They had been pushing certificates aside |
| **27 bits an order,** and a call may fill its frame | `a619dc5`, `d3dee70` | 8 | 160 s | 34 orders for 31. One call in six had been cut in two |
| A wait of 17 s for each ward, not 19; batches 3.2 s apart | `646e5c4` | 8, then 12 | 154, 165 s | |
| The same, 4 s apart | `6777e7f` | 12 | 156 s | Kept |

The bits came from a Rice code for gaps, numbers and digits, and from saying once for a batch that no order is marked. An arithmetic coder would save two more,
and make the verifier much harder to write. Batches of two frames were worked out and not built: they save 40% in a rush, but double the size of every certificate
that is shown as evidence, and the chance of loss on the way out.

## Fewer batches lost

One in eighteen was sent twice in steady trade. These are per hundred batches, before the rush.

| last seen | before | after | cause | commit |
|---|---|---|---|---|
| On the last hop | 1.5 | 0.6 | Four: a relay that reaches one of the market's three spots poorly; a seat that had not learnt where the clerk was; a clerk still sending copies; a clerk sensing another channel for its texts | `3f20ab6` |
| In an echo that no taker heard | 1.4 | 0.6 | A lost piece was weighed by its own length, and a seal is short | `7daec0e` |
| On its tour | 1.0 | 0.2 | A tour that a seat handed back, for want of the batch, was taken for a branch that had fallen behind, and dropped. It was so in most of the seventeen that were traced | `d2ffeb4` |
| Still on its way | 1.0 | 1.2 | Left. It costs airtime and no time | |

Weighed twice as heavily again, the second row fell to 0.4, and the waits did not. They moved little: 145 s before and 150 s after, but 417 and 379 payments took over two minutes.
A merge then undid all three unnoticed, and the count is what showed it (`6db9e93`).

## The rest

| | commit | 200th slowest, 12 runs | |
|---|---|---|---|
| **A sixth call** of a rush's certificates | `ca4da1c` | 136 s against 149 | Kept. A stallholder that is in a room with its own order can miss five |
| A second room for a ward whose own is crushed | `a2ecc12` | 214 s against 156 | A ward of 1,100 offers 135% of a channel, so it seemed sure to help. But each who moved could become a clerk of three orders, and those scraps ran the relays dry |
| Wards evened out towards 600 members | `526f269` | 160 s against 149 | One valley went from 169 to 101 s, and two from 146 and 224 to about 340. Two full wards at the market tire the same relays |
| One ward's batches 10 s apart, not 6 | | 144 s against 149 | No clear gain |
| Tired wards held back half as long | | 157 s against 154 (8 runs) | No gain, and at a quarter one run took 366 s |
| Texts leave a rush 70% of the hour, not 55% | | 156 s against 134 | No gain, and texts' median rose from 258 to 325 s |
| Texts may fill relays far from the market to 62%, not 45% | `8ad84f4` | 173 s against 134 | Taken out, though texts' median fell from 258 to 198 s. A far ward's seats need their reserve as much as the market's relays do |
| Batches 5 s apart; payers in a crowded room pause twice as long | | 151 s; 149 s, against 134 | No gain. With these and the two above at 149 to 156 s, the 134 was probably a lucky twelve |

Run in turn on an idle machine, four draws each of the reference day to 09:38, the p99 of that stretch was 232, 273, 247 and 277 s at `8dd46cc`, and 250, 181, 225 and 236 s at `38e4901`.
The ranges overlap, and this valley, with a large ward at its far end, gained least.

## What binds

A rush brings 1,900 payments in about three minutes, and the line lets out some eleven a second. Faster, the echoes' channels fill and more is lost than gained.
So its last payers wait a minute before their batch leaves, and a far ward's round trip is then 50 s. Any second mishap takes them past two minutes: a crowded room,
an earlier payment of their own still in flight, a lost batch. The usual payment waits for its batch to fill, and that cannot be shortened without spending the reserve that the rush needs.

## Two frames to a batch, tried at last

A clerk was allowed to fill two frames, up to 61 orders, with nothing else changed. Real starts with shared fences, stopped at 10:00, one run each. The figure is the payments still unpaid then.

| | one frame | always two | two only once the relays are short |
|---|---|---|---|
| `--shape mouth` | 570 | 361 | 1,619 |
| `market-day-double` | 5,688 | 7,393 | |
| `market-day`, and its p99 to then | 6, and 358 s | 19, and 516 s | |

It was not kept. The tours fell by a ninth, and every call, repair and showing of evidence grew by a sixth or more. More copies of each call's echo were tried too, by
weighing a seat that misses it as five frames and not one and a half. Seats then asked for 469 batches in two hours where they had asked for 498, and the waits were no shorter: the seats that miss a call are out of any one crowd's range.
