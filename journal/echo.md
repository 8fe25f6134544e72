# Carrying payments on handsets' airtime

**The problem.** With no texts at all, batches going out and seals coming back held the relays round the market, and the corridor east of it,
at their limit. A batch cost 3.5 relay frames out and 6.5 back. [Porters](porters.md) had gained nothing, because their acks and twins ate
what they saved. The rules that came out are in [docs/mesh.md#a-payments-hop](../docs/mesh.md#a-payments-hop).

Figures are from the `crossing` example: the mesh alone for two hours, a batch of 110 to 173 bytes for each of five wards every 55 s, a seal back,
a made-up tour, and a market's chatter. *Cost* is relays' airtime for one batch and its seal, with acks and retries and without the tour.
Nothing is sent again from end to end. One run on each valley. Builds that should not differ move by about 30 ms, and by 100 in a rush.

## On paper first

Frames for a far ward, out and back, with no loss of acks and perfect knowledge, on the first valley:

| | out | back |
|---|---|---|
| One next hop | 3.7 | 6.3 |
| Four takers | 3.2 | 5.5 |
| And one copy from a crowd | 2.3 | 4.4 |
| Three copies | 2.1 | 4.0 |
| Eight copies and nine takers | 1.9 | 3.8 |
| Copies from two spots | 2.0 | 4.0 |

So an echo is worth a third, and the rest had to come from waste. Two spots were never built. Nor were these:

- *A short frame by which an echoer claims the echo.* One hearer in sixteen would miss it and echo too. Sensing misses nothing, and costs no airtime.
  About 1% of frames have two echoers.
- *Lookouts in the market* that repeat a seal from a distant relay. Twenty of them would hear the next ring 40 to 80% of the time on the first valley, and that ring is as busy.
- *Asking in a few bytes before a batch is sent again.* Needless retries are 1 to 4% of the busiest relays' airtime by now, and asking would save half of that.

## What was tried, in order

| commit | | cost on three valleys | arrive out, back | busiest relay |
|---|---|---|---|---|
| `566c18f` | Takers alone | 2,645, 2,052, 1,759 ms | 96, 89, 79%; 97, 91, 79% | 101 to 107% |
| `11e4aa7` | Echoes, trusted; a clerk repeats itself | 1,647, 1,563, 1,597 ms | 99.1 to 99.9%; 97 to 98% | 78 to 90% |
| `ffefcab` | Acks are echoed; a spot beside the market echoes the clerk | 1,366, 1,311, 1,378 ms | 99.0 to 99.7%; 98 to 99% | 65 to 84% |
| `5323cb0` | All that follows, with chatter in the rooms too | 1,446, 1,299, 1,281 ms | 99.5 to 100%; 98.0 to 98.3% | 65 to 77% |

The first row flatters itself: its relays ran dry, and what they never carried cost nothing. With the last code and no handset willing to echo, the cost is 2,668 ms.
Half of batches arrive in 5 s and 99% in 21 s, and seals in 4 s and 17 s. Without echoes the usual wait was half that.

From here on a figure is the mean of six valleys.

**Trust** is worth a quarter: 1,356 ms, against 1,776 if a sender always waits for a taker's ack. It costs about one seal in a hundred.

**The rush** (a batch every 2.5 s for 200 s) undid it at first. A seal in five was lost unnoticed. A market's rooms drown a distant copy at the relays
round it, and copies spoil each other out of their senders' hearing.

| | cost | arrive out, back |
|---|---|---|
| `ffefcab`, three valleys | 1,858 ms | 94%, 79% |
| No echoes, three valleys | 2,584 ms | 97%, 99% |
| `2074cd2`: odds by the din, little trust in a rush | 2,261 ms | 98%, 98% |
| `5323cb0`: more trust again | 1,858 ms | 95%, 96% |

The first two rows had a rush about half as long. The last is a choice and not a gain: a lost batch is sent again within a minute, and a relay that runs dry stays dry for an hour.
Letting acks ride on two more frames saved 7% in a rush.

**The last hop** took 1.4 frames a seal on a whole market day. The clerk had gone back to the common channel or into a room, or its acks were lost in the rooms' chatter.
Relays now go by where they last heard it, and it acks at SF9: 1.15 frames (`57d096a`).

**Small spots run out.** Pricing an echo by what the residents have spent took a tenth off retries (`e78a54b`). In six hours no handset gave more than 156 s.

| trouble, at `5323cb0` | cost | arrive out, back |
|---|---|---|
| None | 1,309 ms | 99.4%, 98.7% |
| 3 dB of rain | 2,123 ms | 98.7%, 96.8% |
| A relay off for five minutes, every three | 1,417 ms | 99.3%, 98.4% |

A call to a ward's seats reaches 4.7 of the other six with an echo, and 3.6 without.

## What gained nothing

- *The cost to go worked out over several takers* (`be9e70f`): 1,345 ms against 1,313.
- *A surcharge on the relays round a market for batches, and dropping a last taker's stale copy* (`fbe30d4`). Three days without texts came out as often worse as better.
- *Echoes on a single channel* (`5ab670e`). About 65% of round trips succeed either way, since relays run dry. **One channel is still not carried.**
- *In a rush, an ack from a seat next door and more takers for a clerk* (`20f6ee8`): 95.6% of batches arrive, against 94.7%. A handset counts only the frames that it
  receives, so it seldom knows of the rush. Done always, 96.4% arrive, and the busiest relays spend 4% more.
- *Tuning.* Fifteen constants were varied at random over 120 runs. In steady trade none moved the cost by more than 5%.

## Wrong guesses

- That a relay which had heard another try the handset could drop the piece. If that one then sent it on, nobody took it.
- That a handset's frame on the common channel could be trusted, since it senses first. Relays do not, and 3% of batches were lost at every taker at once.
- That a busy channel calls for short hops. They make more frames, which make it busier.

## What is left

Of the airtime of the fourteen relays nearest the market, on a day without texts, about 9% goes on pieces that two takers carried, 6% on retries and 5% on claims.
Seals arrive 98.7% of the time where 99% was the aim, and in a rush one piece in twenty is lost.
The whole rush is on a knife's edge. On three seeds of `market-day` without texts, stopped at 09:30, the 200th slowest payment took 407 s, 857 s and for ever.
Without `e78a54b` and the commit after it, it took 391, 589 and 603 s, which three runs cannot tell from chance.
