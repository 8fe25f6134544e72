# 30. A till with a wrong clock never showed a paid sale as paid, or took an old payment for a new sale
**State:** fixed: [no two sales have one number](../leases.md). The rest of this page is from before that.

## How it showed
With its clock ten minutes ahead, or set back, a till left paid sales unpaid and their money out of the day's total. With a lost date, or a stamp that a cheat had set ahead,
an old payment paid a new sale. A till whose balance was not checked yet also called a sale unpaid if the payment's clerk went by a date that the till never heard.

## Cause
Sales, links and takings were ordered by the till's own clock, across restarts, and a certificate was called new by holding its stamp against that clock.

## Fix
- A counter on the disk, the *tick*, orders them (`wallet/sales.rs`).
- A till that does not know that its disk is whole makes the sale's number a *challenge*, by setting its top bit. The payer then puts the number in the order's mark, and only such an order pays the sale.
- So does a till that may share its key with a lost handset, for good, [except in the crowd of a large market](117-replaced-stall-jams-the-market.md). The lost one may know of no other, so an order that bears a challenge pays no sale that is not one, and every other mark has that bit clear.
- There is one more exception: a till that has run for five minutes and has no sign that its disk is old, while it is in a crowd or the relays are busy. It takes a certificate whose stamp is since its start,
  by any of the last four dates that the radio has given. If the stamp does not fit, it says that it cannot tell (`may_be_paid`, as in [bug 77](77-paid-sales-left-unpaid.md)).
- The day's total goes by the radio's date alone: which day it is, on which day a taking came, and whether its stamp is since the start (`wallet/today.rs`).

A challenge in every order was tried, and jams market day. So does one at every unchecked till: on `market-day --rough --seed 901`, with the simulator changed to ask each payee's till for the number,
38% of sales were challenges, payments' p90 went from 177 s to 791 s, and 117 payments and 3,163 texts never arrived, against none.

A search for other comparisons of clocks found two, which went wrong after a clock was set back. The statement was sorted by time, and now merges two lists that each keep their order.
The page's chime and count of new payments went by time, and now go by tick. A clock still decides when an unpaid sale leaves the list, which stops no payment from paying it.
It also decided on which day a refund was counted, which is [bug 119](119-the-days-refunds-by-the-wrong-clock.md).

## Tests
In `crates/ledger/tests/stories/sale_links.rs`: `a_sale_is_paid_and_counted_whatever_the_tills_clock_says…`, `a_till_that_has_lost_the_date…`, `a_certificate_that_was_stamped_ahead…`,
`while_the_air_is_quiet_an_unchecked_till…` and `a_paid_sale_is_not_called_unpaid_though_its_clerk…`. For two tills, `one_payment_does_not_pay_a_sale_at_a_handset_and_another…` and `an_honest_order_that_is_marked…`. In `crates/daemon/tests/till.rs`: `an_upgrade_leaves_each_sale…`, and in `forms.rs` `a_statement_keeps_the_order…`.
On real processes, the last test of `tests/browser/till.test.js`. `harrow swarm --tills --wrong-clocks` plays it all. The first cases were run again.

Two tests asked for the old comparison of times, and now ask the new rule about the same cheat: `a_cheat_cannot_move_a_payment_to_another_sale…`, and the
row "not with a recovered one" of `a_sale_is_paid_only_by_a_new_certificate…`, which became three. The stories of an unchecked till that goes by stamps now open their sale in a crowd, and demand what they did.

## Cost
A sale's number has 15 random bits, so a cheat's old order has one chance in 32,768 of bearing a challenge. Orders are marked, and so go round the witnesses twice, for a till in its first five minutes,
for an unchecked one while the air is quiet, and outside a large market for good at one that has lost takings or has replaced another. That airtime was not measured. Any other mark has 30 random bits, for 31.
A marked request that was keyed in before the upgrade, and reaches the till after it, has an even chance of leaving its sale at "Cannot tell if it is paid". The disk's format changed (`daemon/src/format/ticks.rs`).

## What is left
The first two need a sale that is opened at an unchecked till while the air is busy. Take two histories. In one the disk is current, and a customer pays the sale with a certificate stamped T.
In the other the disk was copied back by hand and lacks just that certificate, which a cheat had had stamped T and now shows again. The till's disk and all that it hears are the same in both.
A later check does not part them, since the till then holds all that the witnesses count. Only a challenge does, or a question to the witnesses at each sale, and a market has airtime for neither.

- If T is since the start, the till takes it, so a cheat who had foreseen the time pays a new sale with a forgotten payment. A restore through Harrow is safe, so never copy a disk back.
  It shows the sale as received: `a_busy_unchecked_till_does_not_call_a_sale_paid…`.
- If it is not, an honest customer's sale stays at "Cannot tell if it is paid", and the payment is listed as an *earlier payment*. The money is there. The swarm met this in 3 of 800 seeds.
  `a_busy_unchecked_till_shows_such_a_sale_as_paid_in_the_end` is expected to fail.
- A cheat can tie a payment that *another copy* of the till took to a sale on this one, if a disk was copied by hand and both are in use at once, or if the sale came back unpaid with a backup. The money is the stallholder's all the same.
  A copy hears just what it would if it were the only till, and had been out of earshot when the certificate was first shown. So run one till for each account.
  `a_payment_that_one_of_two_tills_with_one_key_has_taken…` is expected to fail.

## Review
A second reader moved the radio's date by an hour, either way, between an unchecked till's opening of a sale and the certificate's arrival. The paid sale stayed unpaid for good.
That is why the till keeps four dates, and looks at doubted takings again when it hears a new one (`an_unchecked_till_shows_a_paid_sale_as_paid…`).

The till in `a_sale_is_paid_and_counted_whatever…` had never paid anyone, so that its disk looked blank, and none of the rows met an unchecked till. It now pays first.
The two replaced tests are as strict as they were. A challenge leaves 15 random bits in a mark, so two requests share one only if they name the same sale, and then once in 32,768.

A later reader checked the stories that now open their sale in a crowd. They reach the same path as before and demand the same, and the quiet case has stricter stories of its own.
`is_sale_paid` now runs the pairing that the pages use, at every price that the till has taken, so it can miss no sale that the old copy called paid.

A third reader checked the argument for what is left, and asked whether the till could say that it cannot tell.
- It does not hold for two tills of which one was set up blank or restored, since that one knows that there may be another. That is mended above. The expected failure had played such a pair by accident, and now plays two copies of one disk, with the same demands.
- It holds for a busy unchecked till. That could say that it cannot tell only by saying so of every sale, which was 38% of a rough market day's, and no check would ever resolve them.
  Witnesses could be asked since when they have held each certificate, but the answer would come after the goods had gone, and would rest on their clocks.

A fourth reader played a market day whose busiest stall had been replaced, and its challenges jammed it: that is [bug 117](117-replaced-stall-jams-the-market.md).
No request that is keyed in now can bear a challenge by chance, since `key_in` clears that bit for every one. The expected failure with two copies of one disk demands what it did, and the pair that it used to play has a test that passes.

## Two tills that draw one number
Each of two copies of a disk hears just what it would if it were alone: its own sale, and a link and a certificate that bear its number. Alone it must say *paid*, so both do.
Only a record of each sale at the witnesses would part them, which is a second round of the ward for every sale, and no sale out of its reach. A longer number would make the clash rarer and every order longer, and would not end it.
`nor_if_both_tills_draw_the_same_number` is expected to fail.
