# 28. A witness whose clock was a day ahead did not vote, and one that had signed a closing under a false date signed no other
**State:** fixed.
## How it showed
It was known from the code, and both halves were then shown by tests. With three witnesses' clocks two days ahead, no payment completed. After one night a year ahead, the ward never closed its books again.
## Cause
A witness refused a batch that was a day old by its own clock, because handsets relied on stamps to tell whether an old request could be in the closed books.
Closings were ordered by their dates alone, so none could follow one that was dated in the future.
## Fix
Handsets no longer rely on stamps (bug 3), so a witness judges a stamp by the date that the relays agree on, and only to keep the books tidy.

What safety needs of two closings is that one counts all that the other does. A witness now saves the totals that it signed. If they are dated in the future, it signs a closing for an earlier midnight
once that counts all of them and more, which takes some six days. Witnesses and auditors take the closing that counts more (`ClosedBooks::supersede`). The date only tells them when to look.
## Tests
`three_witnesses_whose_own_clocks_are_days_ahead_go_on_voting` and `a_ward_closes_its_books_again_after_a_night_under_a_false_date` in `crates/ledger/tests/stories/closing_the_books.rs`.
`a_date_by_radio_that_is_set_back_gets_no_young_order_an_old_stamp` demanded the refusal, and is replaced by `a_date_by_radio_that_is_set_back_gets_no_young_request_paid_twice`.
## Cost
One new table, with a copy of the totals last signed. A cheat who sets the date back can have young orders closed early, so that a backup learns less of its pending payments.
## Review
A second reader found two holes, both of which open when the false date at last comes round.

- The ward closed the false midnight a second time, with other totals. A witness that held the first took the two for one, and woke without the payments between them.
  A witness now saves each midnight that it signs for, a row a night, and signs for none twice (`the_midnight_of_a_false_closing_is_not_closed_again`).
- In a quiet ward the false closing then passed for the latest, so a witness that held it never woke, and one that a liar showed it to asked for its totals without end.
  The ward now closes the next night, however little there is to drop (`a_false_closing_holds_no_witness_up_once_its_date_has_passed`). Such a witness can still wait for two days.
  The desk's auditor orders closings in the same way, and was only read.

The replaced test guards what is promised, that the request is paid once. It does not show bug 3's fix, since it passed before that too.
