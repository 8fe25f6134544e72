# One witness answers for three

All figures are with stand-in signatures.

## The problem

`market-day-storm` 17 held through its rush, with a median near 80 s, and then stayed jammed for hours. We took the relays that were off for the cause, since each ward slowed as its own went.
A probe then gave the relays' airtime by kind of message, for the twenty relays that carried most batches, from 09:27 to 11:00. One run:

| | share | distinct pieces | sendings |
|---|--:|--:|--:|
| Batches on their way out (`Submit`, `Part`) | 24% | 178 | 760 |
| **Questions about an account's history, and their answers** | **20%** | 689 | 2,111 |
| Hop acks | 16% | | 6,152 |
| Seals on their way back | 7% | 147 | 452 |
| Tours | 6% | 370 | 421 |
| Urgent checks | 5% | 230 | 709 |

The storm restores, replaces or clones about twenty handsets an hour. Each asked three witnesses, and all seven at every retry, at a payment's urgency. Every question and answer was a small frame with an ack of its own on each hop.
So a few dozen payers took nearly as much of the bottleneck as the batches of thousands. Before the jam the share was 5%: slow answers drew retries, and those slowed the answers.

## The options

Three witnesses must agree on a page, and their answers are nearly always the same bytes. Only the four-byte tags differ.

| | crossings of the valley, each way | |
|---|--:|---|
| As it was | 3, and 7 at a retry | |
| Ask at most three at a retry | 3 | Built too ([money-before-upkeep.md](money-before-upkeep.md)), and kept for the direct tries |
| Broadcast the question in the ward | 1 out, 3 back | Not built: the answers are the larger half |
| **Pass it from seat to seat, and send one answer with three tags** | 1, and two hops inside the ward | Kept |
| Pass only a digest of the answer | The same | Not built: a last seat that differs would lose the first two answers |

A seat whose answer differs sends its own to the device, so the device hears exactly what it would have heard from three. It checks each tag as before, and the ledger is unchanged.
A liar can swallow a passed question, so every third try goes straight to the seats. Among idle relays every try does, since that is quicker and survives a dead seat.

## What it gains by itself

Whole days, three lucks each, p50 / p99 in seconds.

| | before | after |
|---|---|---|
| `market-day-storm` 17 | 304 / 17,440, 401 / 29,692, 490 / 28,646 | 86 / 2,964, 88 / 3,734, 96 / 3,246 |
| Its texts' p90 while trading | 21,170, 22,191, 25,810 | 14,078, 14,355, 15,173 |
| `market-day-storm` 18, which was not traced | 135 / 2,676, 114 / 3,045, 146 / 4,283 | 83 / 1,274, 82 / 1,965, 81 / 1,233 |

Two payments were unpaid at the end of one run before, and one at the end of one run after. Neither was traced. No day without lost handsets was played with this change alone.
The stories are in `crates/payments/tests/stories/testimony.rs`.
