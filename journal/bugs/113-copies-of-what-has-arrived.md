# 113. Relays spent the night on texts that had already arrived, and handed texts out after the market had closed
**State:** fixed, where a relay can hear the text arrive.

## How it showed
In `market-day-outage --seed 2 --valley 6`, a fifth of the busiest relays' airtime in the four hours after the close went on pieces whose bytes had reached their handset before.
Hand-outs for a market that had closed at 14:00 were still being made after 18:00, and the handsets near the square gave those texts to the relays once more.

## Cause
A text on a market day is brought by several travellers, and each that misses the reader's ack gives it to a relay. Nothing told that relay that the text had arrived, though it had often heard both the last hop and the ack.

A relay took word of a journey for a sign of travel when the word came, which could be hours after it was sent. And a hand-out that trade had left no airtime for stayed at the head of the queue for good.

## Fix
A relay that hears a last hop and its ack lets go of its copies. It takes no further copy of that sending of the post's for an hour, or for 12 hours while any relay has a jam, and a sender gives the same bytes another serial when it sends them again (`mesh/src/relay/arrivals.rs`).
Payments and the parts of a long parcel are left alone. No text can be lost by this, since its sender keeps it until the reader's own ack comes.

Travel is dated by the word. A hand-out that has waited 50 minutes is dropped once trade is over, and the relay still has the piece itself.

Not built: letting go of a text when the reader's ack passes on its way back. That was a further 3 to 4% of the busiest relays. An ack shows only three bits of its position, so a relay could take it for a later text's.

## Tests
`a_relay_that_overhears_a_text_arrive…` and `a_text_that_is_sent_again_after…` in `crates/mesh/tests/mesh/backlogs.rs`. `word_of_the_mornings_journeys…` and `a_hand_out_that_trade_left_no_airtime_for…` in `market_day.rs` beside it, and `a_text_that_was_said_to_have_arrived…` in `forgeries.rs`.
With these fixes alone the first case left 1,779 texts at 36 hours, for 2,925 (one run each). [58](58-jams.md#on-full-size-days) has the days with all fixes.

## Cost
A relay remembers up to 4,096 arrivals. No format changes. A member who forges a last hop and its ack has the relays in earshot drop that sending, as a forged ack of a true hop already did.
If the sender has restarted, or sends the same bytes more than eight times in 12 hours, a sending has about one chance in eight of being taken for one that has arrived. The next has another serial.

## What is left
A copy that waits out of earshot of the reader still crosses the valley. Such copies took 7 to 11% of the busiest relays in the nights that were measured.

While there is a true jam, a forged arrival is believed for up to 12 hours, and can cost that text its retries for so long. A relay cannot tell it from a true one, since acks carry no proof. The text is only delayed, and the cure is to find the radio.
`and_so_in_a_jam` in `crates/mesh/tests/mesh/forgeries.rs` showed that until [414](414-a-forged-arrival-in-a-jam.md).
A shorter memory would pass that test and not end the attack, by reading: one forged ack of a true hop loses the sending as well, and in a jam its sender waits up to 12 hours before the next. A cure needs a proof in every ack, which was not built.

## Review
A second reader forged an arrival at each relay on a text's way, each for another of the eight serials. An hour later, four sendings in a row were all dropped on about half of the seeds, since the relays believed it for 12 hours.
They now do so for an hour unless there is a jam. The full-size days above were played before that change.

The tests fail without the fix. The rest is from reading: both lists are bounded, a collision of the 64-bit hash is out of reach, and a reader that acks a hop and then crashes, or is an impostor, gets the retry under another serial.
The test of retries now also sends every half hour, since a relay no longer remembers an arrival after an hour.
