# 49. Two forged frames from any member cut a village off for a day
**State:** partly fixed. A village can no longer be cut off, but a forged place can still hide one handset for hours: if it is away among busy relays, and its home's keeper is down, or both that keeper and the market's relays have lost its word.

## How it showed
A member advertised, in the names of two relays, that all their links were gone. Their neighbours believed it for 24 hours. A member could also hand such a piece to a true relay, which said it aloud as its own.

## Cause
An advertisement was proved only by the network key, which every member has.

## Fix
An advertisement ends in a code for each hearer, under the key that the two relays share, and over the time (`relay/links.rs`). A relay says nothing to those nearby on another's behalf.
Believing advertisements for under an hour was the other way, but a busy relay sends none, so market day would have lost its corrections.

Two other forgeries lasted as long. Faint frames in a relay's name are now outweighed by a few true ones (42). A false word that a handset is home lasted four hours, and a handset that is away now repeats its word every 50 minutes while its relays are idle.
To repeat it as often among busy relays would feed a jam. So a handset proves its word to the keeper of its home, which looks for it at the proved place when it has missed it at home (`relay/find.rs`).
A handset can also be said to be behind a dead relay, where it is never missed. So a relay that has had no way for a piece for 20 minutes in all sends one copy to the handset's home.
Time in a queue does not count, so a relay that only seems down in a rush causes no copies.
A keeper that has restarted has no proof, and guesses at the market. A relay that misses the handset there turns the piece to where it last overheard it to be, if that was in the last five hours.

## Tests
`crates/mesh/tests/mesh/forgeries.rs`, which has the first two cases, and `links::a_true_advertisement_is_believed`.
The false place among busy relays is `so_is_one_whose_relays_are_busy` and `a_true_proof_does_not_serve_for_another_place`.
Each is played on 400 seeds, of which 4 may need a second sending, as in [60](60-stories-that-needed-luck.md): on one, four tries in a row were lost at the right place.
The false place behind a dead relay is `a_handset_that_was_said_to_be_behind_a_dead_relay_is_found_at_home`, `and_so_by_a_payment_that_is_sent_again` and `and_so_while_the_relays_before_it_are_busy`.
The restarted keeper is `and_one_whose_keeper_has_restarted`. The last two were expected to fail. The second of them now demands on 40 seeds what it did on one.

## Cost
An advertisement is up to 48 bytes longer, which is 0.4 s at SF10, and only the 24 relays that hear it best use it. Old and new relays cannot read each other's. A handset that is away sends up to five times as many words while the relays are idle.
A word to or from a handset's home is three bytes longer, and old and new nodes cannot read each other's words.
A text for a visitor whose relay is dead makes one more trip, to the visitor's home and perhaps back. So does one for a handset that is missed both at home and at the market, and was last heard of elsewhere. Neither was measured on a market day.

## What is left
A guess at an advertisement's code is right once in 32,768, and a hearer soon holds all posers to one member's share of its airtime.
A parcel for a handset whose place was forged is still tried at the false place first, which costs a text some minutes. A handset that was said to be behind a dead relay got a payment that was sent every ten minutes within 40 minutes on 999 seeds of 1,000, and within 80 on the other. No copy goes home of a relay's own payments, which it hands back at once.

A keeper that is down or has restarted has no proved place. If the market's relays never overheard the handset's word, have restarted or were lied to as well, it is not found until its next word:
within 50 minutes, or four hours while the relays near it are busy. Nothing is lost, since the post and the ledger send again, and a steward need do nothing but find the radio that forges.
The test is `forgeries::and_one_whom_the_relays_at_the_market_have_forgotten_too`, which is expected to fail. To mend it, keepers would have to save every proved move, and the mesh has no disk. For a keeper that is down, every word would need a second proof, for another relay. Neither was built.

## Review
A second reader tried every code in turn, and none was believed: the hearers had found the poser out long before the right one came (`forgeries::nor_does_a_member_who_tries_every_code`).
Another forged a handset's spreading factor, and its place at other spots, for texts and payments. All arrived within the hour but for a spot whose relay was dead, which hid a handset at home for five hours. That is mended.
A third read the copy from a busy relay and the turn from a guess for a piece that circles or multiplies, and found none: each relay copies a sending once, and a turn renews its date.
The turn comes before another of the market's relays is given a try. So a handset at the market that only such a relay reaches, and whose word of its move was lost, waits for its next word.
