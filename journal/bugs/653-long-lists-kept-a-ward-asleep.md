# 653. A ward whose relays restarted in a market went without a quorum until night (K18)
**State:** fixed for restarted seats. A wiped seat can still take until the next day. **Found by** a model tracing `market-day-storm`.

## How it showed
In valley 71 the faults end at hour 14. Five seats of one ward were then waking, and were last seen so at hours 16, 20.5, 23, 29 and over 34. The ward's relays spent most of their airtime on `Compared`.

## Cause
A ward with no quorum gathers hundreds of open votes. Each peer lists them for a waking seat: up to eight pages of five frames, which takes a dry relay most of an hour.

- The list of a peer that was not awake was thrown away after 15 minutes, and so was any peer's after two late answers to a fetch. The six lists were seldom whole at once.
- Late pages added up to a silent peer.
- The last parts of a page were dropped after ten minutes in the queue, and the whole page was sent again while it still queued.

## Fix
A list is kept for longer the more pages it has, and a page ends its peer's silence (`catch_up/asking.rs`). A part for a relay lives for half an hour. Among queues, a long page is not sent again while it may be on its way.

## Trials
From one state at hour 14, one run each, with [650](650-a-batch-for-each-late-payment.md)'s trial. The first row is the run as it was.

| | the five were last seen waking at hours | payments overdue at hour 32 |
|---|---|--:|
| As it was, without 650 | 16, 20.5, 23, 29, over 34 | 7,076 |
| Lists kept | 15.5, 16.5, 16.5, 37.5, 40 | 1,104 |
| **Chosen:** and whole pages, sent once | 15, 15, 16, 16.5, 28.5 | 642 |

The first guess was that dropped and repeated pages were the whole cause. With only those mended, and handsets asking a silent ward for its history less often, five seats were still waking at hour 24.
With one peer asked at a time as well, four were at hour 28. Neither of those two changes was kept.

## Tests
`payments/tests/stories/long_lists.rs` and `a_dry_relay_finishes_the_long_answers…` fail on the code before the fix. The longer patience with fetches and the end of a silence have no test of their own.

## Cost
If a peer's word that it has woken is lost, a seat that holds its long list learns of it after up to nine hours, in place of 22 minutes. Only a list of 70 pledges or more waits longer at all.

## What is left
Pledges are listed in full by every peer, where locks and records are compared by a sketch.
