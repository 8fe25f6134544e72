# 962. A freeze that three or four witnesses have does not stop a payment

**State:** fixed, from a minute or two after the holders can reach the rest.

**Found by** a model, reading the tests that the fix of [800](800-a-completed-payment-waits-for-its-payer.md) had changed.

**Cause.** The other seats voted, and the ward finishes an order that three report. It must: three votes and four denials are what a completed payment leaves with two liars. Only the desk spread a curb, and it may be off or lost.

**Fix.** The other seats must not vote, so the holders tell them ([amendments.md](../../docs/amendments.md#holds)). Three peers' word is believed, since one is honest.
A seat keeps as its own what three have from the desk. It only abstains, while they do, if some of the three have it on hearsay after a start. That costs nothing: those three would stop the payment anyway.

| not built | why |
|---|---|
| Finish a curbed order only if its payee says that it has lost its disk | It only delays. With three votes the order can never be released, so the member's next payment finishes it. By reading, that was so in 0.6.0 too |
| Have holders object earlier in the tour | A thief picks the seats |
| A signature on each hold, so that one holder is enough | 48 bytes more in each of the desk's questions, which go when its airtime is shortest |
| State curbs in the hourly comparison | Hours, to hear three peers |

**Tests.** `a_freeze_that_three_witnesses_hold_stops_a_payment` was expected to fail. Five stories in `stewards_word/holds.rs`, and two planted bugs.

**Cost.** Nothing with no curb, or if the log brings it within a minute. Otherwise 42 messages of about 12 to 16 bytes within the ward, 12 more for each start of a seat, and one from each holder to a dead seat every 11 to 16 minutes, until the log ends the hold.

**Left.** A payment that gets three votes before the holders have told the rest, as behind a cut, is finished. No ward can tell it from a completed one. A lower limit that came in a sheet has no hold, and is not passed on.
