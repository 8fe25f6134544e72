# 134. After a closing of an earlier midnight, a checked balance counted closed takings twice
**State:** fixed. What was left of it needed a version that was never released, whose formats are now refused, so its three expected failures are deleted.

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
- Nor does a till keep a new statement that adds more to its certificates than that same statement says it can lack. So one that holds the taking counts it once, even if nobody remembers the false midnight
  (`closed_takings_count_once_though_the_false_midnight_is_forgotten`, which failed first). If it also lacks other takings from that ward, its balance stays unchecked, and it cannot spend those, until a sound statement comes.
- A till that suspects forgotten refunds drops, at the upgrade, what earlier statements told it about them, and asks again (`wallet/upgrade.rs`). See *Review*.

## Tests
In `crates/ledger/tests/stories/closing_the_books.rs`: `closed_takings_count_once_after_a_closing_of_an_earlier_midnight`, the two `so_they_do_…`, `a_till_drops_a_statement_that_a_later_one_refutes`
and `a_taking_that_is_stamped_after_the_last_closing_may_have_been_refunded`, with the test after it. The decision about sales has only the expected failure below.

## Cost
Two more steps of the disk's format. The signed bytes of totals change only after the date has gone back, and relays of an earlier version cannot agree on those.
Until the true date passes the false midnight, statements of closed takings bear that midnight. A till that lacks some of them then asks for a statement after each new taking,
and a statement that is shown to another ward stays in its log. That is so after a false closing that too few signed, too. Not measured.
A till that is replaced in that time, and lacks some of those takings, must pay back by name any new taking from that ward that is no larger than their sum.

At the upgrade, a till that suspects forgotten refunds and lacks takings fetches one more statement from each ward concerned. Small takings that it holds by then from a suspected customer must be paid back by name.
That does not touch a till that comes straight from c985e28, which kept no such statements.

## What is left
Both cases take a ward that closed an earlier midnight under a version between c985e28, which never did, and this fix.

- That ward gives the early stamp again once three of the false closing's signers have lost their disks, until the true date passes the false midnight. A till that is replaced, and is then shown such a taking's certificate, counts it twice until its next statement, and can refund it twice.
  No paper that is left names the false midnight. `so_they_do_at_a_replaced_till_though…` and `a_taking_is_refunded_once_though…` are expected to fail.
  To that till the certificate looks just like a new payment's, and the ward's totals look just like sound ones. Only a fresh statement after every taking could tell them apart, and every replaced till would have to wait for those. That was not built.
- A sale that was opened under a wrong statement keeps the stamp that it was opened with, so a cheat can pay it with a closed taking that is stamped after the till's start. It takes a replaced till at a large market.
  `nor_for_a_sale_that_was_opened_under_a_statement_with_too_early_a_stamp` in `stories/sale_links.rs` is expected to fail.
  Two mends were weighed, and neither was built. To go by the stamp of any later statement is the rule that caused the regression below, since the figures do not show which statement was wrong.
  A step of the disk's format could put every such unpaid sale in doubt, but the wrong statement stays on the disk for the next sale, and a till that dropped it would forget that it lacks takings.

## Review
A tester who tried to break the fix, on real processes, found that it had caused a regression. A replaced till refused to refund a new taking, and said that it might have been refunded already. No money moved wrongly.

The first fix mended a wrong `until` by taking that of any later statement which showed no more unseen takings. But a sound statement does that too. It happened when a customer paid while the till was off,
if another payment had arrived since the first statement. And after one taking under a false date, every small new taking was refused until that date came round.

The figures cannot tell the two kinds of statement apart, so that rule is gone. Only an earlier version can have stored a wrong `until`, so a step of the disk's format drops the stored ones and the till asks again.
The step also marks the takings that only such a stamp can have proved new, which the first fix had missed.

In `stories/refunds.rs`, `a_replaced_till_refunds_a_new_taking_that_was_made_while_it_was_off` and `…new_takings_after_one_under_a_false_date` fail with the old rule.
`so_it_may_at_a_till_that_an_earlier_version_gave_too_early_a_stamp` refunds twice without the step. The tester's two cases and the first case were run again on real processes, once each, and were right.
