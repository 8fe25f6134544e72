# 134. After a closing of an earlier midnight, a checked balance counted closed takings twice
**State:** fixed.

## How it showed
A tester of the core found it, on real processes. A ward closed its books, the valley's date went back by over a week, and the ward closed an earlier midnight. Once the relays had restarted,
a payee showed a checked balance of 14,000 where 7,000 was true. A payment against the difference stayed pending, and held up the next. Nobody cheated, and no disk was lost.

## Cause
A statement names a stamp, `until`, that no payment counted in it is later than. A till adds the certificates that it holds with later stamps. For payments in the closed books, witnesses gave the last closing's midnight.
That is too early if a closing before it had a later midnight. The till then kept the wrong statement for good, since it keeps whichever proves the most.

Two more decisions rest on `until`: whether a recovered taking may have been refunded (`wallet/suspicion.rs`), and whether a certificate is too old to pay a sale (`forgotten_until` in `wallet/till.rs`).

## Fix
- The totals name the latest midnight that the ward has closed, while that is later than their own. Five witnesses sign it with the rest, so it outlives restarts and wiped disks. Statements go by it.
- Totals that were signed before this fix lack it. So a witness also goes by the latest midnight that it has itself signed, which it already kept on disk.
- A till drops its statement when a newer one shows that the ward cannot have paid so much. A payment that was signed against the difference is then refused.
- A till that suspects forgotten refunds takes the `until` of a newer statement that shows no more unseen takings than the old one did.

## Tests
In `crates/ledger/tests/stories/closing_the_books.rs`: `closed_takings_count_once_after_a_closing_of_an_earlier_midnight`, the two `so_they_do_…`, `a_till_drops_a_statement_that_a_later_one_refutes`
and `a_taking_that_is_stamped_after_the_last_closing_may_have_been_refunded`. The decision about sales has no test of its own.

## Cost
One more step of the disk's format. The signed bytes of totals change only after the date has gone back, and relays of an earlier version cannot agree on those.
Until the true date passes the false midnight, statements of closed takings bear that midnight. A till that lacks some of them then asks for a statement after each new taking,
and a statement that is shown to another ward stays in its log. That is so after a false closing that too few signed, too. Not measured.

## What is left
A ward whose last closing was an earlier midnight before this fix still gives the early stamp once three of the false closing's signers have lost their disks. c985e28 never closed an earlier midnight.
A sale that was opened under a wrong statement keeps the stamp that it was opened with.
