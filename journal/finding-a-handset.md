# Finding a handset

**Problem.** Two thirds of the handsets go to market and back, and are not told. Figures are for the morning of `routing.md`.

We did not build a search, since a flood costs every relay a frame. A handset tells its home when it has moved, relays remember what they
overhear, and any of them may turn a piece round. That takes about 650 words an hour of 6 hops each, 5% of the relays' airtime.

## What went wrong

| symptom | cause | cure |
|---|---|---|
| 1,928 words an hour for 650 moves, and moves at night | A faint link is only ever heard at its luckiest, which looked like a move | 12.5 dB to be surprised, not 8 (8fa399e) |
| 3,520 words an hour in the second valley | The market's three spots were averaged, and differ by 10 dB at some relays | Judge by the spot that fits best (30bade6): 638 |
| Hails took 165% of the common channel | A busy relay's silence was taken for being lost | No hails in a crowd (8fa399e) |
| 55% of last hops failed | Word waited behind the very texts that it would have turned | Word goes first, and fewer tries (025735a): 20% |
| 1,161 failed last hops an hour into the empty market at 19:00 | Relays off the word's way kept turning texts to it | Remember the place that was left (3b86060) |
| A text never arrived | Word ended at a relay near home, whose one unacked frame the keeper missed | Word goes to the keeper (31bf548) |

A wrong guess: that only a restarted relay need look for a silent handset at the market. The swarm test lost a text within minutes of
that change, and 31bf548 took it back.

## A wrong belief that nothing contradicts

Swarm seed 3806 lost every text to one handset. It had gone from the market to a village next to its own, heard one beacon that fitted home
within 4 dB, and chose home. From then on all that it heard fitted, and its own frames were acked. Only its home's keeper, where pieces
for it ended, was out of earshot. Our guess had been two spots with one loudest relay. That case is harmless, since the keeper is the same.

| cure | verdict |
|---|---|
| The keeper stands aside after some misses, and lets other relays try | Not built: it spends airtime on every handset that is off, and the relay that could reach this one is no way to the spot that it claims |
| The handset hails when its keeper is silent | Not built: whole villages would hail whenever a relay was down |
| The handset counts its keeper's silence as evidence | Built. It costs nothing on the air. After 25 to 75 minutes, by how well the keeper should be heard, it prefers a spot kept by a relay that it does hear |

The belief may still be wrong, but it is then wrong about a spot whose keeper reaches the handset.

Two more ways to be unreachable for ever turned up in the swarm, and each has a story in `mesh/tests/mesh/faults.rs`.

| what happened | cure |
|---|---|
| Relays went on calling a handset at SF8 after its keeper was back and it had returned to SF7 | Where the keeper is up, every other try is at the spot's usual spreading factor. Doing so everywhere lost texts to villages whose keeper was down |
| A handset that had missed a relay's replacement sent to it over 80 times with a proof under the old key. It heard that relay well, so never took it for down | After six sendings it tries another relay, and after 18 it asks for amendments. A replaced relay takes that question unproved, on one common share (fc06ec7) |
