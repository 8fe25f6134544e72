# 62. The checks missed things, and some fault tests had been eased
**State:** fixed. What the checks still leave out is listed at the end, and none of it is known to hide a wrong answer.

## How it showed
`harrow sim` exited with 0 while nodes were unsettled. `harrow cluster` called an unchecked balance a wrong one, so its test had to let any wrong balance pass.
The swarm looked at balances only at the end, and put every wrong clock right within the hour. Five fault tests had been eased or removed.

## Cause
A record did not say whether a balance was checked, and each check looked only at what its author had thought of.

## Fix
| blind spot | now |
|---|---|
| `harrow sim` exits with 0 while nodes are unsettled | It writes the whole record, and exits with 3. A broken promise still gives 1 |
| An unchecked balance counts as a wrong one | Both runners record the figure and whether it is `checked`. An unchecked one gives status 3, and is a breach of its own kind if it has not caught up |
| The swarm looks at a balance only at the end | It holds each checked balance against the certificates as of the moment when it was shown (`swarm/balances.rs`), and all must be checked in the end |
| Wrong clocks are soon put right | `harrow swarm --wrong-clocks` |
| The swarm has no till or refund | `harrow swarm --tills` (`swarm/tills.rs`), which found [bug 77](77-paid-sales-left-unpaid.md). Its stallholders also refund each other's refunds, some 900 times in a storm of nine days. Its customers are honest: the cheats at a till are in the ledger's stories |
| No long fault, and one forgetful relay at most | `harrow swarm --calamities` ([bug 1](01-forgetful-wards.md)) |
| The test of a machine that dies lets a wrong balance pass | It lets no breach pass |
| The ordeal lets a till that has lost a disk turn down or release any refund | Only that of a taking from before its balance was checked. The same goes for `tests/outside` |
| A payment that was certified under a curb passes if it arrives after the pardon | Its fifth vote must come after the pardon |
| No test in the simulator has a steward after a real start | One story has |
| `--steward` and `--growth` start warm, and spare the desk | `--cold` starts every node as a real one starts, and later restarts, restores or loses the desk (`swarm/cold.rs`) |
| `--deaths` leaves out restored handsets and cheats that split | `--deaths --rivals` has them |
| No audit meets a damaged disk | The story `small_promises` of `tests/outside` has one |
| The swarm's wards are too small to share fences | `harrow swarm --crowd`. At `7b2ac43` its first 200 seeds pass, and its first 150 with `--tills` |
| `harrow cluster` says nothing of a node that ends unsettled | It prints that |
| No check kills a node as it starts or takes a backup, freezes it for hours, or cuts it off one way | Three storms of `tests/outside` do. One found [bug 111](111-a-crash-counts-as-a-wrong-pin.md) |
| No test caught 2 of the 76 planted bugs at `7b2ac43` | A second guard hid the one about a sale link, so it is now planted past both. For the inquiry that waits on a dead seat there is `the_living_seats_reports_reach_the_asker…` |
| The deleted test of a clerk | It is back ([bug 60](60-stories-that-needed-luck.md)) |
| The ordeal has no steward, PIN, closing, liar or recovery by words | `tests/outside` has them all, and reads `/v1/account` |

## A second reading of the outside check
Three of its checks had been replaced, and five false alarms removed. A reader who wrote none of that held each against the promise as it was worded at c985e28.

| change | verdict | now |
|---|---|---|
| T4 lets a text be *overtaken* | An exception is needed, since T3 forbids that delivery. But it was too wide: it also excused a text that was lost behind a later one on the same restored disk | The later text must be from a disk that lacked the earlier. Archived texts count, and a new forgery shows that the check can fail |
| R8 lets a request have its true outcome | Right, and stricter about the outcome. But its stories would have passed with the books never closed, which *lapsed* used to prove, and the promise had been reworded | An audit must show the books closed. The wording is back |
| M9 excuses a refund that another till gave | As strict: S4 forbids paying it, and M9 refusing it | Unchanged |
| M9 excuses a release after any blank handset | **Weaker.** No promise requires that word for it, and it excused even a guest's payment, which an earlier run had caught being released | Removed. M9 is broken again, as [bug 76](76-released-unasked.md) |
| A6 excuses a 423 that overlaps an outage | Wider than its cause | Removed. A request whose unlocking got no answer is recorded as unanswered |
| A6 excuses the steward's repeat of the same terms | Sound, but it excused any status | Only a 422 |
| A2 passes over a 507. A1 lets a cancelled sale leave the list, and a deleted text stay deleted when its request is repeated | As strict: each is what the API says | Unchanged |

