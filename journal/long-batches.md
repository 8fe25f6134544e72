# Batches of several frames

**Problem.** A rush did not get cheaper as it queued. A batch was one frame of 20 to 30 orders, and its votes and aggregate vote, 1.4 s of relay airtime, were paid for each.
[market-trials.md](market-trials.md) had tried plain parts, unchecked: a false one spoiled its batch, and each lost one had to be named and asked for.

## The options

| | for | against | |
|---|---|---|---|
| The mesh's own pieces | No code | All must reach one seat, which then broadcasts them back to back. One lost piece loses all, and a seat that misses one is sent all | Not built |
| Each part a batch with its own signature, one vote over all | A false part is seen at once | 48 of 175 bytes in every frame, so 84 orders in three frames for 110 | Priced only |
| A hash of each part in the first | A false part is seen once the first has come | 8 bytes a part, and a false first part is the same problem again | Priced only |
| Numbered parts, asked for by mask | Simple | A timeout must guess which was lost, and an answer serves only the seats that lack that very part | The earlier trial |
| **Reed-Solomon parts, and every choice of them tried** | Any part mends any loss. No byte for authentication | Up to 462 decodings for a part under attack, and one without | Built |

The earlier trial's parity frame had gained nothing, because it was always sent. Here a repair is sent only on a loss, and coding decides only what it holds. The code is 40 lines,
with two tables of 766 bytes that suit a handset's flash.

**The limit** is the parcel. A certificate travels whole in catch-up and as evidence, and liars or lagging seats can give each vote its own objections. As stored, those take up to 16 bits each.
On the air their places are now counted from the one before, which bounds them at three bits an order for each seat. The stored form is unchanged but for the bound of 250.
A record's key has one more word of places for each 64 orders, so old keys are as they were.

## What it gains

`market-day`, valleys 5 to 7, from the opening to about 20 minutes after the rush, with stand-in signatures and the texts from 07:38 on. One run each. Relay airtime is for the batch's
own frames with their acks and repairs, and leaves out evidence of takings.

| | batches | frames each | relay ms a batch | a frame | sent again | round trip p50 / p99 |
|---|--:|--:|--:|--:|--:|--:|
| One frame | 914 | 1 | 3,119 | 3,119 | 3.4% | 20 / 60 s |
| Several, as first built | 136 | 2.24 | 5,968 | 2,660 | 12.5% | 24 / 90 s |
| Several, after [round-trip.md](round-trip.md) | 113 | 2.35 | 4,833 | 2,060 | 5.3% | 19 / 54 s |

The rows are not of the same wards, and the last is flattered by that. Ward by ward, each frame of a long batch cost 0.74 to 0.93 of a one-frame batch, in three sets of runs.
It also holds more orders, being fuller and having no signature of its own.

## Wrong guesses

- **That one coded answer would mend most of a ward.** Repairs cost 329 ms a frame, against 304 for whole batches. The seats that miss a part are the far ones, and they miss every part.
  Coding pays on the way out and in the market, where losses are independent. In the ward it took a better choice of the first seat.
- **That a seat hears a part once.** It overhears the frame and is then given it. So the seat in charge began two collections, one before it had broadcast the last part.
- **That any peer might answer.** One that has only some parts sends those, which serve the asker alone. It now waits for those that have the whole.
- **That relays would be the limit.** The aggregator ran dry first, on its copies at SF10, and then could not broadcast the certificate. Deputies now make the copies.

## What is left

A part is broadcast before anything about it can be checked. So a member can make a seat send 24 frames, and then one every 90 s, where before that took a signed batch.
A flood of more than eleven false parts under one name displaces true ones.
