# 28. A witness whose clock was a day ahead did not vote, and one that had signed a closing under a false date signed no other
**State:** fixed. [Checkpoints](../checkpoints.md) have no date, which ends the two cases under *What is left*. The rest is the record of the dated closings.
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

A tester found, on real processes, that a ward which had closed its books under a false date on c985e28 still closed none after the upgrade. Balances stayed right, and the logs grew. That version saved no totals of what it signed.
A witness with none now does the sums for that midnight again when it starts, and saves them. Its books have only grown, so they count all that it signed. It also counts the last midnight that it signed among those that it never signs again.
`a_ward_closes_its_books_again_after_the_first_releases_false_closing…` failed first, and the tester's case was run again. It costs one more write of a row for each closing.

The first mend went by the witness's closed books instead, which left out a false closing that only three or four had signed. Those signers could not tell what it counted, nor that nobody had completed it.
`so_it_does_if_only_four_signed_the_false_closing` failed with that mend, and `the_next_closing_supersedes_that_false_one…` has a liar complete the closing afterwards.
The sums also count what was paid between the false closing and the upgrade, so such a ward closes its books some six days after the first payments that follow the upgrade.

## What is left
A tester showed with a story that a false closing which only three or four signed still holds a ward's books open, if it counted the orders of a member who has signed nothing since. No true midnight's totals count those, and a witness signs none that count less than it has signed for.
That lasts until the member signs again or the false date has passed. Balances stay right, and the logs grow. No fix was tried, and `and_though_a_member_has_paid_only_under_the_false_date` is expected to fail.

c985e28 kept only the last midnight that it signed. If it closed several false ones, the others can be closed a second time when they come round. Witnesses take the same midnight for the same closing.
So one that has been off since the first, and comes back just then, wakes without the payments in between. It counts as a witness that has forgotten until the ward's next closing.
`nor_does_it_close_again_an_earlier_false_midnight_of_the_first_release` is expected to fail.

No record of those midnights is left, and to skip every midnight before the last would bring this bug back. Witnesses could name a closing by its hash when they compare logs.
That was not tried: it changes the messages of every start, for a case that takes two false closings on the first release and a relay that is off for weeks.