A further reader held these changes, and a new way of finding when a payment was first seen in M7, against the promises, and found none weaker. M9 still counts a release after a takeover as a breach, though the handset now gives its cause.

Three later changes had a second reader too.

| change | verdict | now |
|---|---|---|
| R7 and T2 let a restore to a blank handset renumber the inbox | **Weaker.** A client deletes texts by their numbers, so this hid a loss | Undone. The breach is [bug 116](116-a-number-names-another-text.md) |
| D5 counts the air among the 1,000 processes | As strict: `harrow cluster` and the reference `market-hour` count it too, and the storm still has 999 nodes | Unchanged |
| `harrow swarm --crowd` | It only adds: the other modes draw what they drew, and it is judged as they are. In seeds 1 to 16 all who trade are in the large ward. That was the only ward in each, so they try no summary that spans wards | Unchanged |

The eleven promises that the first reading left out are now checked, but for C7, which the browser tests hold, and C8, which needs altered firmware. [The list](../../tests/outside/PROMISES.md) says how.

## A second reading of `--tills`
Its check had been widened in two ways. It lets a till say that it cannot tell when a payment's stamp bears a date that the till never heard. That is what [bug 30](30-till-with-a-wrong-clock.md) leaves open, and such a sale still may not be called unpaid.
It also let any two lost requests of one sum stand for each other, which could have hidden a payment that was tied to the wrong sale. They must now have been signed at one number,
and a sale's own request must have been signed at the number that pays it. The first 300 seeds pass.

The refunds of refunds were for a time taken out, after 4 of 30 seeds of `--tills --days 9` had not settled. That eased the workload, and a later reader has put them back. With them, 29 of seeds 1 to 30 pass, 17 and 27 among them.
In seed 19 a backup that is older than the books is put back by hand, and the handset restarts 160 seconds after a payment is keyed in, before its ward has answered. The payment lapses, and no refund has a part in that.
It is open under [bug 23](23-lapsed-with-no-outcome.md#what-is-left). The seed takes two minutes, so the expected failure is the same case as a story, `so_is_one_on_an_old_backup…`.

## Tests
In `crates/cli/tests/real_processes/rehearsals.rs`: `a_simulation_that_ends_with_a_node_unsettled…` and `a_balance_that_is_still_unchecked…`.
In `crates/sim/tests`: `the_promises_hold_among_clocks_that_are_never_put_right`, `after_a_real_start_the_steward…` and `they_hold_too_with_old_copies…`. The swarm's seeds draw what they drew before.

## Cost
A `balance` row has one more field. A run that keeps every promise now gives status 3 if it ends while a handset is in the middle of its routine check:
4 of the first 16 reference `hamlet-storm` seeds did so, and 2 of them ended so at c985e28. `.ci/run` accepts that status, and holds the record to the reference checker as before.

## What is left
These are gaps in the checks, and no known wrong answer, so no failing test shows them.

- The swarm has no PIN, since a PIN guards the API and no simulated node has one. Every request in the storms of `tests/outside` goes through one.
- `spoil` in `tests/outside/radio.py` changes only a frame's last byte, which in a clerk's own copies is outside the seal. So now and then a frame gets through from a handset that a story has cut off at a market.
- `--tills --days 9` is not in CI, and its seed 19 fails, as told above.
- At `6b73815`, 2 of seeds 151 to 230 of `--growth --cold` fail because the desk turns a task away. In 178 it is lost just after a reservation, which takes `proceed` ([bug 13](13-forked-charter.md)).
  Bug 13 has an expected failure for that. In 190, on one channel, it was not ready 36 minutes after the whole valley's start, which was [bug 108](108-replays-and-the-time.md). The same seeds of `--steward --cold` pass, as do 151 to 300 of `--deaths --rivals`. Seeds 1 to 150 of all three passed on an earlier build.
- At `1e976a1`, seeds 40022 and 40251 of `--steward --cold` failed as seed 190 did, and pass with its fix. The other 298 from 40001 pass, as do those 300 seeds in ten other modes.
- `harrow sim` and `harrow cluster` look at balances only at the end. `harrow cluster` exits with 0 if a node is unsettled with every balance checked, since it can only ask the nodes one after another.
- `scripts/test` leaves out the ordeal, the outside check, the fuzzers and the packages, and skips half of the audit's test without `hledger`.

A later reading found a false alarm in `harrow swarm --growth --days 12`, seed 106018. The storm was over hours early, and a member began to leave after the payments that were to be barred by that.
The steward now acts at least an hour before those payments (`any_moment` in `sim/src/swarm/steward/author.rs`). That moves nothing in a storm of less than a day.
A second reader found it as strict: no check has changed, the same dice are drawn, and only an act in the last five hours is brought forward.
