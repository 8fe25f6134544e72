# 06. A taking was refunded twice
**State:** fixed.

## How it showed
A blank till refunded a taking again after its clock was set forward, after the valley's date was put back, or when a cheat had had the certificate
stamped ahead. Two handsets with one key each refunded the same taking.

## Cause
A till that found a payment which it had not made refused to refund takings "from before its start", and told those by holding a stamp against its own clock.
The stamp is the clerk's choice, and a second handset can refund a taking from after the start.

## Fix
A refund is certified after its taking. So when a till finds such a payment, it marks on its disk every taking that it holds from that payment's payee
(from anyone, if it skipped the payment unseen), and does the same with each that comes later. Once it has caught up it asks for a statement. From then on a taking is
refundable if that statement cannot have counted it: it is more than the till lacked, or is stamped later than anything that the signers had seen.
Stamps are there only compared with each other, so a false one can deny a refund and cannot cause one. See `wallet/suspicion.rs` and `purse/refunds.rs`.

Moving the start along with a step of the clock, and distrusting stamps from the future, each cured one route of the four.

## Tests
In `crates/ledger/tests/stories/refunds.rs`: `a_blank_till_does_not_repeat_a_refund_after_its_clock_has_been_set_forward`,
`a_blank_till_does_not_refund_twice_a_taking_that_was_stamped_ahead_and_still_refunds_new_ones`, `two_tills_with_one_key_refund_a_taking_once` and
`a_forgotten_payment_to_one_member_stops_no_refund_to_another`. The first cases were run again on real processes.

The outside check's M9 did not allow a second till to release its refund. A second reader replaced it with [one as strict](../outside-runs.md#three-checks-that-were-replaced).

## Cost
A handset that finds forgotten payments fetches one more statement from each ward concerned, and its balance is not *checked* until they come. The airtime was not measured.
A taking that comes before that cannot be refunded with the button, and must be paid back by name. So must small ones for as long as a forgotten taking's stamp
is ahead, which is a day at most. A forgotten payment to one member no longer stops refunds to others. The disk's format changed (`daemon/src/format/ticks.rs`).

## Review
A second reader found no second refund, by reading. A certificate that a cheat had made twice and hid under its later stamp is not taken for new, since witnesses count the stamps of their votes too.
Only ordinary statements set the horizon, and never the two narrower kinds of [20](20-abandoned-payments.md). So while a payer has abandoned a payment to a till that has also forgotten takings,
a new taking from that ward which is no larger than either sum must be paid back by name. Otherwise blank and restored tills do refund new takings, as the tests show.
Another tried it on real processes, with three refunds at once, and then a late backup, two backups, an old disk or a ruined page, each with a restart. No taking was refunded twice. See also [bug 87](87-a-refund-of-nothing.md).
