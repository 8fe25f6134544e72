# 02. With two faulty witnesses, one number could be certified twice
**State:** fixed.

## How it showed
Two liars and a payer who claimed a split got a second certificate. So did two wiped relays, an old backup and two cuts, with nobody lying.

## Cause
A key that admitted a split got lower thresholds, which were safe against one faulty witness only. They were there because an honest old copy could split the votes.

## Fix
The lower thresholds are gone. A marked order, and every order of a later round, now gets votes only after five prevotes, which a batch gathers on a first lap of its tour.
So an honest key cannot split the votes, and five votes are still final. [two-phases.md](../two-phases.md) has the options, the argument, the model check and the trials.

## Tests
- `crates/ledger/tests/stories/fault_envelope.rs`: `two_wiped_relays_and_a_split_by_an_old_backup_undo_no_payment`, which is the first case, and `a_payer_spends_twice_with_three_liars_and_with_no_fewer`.
- `forged_papers.rs` tries false prevotes and clearances. `a_half_done_release_outlasts_the_upgrade_to_prevotes` starts from rows that the old code wrote.
- `harrow swarm --liars`, and `the_promises_hold_though_two_witnesses_lie`. Before, 14 of the first 40 seeds could certify two orders at one number. Now the first 100 pass.

On this change applied to `5be531f`, `--growth` seed 39 failed: a newly admitted handset took 3.6 hours over its first payment, and its two texts had not arrived at the end.
[45](45-failing-swarm-seeds.md) has the trace.

These demanded the old rule, and were replaced or changed:

| was | is |
|---|---|
| `a_payer_spends_twice_with_two_liars…` | The story of three liars above. There is no split to claim |
| The model's `safety`, `settling` and `proofs` | `safety` with two liars and every old report, so with no shortcut for `proofs` to check, and `liveness`. The search in any order covers two rounds, where it covered three |
| `witnesses_split_four_to_three…` ended in an admitted split | It ends in a later round |
| `the_storms_split_the_witnesses_votes` counted rival votes | It counts rival prevotes too |
| `a_release_that_was_itself_left_half_done…`, with one seat dead | The void is cleared first, and two seats are dead |

## Cost
A batch with a marked order, and every later round, takes about three times the airtime in votes. So a handset that has restarted shares its fence once an hour, where it was every 20 minutes.
If it comes to a busy market without one, its first payment waits up to five minutes for others of its kind. So does a payment to a till that asks for a mark.

Whole days, one run each. Every promise was kept in all of them, and nothing was left at hour 36.

| payments' p50 / p90 / p99, in seconds | before | after |
|---|---|---|
| `market-day`, seed 1, on builds some commits apart | 58 / 95 / 150 | 59 / 95 / 165 |
| `market-day-restarted`, seed 1 | 87 / 927 / 3,965 | 119 / 1,662 / 15,928 |
| seed 2 | 93 / 776 / 2,572 | 103 / 882 / 3,495 |
| seed 3 | 141 / 1,633 / 5,368 | 136 / 1,243 / 4,200 |

The slowest payment of the plain day took 6.2 hours, against 23 minutes before, and was not traced. Its other seeds, and days with three relays off, were not measured.

The wire format of submissions, steps and reports has changed, so all nodes must be upgraded together. Certificates have not. A relay's locks and papers are rewritten by a step of the disk's format.
A number that an old copy had split three or four to three before the upgrade cannot be settled, nor can one that a thief splits. A new key bypasses it: see bugs [27](27-a-thief-locks-an-account.md) and [135](135-a-split-standing-at-the-upgrade.md).

## Review
A second reader went through chains, mixed batches, clearances from other rounds, batches and benches, curbs, moved keys and upgraded locks, and found no second certificate with two faulty witnesses.
[unlocking.md](../../docs/unlocking.md#unlocking) now has the argument in full. Seeds 101 to 200 of `harrow swarm --liars` passed. The replaced tests are as strict as the old ones, but for the third round of the search in any order. Two things were mended:

- That search could not tell if a report from too early a round were counted as an oath. It now offers such a report, and the bug is among those that are planted.
- A wiped witness could prevote for the order that fewer of its peers backed, if that shared a batch with one that more did: `a_wiped_witness_sides_with_most_in_its_prevotes_too`.
