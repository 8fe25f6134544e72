# 880. A thief pays while a freeze waits to be decided
**State:** fixed. Found by the swarm (`--steward --cold --marks` 393 and 813274, `--growth --cold --marks` 229), and by promise W14 of `tests/outside`. It is the rest of [731](731-a-freeze-waits-for-airtime.md).

## How it showed
| seed | keyed in | decided | what was paid |
|---|--:|--:|---|
| 393 | a freeze at 2,552 s | 9,040 s | The thief's payment at 10,278 s. The pages of curbs were behind proposals in the desk's radio |
| 813274 | a lower limit at 2,528 s | 9,697 s | The member's at 9,733 s. The desk was put back to a backup in that second, before any page had arrived |
| 229 | a leaving at 3,639 s | 9,907 s | A payment from or to the leaver |

## Cause
No witness heard of a curb until the steward's ward had decided it, and runs are decided one at a time. In a valley that is short of airtime the slowest change of a storm took a median of 31 minutes (50 seeds of `--steward --cold --marks`).
Even then its page queued behind the desk's proposals, and a dry relay on the way kept its last 0.6 s for answers, which a handset's message is not.

## Fix
- The desk sends a [hold](../../docs/amendments.md#holds) as the curb is keyed in. The rule is in `ledger/src/witness/holds.rs`: a witness abstains until the log's next word on the member, or for two days of its own running time.
- Holds and urgent pages of curbs go as `Class::Sync`, which passes all else in the desk's radio and in each relay, and may use a relay's last airtime.
- Reports list a relay's holds, at one byte when there are none, and a desk takes a thaw of a member whom three witnesses hold, though its log lacks the freeze. Without that, 813274 lost the freeze with the desk's queue: the hold stood, and the thaw was refused as no change.
- What the desk's radio repeats for want of an ack counts against `RoutineBudget`.

A hold names the last amendment on its member, and not its own number, since a desk that is lost with its queue leaves that number to another change. A witness keeps each serial that has renewed a hold, on its disk, since its replay window is forgotten at a restart.

## Tried and dropped
- **Proposals to one seat at a time,** so that seven copies do not run out of time in the radio. The slowest decision of a storm took a mean of 2,872 s against 2,725 s (`--steward`), and 1,102 s against 1,104 s (`--growth`), over 50 seeds each.
- **A leaving's hold under the routine budget.** Proposals had spent that, and it reached 4 relays in 229.
- **A timer for each hold.** Three holds to dry relays took all the desk's airtime. Those that a witness has not answered now go together.
- **A hold that the desk can lift.** A desk that replaces a lost one knows nothing of the freeze, and would have freed the thief.

## Tests
`stewards_word::holds` (stories), with three planted bugs. `a_curb_that_cannot_be_decided…`, `a_leaving_that_cannot_be_decided…` and `the_desk_renews_a_hold…` (sim). `a_desk_that_is_short_of_airtime…` was expected to fail, and now plays all three seeds.

## Cost
Seven questions of about 20 bytes and their answers for each urgent curb, and one to each relay for a leaving that is 15 minutes late. Where airtime is short they delay the decision. With the first form of the hold, the slowest decision of a storm took a mean of 2,725 s where 0.6.0 took 2,324 s (`--steward --cold --marks`, 50 seeds), and 1,104 s for 1,047 s with `--growth`.

## What is left
- A hold cannot reach a ward that is cut off, and a desk that has just started takes no freeze until it has heard five seats.
- Of a sheet of lower limits, most have no hold.
- A hold ran out after two days, and a wiped witness lost it. Those are [963](963-a-lost-curb-was-forgotten.md) and [962](962-three-holders-did-not-stop-a-payment.md).

## Review
At first the next desk made a lost curb again by itself. That put changes in the log which nobody had asked that desk for, and failed `a_blank_desk_that_proceeds_signs_over_no_amendment…`.
A model, testing the ledger, found two more faults, both because a hold named a number of the lost draft. If that was high, no thaw ended the hold, and each was followed by a new freeze. If it was low, the remaking of a lost limit ended the hold of the freeze behind it.
The remaking is undone. Only the steward's thaw makes the desk act on reported holds: it first adds freezes and thaws until the log has passed the hold's number. That costs about one amendment for each that was lost ahead of the member's last, so hundreds behind a lost sheet. A lost limit that the steward keys in again can still end the hold of the freeze behind it.
A hold that counts its member's amendments mends both, and was tried. Its other bytes sent `--steward --cold --marks` 289 another way, on which a recovered desk was still not ready after 90 minutes and the valley never settled. There was no time to find out why, so that stall is open and the count was not kept.
The tests are `one_thaw_ends_the_hold_of_a_lost_freeze…` and `the_next_desk_does_not_of_itself_end_the_hold…`. The test of the remaking gave way to `a_freeze_that_is_lost_undecided_with_the_desk_outlasts_its_hold`, which is expected to fail.
`more_than_a_page_of_lost_curbs…` fails with the remaking and without it, so that was not its cause. It passed with the count, probably by chance.
Nor was it the charging of repeats: it fails without that too. The desk has 59 of 76 amendments after the test's three hours, and all after four. It was traced later, by the desk's edition every two minutes. The lost desk had had nearly every admission decided as a run of its own. The next one reads the seats and proposes again for each run, which took about 3.5 minutes as a rule, with bursts of three or four in two minutes. The 15 curbs, which were one run, took four minutes.
So 55 lapses take about the test's three hours, and holds have no part in that phase. That is [966](966-a-round-of-questions-for-each-lost-run.md).
