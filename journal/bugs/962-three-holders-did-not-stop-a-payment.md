# 962. A freeze that three or four witnesses have does not stop a payment

**State:** fixed where the relays are idle, from a minute or two after the holders can reach the rest. Among busy relays that takes up to three hours.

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

**What failed.** At first the statements passed all other traffic, and went whatever the load. `harrow swarm --steward --cold --seeds 229` then never settled. A late log mostly means that airtime is short, so a seat among busy relays now tells one peer in half an hour, and the seed passes. That the statements caused the jam was not shown.

**Tests.** `a_freeze_that_three_witnesses_hold_stops_a_payment` was expected to fail. Six stories in `stewards_word/holds.rs`, and two planted bugs.

**Cost.** Nothing with no curb, or if the log brings it within a minute. Otherwise 42 messages of about 12 to 16 bytes within the ward, 12 more for each start of a seat, and one from each holder to a dead seat every 11 to 16 minutes, until the log ends the hold.
Of seeds 1000 to 1099 of `--steward --cold --marks`, 98 pass before and after: 1022 and 1079 failed before, and 1047 and 1079 after. In 1047 the desk is put back to a backup before three amendments have left it.

**Left.** A payment that gets three votes before the holders have told the rest, as behind a cut, is finished. No ward can tell it from a completed one. A lower limit that came in a sheet has no hold, and is not passed on.
