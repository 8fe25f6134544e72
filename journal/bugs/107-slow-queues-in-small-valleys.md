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

## Cost
In a small valley, what waits for a jam now does so sooner and more often: summaries, scrubs and a lost receipt's repair wait until 20 minutes after the queue has gone. Fewer of its texts may go by hand.
A large valley has only the second change and the last. No format changes. Reports count an urgent statement's draft among orders.
