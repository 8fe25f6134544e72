# Fuzzing

`fuzz/run` runs libFuzzer targets, with overflow checks and assertions on. Until [0.6.0](#the-readers-of-060) they had found no panic, hang or failed round trip.

| target | what hears the input | inputs | edges | inputs a second |
|---|---|--:|--:|--:|
| `frames` | Two whole relays and two whole handsets, behind the network's seal | 2 × 10 million | 10,984 | 22,000 |
| `ledger` | A witness, a household's wallet and a guest's | 2 × 10 million | 9,010 | 37,000 |
| `steward` | A crier, a reader and the desk | 2 × 10 million | 4,164 | 100,000 |
| `post` | A household's post | 10 million | 3,153 | 22,000 |
| `compression` | The expander, and the round trip | 3 × 3.4 million, on one corpus | 217 | 16,000 |
| `radios` | The Semtech and KISS parsers | 10 million | 1,125 | 182,000 |
| `client` | The API's JSON forms, amounts, recovery words, slips, certificates and charters | 10 million | 5,436 | 154,000 |

All ran on the code of `3960a7c`. The first three ran again on `9828d5a`, after chains and the review's fixes.
After 3f04140 all seven ran again for a million inputs each, and found nothing in the product. `frames` stopped once, because it did not know
an echo's copy for a sound frame. It has since been made to feed copies in too, and has not been run with that.
At `38e4901` all seven ran again for ten million inputs or more, `frames` with copies, and found nothing. `compression`'s were shared among several processes on one corpus.

## Getting deep

A fuzzer that stops at the first signature tests nothing, and an insider can make most of them. So:

- The verifier takes nearly any signature, and `cfg(fuzzing)` lets inputs past the three keyed tags.
- An input can take something that the nodes said lately and change it, and so match their hashes and nonces.
- A ledger message is padded, so that its length need not be exact. Ones are no point of the curve, so nothing could be added
  to such a signature. Zeros as well, in the second run, raised the edges from 8,037 to 9,010, though new code is part of that.
- Starting nodes costs milliseconds, so one cast hears 4,000 inputs. The price is that a crash may not replay from one input.

Replaying the corpora reached 179 of the ledger's 202 compiled functions, 48 of the steward's 52 and 32 of the post's 34.
Comparison tracing made the compressor five times slower for nothing, so that target ran with `--no-trace-compares`.

## Not covered

- The API's handlers and the radio drivers' threads: only what they parse is fuzzed, and not a few small private forms.
- Inputs over 300 bytes.
- A vote in a later round was never reached in that replay. The model check and `forged_papers.rs` cover it.

## The readers of 0.6.0

Each reader that was added after `4d874f1c`, and what feeds it:

| reader | target |
|---|---|
| New frames and messages of the mesh, ledger, post and steward, with sale numbers, checks and tenures | `frames`, `ledger`, `post`, `steward`, whose entry points are unchanged |
| A certificate's coded parts | `parts` |
| Offers, talk, urgent calls and groups' headings | `neighbours` |
| The pocket handset's flash | `flash` |
| Sheets as text and as workbooks, and Komunitin's export | `sheets`, new. It wraps the input in a workbook, since a changed zip file fails its checksums |
| Language samples | `samples`, new. An input takes a second to learn |
| A charter's language model | `compression`, which now alters the model |
| Charter files, closure and candidacy slips, dates, stalls' requests, and seven new forms | `client` |
| The mark's memory, the airtime log, every other saved row, and the migration from format 15 | `disks`, new. It changes one row of a kept market's disk, and starts the node |

At `3c67b344` each target ran for two minutes of a busy core, and `ledger` and `disks` for five more. That is 99 inputs for `samples`, 70,000 to 350,000 for the slower ones, and one to ten million for the rest,
so far less than the earlier runs. With the runs before it, four panics were found:

| target | input | now |
|---|---|---|
| `ledger` | A signed batch in which an order is chained to a claim at a later number. **Any member could stop their witnesses so,** in 0.5.0 too | The order is turned down, with a story and a planted bug. At `b14c0d2c` 18 million inputs found nothing more |
| `disks` | A saved delivery whose own order names an unlisted member | Refused as damaged |
| `disks` | A saved vote of an eighth or later seat | Refused as damaged |
| `disks` | A saved delivery whose certificate names a ward that the charter lacks (`070200000000002300000004000000000000002300000004`) | **Open.** Each loader checks a certificate's members, and none its ward. One check of the whole batch should serve them all |

**Not fuzzed:** the pocket handset's exchange file past its hash, the handler that turns a pay sheet's rows into payments, a backup's envelope, the encrypted records of idempotency keys, and the SX1262's replies.
