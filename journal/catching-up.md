# Catching up

**Problem.** A restarted witness may not vote until it has the records and locks of four peers, and it earns only 6 ms of airtime a second.
After the ordeal's ward lost power (`tests/ordeal`, seed 2, replayed in the simulator) its seven relays spent 240 s of airtime and over two hours
on comparing, and only 16 s of that on the records themselves. The rest was questions, answers, a request for each paper, and the same again when they stood in a queue.

## Designs

| design | verdict |
|---|---|
| Digests of ever smaller stretches, one peer at a time, with each peer pushing what differs (until 656c420) | Several round trips for each peer, and it also digs for what the *peer* lacks |
| A cursor into each peer's log | Not built. Cursors go stale unless all six peers are asked often, which costs airtime when nothing is wrong |
| Skip what this witness never signed | Not built. It would be safe, but it breaks the plain promise, and the witness would have to ask later, in mid-tour |
| Wake at once, and stay out of accounts whose locks have not been fetched | Not built. It moves the wait into the tours |
| **One sketch for all peers, answers that only name, and one fetch for each thing** (656c420) | Built. Its cost depends on how much the logs differ, and not on their length |

The sketch is PinSketch, in 90 lines. The libraries that have it wrap C++, and a relay's protocol is `no_std`.
Locks are named by their vote and not their batch where a batch has few left, since after a jam the seats hold the same orders in different batches.

## What went wrong on the way

| wrong guess | what showed it | cure |
|---|---|---|
| Wait 30 s, as before, until relays are known to be queueing | A ward that has just started knows nothing of its neighbours. Every seat asked three more peers before its first question had left | A node with no airtime in hand waits 4 minutes |
| Put locks and records in one sketch | On a busy day stale locks overflowed it, and each peer then needed a full frame of its own | Two sketches (da751cd). If that of the locks is too short, the peer lists them all |
| Say fetched records aloud, to spare the asker its acks | One frame in three was missed near a market, and each miss cost ten minutes | The mesh sees them through, and carries only one copy however often it is asked (da751cd) |
| Slow waking was why the ordeal failed | With waking cut to half an hour, 6 to 77 payments were still unpaid | [dry-wards.md](dry-wards.md) |

## Where it stands

On a market day at half the load with no texts, fifteen witnesses were each switched off for ten minutes, up to three of a ward at once, and one more was wiped (3f04140, one run):

| | median | worst |
|---|---|---|
| From power returning to its last question | 296 s | 2,398 s |
| Its questions and their answers, in all | 277 bytes | 699 |
| Records and papers asked for | 5 | 24 |

The wiped one asked for 184 and was still asking 2.6 hours later, at the pace of texts. In the ordeal's replay, where all seven lose power in a jam, the
four that were followed asked their last questions after 24 to 51 minutes.

**Not cured.** A ward in a jam has dozens of open locks, and each costs a waking witness a paper. After its first 60 records an emptied witness
is fed at the pace of texts, so on market day it may be out until evening.

## A blank handset

It too earns 6 ms a second, so its first payment waits for airtime and for nothing else. Sixty handsets were destroyed, recovered and made to pay
at once on `ordinary-day`, with none to three earlier payments each.

| | median | slowest three |
|---|---|---|
| Before | 184 s | 264, 316, 405 s |
| It does not announce its batch, and shows an old payee their certificate five minutes later (7a26bf8) | 139 s | 220, 232, 321 s |
| It tries the payee directly only once (88069c2), and counts no try that has not left | 131 to 136 s | 229, 274, 779 s, the slowest of each of three draws |

Of those last 180, one took over five minutes. A payment that needs takings from other wards must first fetch their statements, and was not timed.
