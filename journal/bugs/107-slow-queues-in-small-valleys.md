# 107. In a small valley a queue that took hours raised no jam, and texts stayed parked after it
**State:** fixed.

## How it showed
`tests/ordeal` passed with minutes to spare, and at `a9f2ec3` its seed 2 left three texts on their way ([58](58-jams.md)).
The ordeal's own requests and faults were played in `harrow sim`, and each parcel was followed.

## Cause
- **No word of a jam.** The one ward's work takes all its relays' airtime for five hours, so what travels as a text has only its floor, and waits an hour or more at one relay. That queue is seldom 11.5 s long, which is what made a jam.
  Payers in the outer villages heard idle relays, and asked after each receipt every quarter of an hour. A third to a half of the airtime of certificates, links and receipts went on copies of what had already arrived.
- **Parking.** A handset at the market parked a text for 67 minutes when it heard a backlog, for a traveller to bring. Nobody travels for hours in a hamlet. The last texts were still parked when the relays had long been idle,
  and a handshake that was parked could not be sent again meanwhile.
- **A restarted witness's own question starved.** A relay sends its witness's words first, but knew them only by their being 48 bytes or less. A sketch of the log and the locks is longer.
  One witness's questions were dropped from its own queue for 25 minutes, while it carried others' payments.

## Fix
- In a valley with fewer than 60 handsets in the mean village, a relay tells of a jam of the ledger's once one of the ledger's pieces has waited ten minutes among the texts. That word lives 20 minutes and not 48.
- A certificate that set out in a jam is asked after when the jam has gone. It had also waited one to four hours, whatever the relays said, which with the new word left one payment two hours behind the rest.
- In such a valley a piece is parked for 17 minutes at most. If the relays are still backlogged then, it is handed out again.
- A relay's own upkeep for another relay goes first among payments, whatever its length. A statement that a payment waits for no longer counts as upkeep.

An earlier try at the first of these, for both ports and with the longer life, had made things worse. Word of a jam of texts was tried again here, and the last text came 1,200 s later.
Also tried, with no gain that ten runs could show: keeping overheard papers while waking, saying fetched papers aloud, and always asking before a certificate is shown again.

## Tests
`in_a_small_valley_a_short_queue_that_hardly_moves…` and `a_witness_that_has_restarted_asks_its_peers…` in `crates/mesh/tests/mesh/backlogs.rs`, and `a_text_at_a_small_market_is_not_parked…` in `by_hand.rs`.
`and_is_asked_after_as_soon_as_the_jam_has_gone` in `crates/ledger/tests/stories/jams.rs`.

These are all the runs of the ordeal, unchanged and with `--sales 30`, on a machine with twice as much work as it has cores. Each gives the second at which all was at rest. The deadline is at about 27,840 s.

| build | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| `7b2ac43`, before | not run | 26,099 | not run |
| All but the second fix | not run | 25,477 | 23,941 |
| All four | 18,483 | 24,628 | 23,306 |
| `27642cbb` | 19,261 | **27,672** | 24,089 |
| `38cf61c5` | 18,845 | 22,602 | 22,619 |

All passed. At `27642cbb` seed 2 came to rest under three minutes before the deadline, and what it was waiting for was not traced.

In `harrow sim`, with the requests and faults of seeds 2 and 3 and four throws of the dice each:

| | last payment, mean | last ack of a text, mean | the latest of anything | relays' airtime |
|---|--:|--:|--:|--:|
| Before | 24,713 s | 27,175 s | 27,997 s | 2,436 s |
| `27642cbb` | 21,706 s | 24,212 s | 25,728 s | 1,970 s |

At `27642cbb`, `hamlet-rush` keeps every promise with seeds 1 to 20, and 17 of them end settled. Just before it, 18 did, and so did all of seeds 101 to 124, where one had been left unacknowledged and another unchecked before these fixes.
Eight `--rough` rushes in other valleys kept every promise, and seven settled. `hamlet-storm` was clean and settled in all of 36 other valleys, plain, `--rough`, `basin` and `mouth`.
The unsettled runs that were looked into had balances still to check, or a sale link that had been lost once and waits 90 minutes.

## Cost
In a small valley, what waits for a jam now does so sooner and more often: summaries, scrubs and a lost receipt's repair wait until 20 minutes after the queue has gone. Fewer of its texts may go by hand.
A large valley has only the second change and the last. No format changes. Reports count an urgent statement's draft among orders.

## Review
A second reader looked for a jam that keeps itself alive, since receipts travel as texts during one, and can then be the pieces that wait. Four valleys of 40 members were played through eight hours of heavy trade, with the new word and without it.
All kept every promise and came to rest. The 99th percentile of the payments' waits was worse with it in one, better in one, and about the same in two. Three came to rest 1.2 to 3.9 hours later with it, and one 0.4 hours sooner.
The word is a step older at each telling, so no recording can prolong it without bound. Each of the three tests of the mesh fails without its part of the fix.
