# The preamble

**The problem.** Airtime was counted with 8 preamble symbols. MeshCore's source (1.17.1, `preambleLengthForSF`) sends 32 at SF7 and SF8 and 16 above,
and its KISS protocol has no command for it. That is 25 ms more for each frame at SF7, where a full frame takes 318 ms and an ack about 45.

**What was done.** The preamble is part of `Band`, and so of the charter. The medium, the duty budget and the drivers count it, and a relay asks
its forwarder for the same. A handset's settings say what its firmware sends, MeshCore's figures if they are silent, and it will not start if that is more than the charter counts.

## What it costs

`market-day` at `5792ea3`, on the reference valley and those of `--valley 2` and `3`, one run each. Waits are in seconds, and texts are those sent while trading.

| | payments p50 | payments p99 | texts p50 | relays' airtime | texts, payments left at the end |
|---|---|---|---|---|---|
| 8 symbols | 60, 59, 59 | 158, 626, 210 | 261, 266, 268 | 30,885; 32,829; 32,848 | none |
| MeshCore's, set in the charter | 72, 171, 79 | 1,033; 22,035; 78,262 | 1,096; 1,269; 1,109 | 45,034; 50,187; 55,199 | 48, 0; 1,508, 0; 4,903, 140 |
| the same, with every estimate and two slots 25 ms longer | 70, 71, 64 | 901; 1,359; 285 | 1,041; 759; 800 | 36,902; 40,577; 40,740 | none |

In the second row the mesh pays for the true airtime, but its waits for acks, its echoes' slots and its routes' costs still assume 8 symbols. Relays sent
23 to 38% more frames. The third row was a trial and is not in the product: `SpreadingFactor::time_on_air` itself had the long preamble, and `PROMPT_FRAME` and `TAKER_SLOT` were
25 ms longer. So the preamble itself costs 19 to 24% of airtime and triples or quadruples the texts' median wait. The collapse comes from timers that do not know of it:
every wait should be derived from `Band::time_on_air`.

**Not counting it** was worked out from the first row's frames, each lengthened where it stood. 59, 44 and 57 relays pass 36 s in some hour, the worst by 17%, and
14, 15 and 25 handsets, the worst by 27%.

## Options

| | |
|---|---|
| Rebuild the firmware with 8 | **Chosen.** It is one line. The risk is range, since MeshCore lengthened the preamble for reliability, and the simulator cannot judge that |
| Found the exchange with the long preamble | Kept, for exchanges that are far from their relays' limits |
| Lower the duty cycle to make room | No. The extra is a fixed time for each frame, so only a cut of about 35%, for a radio that sends nothing but acks, is sure to be legal |
| 8 at relays and 32 at handsets | Not measured. It would spare the relays, which are what binds, but every estimate of a frame's length would have to know who sent it |
| Time the modem's `TxDone` to learn its preamble | Not tried, for want of a modem. It would replace a setting that a person can get wrong |
