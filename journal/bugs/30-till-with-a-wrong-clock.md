# 30. A till with a wrong clock never showed a paid sale as paid, or took an old payment for a new sale
**State:** partly fixed. The till's own clock no longer matters. A clerk's stamp still can, at a till that has been switched on and is not checked yet.

## How it showed
With its clock ten minutes ahead, or set back, a till left paid sales unpaid and their money out of the day's total. With a lost date, or a stamp that a cheat had set ahead,
an old payment paid a new sale.

## Cause
Sales, links and takings were ordered by the till's own clock, across restarts, and a certificate was called new by holding its stamp against that clock.

## Fix
- A counter on the disk, the *tick*, orders them (`wallet/sales.rs`).
- A till that is blank or restored, lacks takings, or has only just started sets the top bit of the sale's number. The payer then puts the number in the order's mark, and only
  such an order pays the sale. A challenge in every order had been tried, and jams market day.
- Any other till that is still waiting for summaries takes a certificate whose stamp is since its start, both by the radio's date. A challenge was tried there too. On `market-day --rough --seed 901`,
  with the simulator changed to ask each payee's till for the number, 38% of sales were challenges: payments' p90 went from 177 s to 791 s, and 117 payments and 3,163 texts never arrived, against none.
  With the rule as it is, none of that day's 25,000 sales was a challenge.
- The day's total goes by the radio's date alone: which day it is, on which day a taking came, and whether its stamp is since the start (`wallet/today.rs`).

A search for other comparisons of clocks found two, which went wrong after a clock was set back. The statement was sorted by time, and now merges two lists that each keep their order.
The page's chime and count of new payments went by time, and now go by tick. A clock still decides when an unpaid sale leaves the list, which stops no payment from paying it,
and on which day a refund is counted.

## Tests
In `crates/ledger/tests/stories/sale_links.rs`: `a_sale_is_paid_and_counted_whatever_the_tills_clock_says…`, `a_till_that_has_lost_the_date…` and
`a_certificate_that_was_stamped_ahead…`. In `crates/daemon/tests/till.rs`: `an_upgrade_leaves_each_sale…`, and in `forms.rs` `a_statement_keeps_the_order…`. On real processes, the last test of `tests/browser/till.test.js`.
The first cases were run again.

Two tests asked for the old comparison of times, and now ask the new rule about the same cheat: `a_cheat_cannot_move_a_payment_to_another_sale…`, and the
row "not with a recovered one" of `a_sale_is_paid_only_by_a_new_certificate…`, which became three.

## Cost
A sale's number has 15 random bits, so a cheat's old order has one chance in 32,768 of bearing a challenge. Orders are marked for a till in its first five minutes, and for good at one that has lost takings.
The disk's format changed (`daemon/src/format/ticks.rs`).

## What is left
A till's old disk is copied back by hand, and a sale is opened before its balance is checked. A cheat can then pay it with a forgotten payment, if they had that stamped ahead to a time
between the start and the sale. A restore through Harrow is safe, so never copy a disk back. `nor_does_an_unchecked_till_take_one…` in `sale_links.rs` is expected to fail.

A cheat can also tie a payment that *another copy* of the till took to a sale on this one, if both are in use at once or the sale came back unpaid with a backup. The money is the stallholder's all the same.
So run one till for each account. `a_payment_that_one_of_two_tills_with_one_key_has_taken…` is expected to fail.

At an unchecked till, an honest payment is shown as an *earlier payment*, and its sale as unpaid, if its clerk goes by a date that the till never hears: over five minutes ahead, or from before the till's start.
The money is there, and the stallholder should not ask for it again. Only a challenge can tell it from an old payment, and that was tried. `and_though_its_clerk_goes_by_a_date…` is expected to fail.

## Review
A second reader moved the radio's date by an hour, either way, between an unchecked till's opening of a sale and the certificate's arrival. The paid sale stayed unpaid for good.
The till now accepts a stamp that fits any of the last four dates that it has heard, and looks at doubted takings again when it hears a new one (`an_unchecked_till_shows_a_paid_sale_as_paid…`).

The till in `a_sale_is_paid_and_counted_whatever…` had never paid anyone, so that its disk looked blank, and none of the rows met an unchecked till. It now pays first.
The two replaced tests are as strict as they were. A challenge leaves 15 random bits in a mark, so two requests share one only if they name the same sale, and then once in 32,768.
