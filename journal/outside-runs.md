# Runs of the outside check

What each run of `tests/outside` found, and why its checks were changed. [PROMISES.md](../tests/outside/PROMISES.md) has the promises and today's verdicts.

## What the breaches were at 1815ee73

Of the 103 promises, 88 were kept, 9 were broken and 6 were not checked (C7, C8, D3, D4, D5, D7).
That rests on one whole run of 89 plays with seed 72630 and the upgrades from 0.1.0, and on two later stories that were played apart. The four upgrades from 0.3.0 broke nothing.
Each kept promise's check also caught a forged breach, but for M16, T9 and B8, whose record is too long to forge.

| id | known | what happened |
|---|---|---|
| R2 | no | `payees_are_away_for_a_week_and_three_relays_are_wiped`. A member made three payments to payees who were off, and lost her handset. A week later three relays were wiped, two hours apart. **Only the first payment's certificate reached its payee.** With no wipes all three do |
| R2 | no | `payees_are_away_while_relays_are_wiped_in_two_goes`, played apart. After a checkpoint four relays were wiped, and the other three once those could vote. **The ward kept 11 of 35 certificates,** and none of the three reached its payee in six hours |
| R5 | no | `relays_with_a_long_log_are_wiped_in_turn`, played apart. Each relay was wiped once the last could vote. **14 of 115 certificates were lost from all seven** |
| M4, M6, B1, B6 | yes | Three relays were put back to old images |
| M9 | yes | A lost handset came back after its replacement had paid |
| T3, T4 | yes | An old image's text, and three texts that were written between two losses of a disk |

In the new breaches the payees' balances were right, and could be spent. 0.3.0 delivers all three certificates in the second story, and in a shorter form of the first.
Where a payee never gets a certificate, the check also reports M3, M5 and B2, since it works the true balances out from the payees' certificates. Those are counted as kept here: the sums shown were those that had been paid.
The first story was stopped before the valley came to rest. The other plays were played out.

Every entry of `known.py` recurred. S3's breach at e4c34fce did not. A roll call names no restarted relay, but took 437 s after all seven had restarted.

## What the breaches were at e4c34fce

With seed 69614 the check exited with 1. Of the 91 promises that it then had, 76 were kept, 9 were broken and 6 were not checked (C7, C8, D3, D4, D5, D7).
That rests on one whole run of 73 plays, with the upgrades from 0.1.0. All were played out, and each kept promise's check also caught a forged breach.
R14, S9, B7, A13, A14 and W16 were added in this round, and their stories were played apart. Five were kept.

| id | known | what happened |
|---|---|---|
| S3 | no | In `storm_in_a_ward_that_shares_fences`, a payment was keyed in 46 minutes after a restored till's start. The till first got it in a reissued certificate, which bears the earliest stamp of its ten orders. It was listed as an earlier payment, and left out of the day's total for 51 minutes, until the balance was checked. The till said meanwhile that its day might be incomplete. Its `made_s` stayed 2.8 hours early |
| A6 | no | In `two_tills_with_one_key`, the second till heard of the first one's refund before it was asked for the same, and answered 422. That is what [the manual](../docs/members.md#the-till) says, and nothing was refunded twice. The check excuses such an answer only after a lost disk, and has not been changed |
| A13 | no | Just after all seven relays had restarted, a roll call named six of them as silent, and five in a second play. All were running, very likely with no airtime yet. With one or three restarted it named none |
| M4, M6, B1, B6 | yes | Three relays were put back to old images |
| M9 | yes | A lost handset came back after its replacement had paid |
| T3, T4 | yes | An old image's text, and one text that was written between two losses of a disk |

The breaches of B1, B6 and M9 that were new at a3299287 did not recur.

With 0.2.0 as `--earlier`, `every_node_is_upgraded` reports under A11 that 0.2.0 does not refuse the upgraded folders. Both versions write format 13, so there is nothing to refuse. All else in the three upgrades was kept.

## What the breaches were at a3299287

Of the 91 promises, 78 were kept, 7 were broken and 6 were not checked. That rests on one whole run of 72 plays, with the upgrades from 0.1.0, and on the two `payee_restarts…` stories, which were played apart.
All were played out, and each kept promise's check also caught a forged breach.

| id | [known](../docs/known-issues.md) | what happened |
|---|---|---|
| B6 | no | A check that is asked for while the one after a start is under way is dropped. The balance was then called checked as of an hour before the request, and lacked a payment. `checked_s` did not move in six hours |
| B1 | only for an old image | A handset was off when another ward paid it, and started from its own sound disk while that ward was down. It called its old balance checked. `checked_s` was true |
| M9 | no | A payment was pending in a backup. The handset was recovered blank, the backup was added, and the payment was released as `taken_over` |
| M9 | in [the API](../docs/api.md) | A lost handset came back after its replacement had paid, and released its pending payment by the same rule |
| M4, M6, B1, B6 | yes | Three relays were put back to old images, which they cannot notice, and a number was certified again. The story stops before a last audit, which would break M3 too |
| T3 | yes | A handset's old image delivered its text behind a later one |
| T4 | yes | Three texts that were written between two losses of a disk were called overtaken, though no later text had arrived |

Known issues that no play stages also break M8, A2 and A9 (an `id` that is repeated after a restore with no `start`) and M10 (a payee who is gone for good).

## Checks that follow a changed interface

| id | it now demands | why |
|---|---|---|
| M4 | One order at a number, and one claim in each round of it | A claim bears a number and does not use it up |
| S4 | One refund for each `id`, and still only one for requests with none. S8 bounds their sum | Refunds can come in parts |
| A6 | A refund with an `id` may also be turned down if it is more than is left | The same |
| A6 | A refund may get 422 if another handset with the key has given a refund of that very taking. This change has had no second reader | [The manual](../docs/members.md#the-till) says so, and a second refund would break S4 |
| B5 | The lines that have `moved` add up with `opening` and `unlisted`. At rest they are just the completed and unreceipted ones | A statement has an opening balance, and other handsets' payments |
| S1 | As before, for a line of just the price. For any other, each payment that the till lists must be certified and have named the sale, and they must make up the price | A sale can be paid in parts or with a tip. No play did that before `later_stories.py`. This change has had no second reader |
| A1 | A sale keeps its price, and a paid line keeps its sum | The same: the two can differ |

B1 was made stricter: a payment to the member counts from when its payer saw it certified, and not only once the member's till lists it.

## Three checks that were replaced

Each demanded something that a fix changed on purpose. Another reader, who wrote neither the fixes nor these checks, has judged each against the promise as it was first worded, and [made each stricter](bugs/62-blind-spots.md#a-second-reading-of-the-outside-check).

| id | it demanded | it now demands | why |
|---|---|---|---|
| T4 | Every text on a sender's last disk is delivered | The same, or the text is shown as *overtaken*. The record must then show that it was never stored, and that a later text to that member, written on a disk that lacked it, was stored first. It stays overtaken | Once the later text is stored, T3 and the old T4 cannot both hold. The brief promises order always, and delivery against partitions. The sender keeps the text and is told ([bug 38](bugs/38-texts-from-old-backups.md)) |
| R8 | Such a request is shown as lapsed | It is completed if its payee holds the certificate, with a right clock or a wrong one. Otherwise it has the outcome that it had before, or is lapsed. An audit must first show that the books are closed | The brief says that a payer can finish any payment, and *lapsed* was the documents' way of not doing so ([bug 23](bugs/23-lapsed-with-no-outcome.md)). R3 still forbids paying it again |
| M9 | Only a request that the member cancelled is released, or any refund at a till that had ever lost a disk | The same, but such a refund must be of a taking from before the till's balance was checked. Also a refund that another handset with the key has given ([bug 6](bugs/06-refunded-twice.md)) | Such a refund would break S4 if it were paid, and M9 if it were refused. Any other release that nobody asked for is a breach, even after a takeover ([bug 76](bugs/76-released-unasked.md)) |

A6 was made stricter in the same way: a till may turn down a refund only if the taking is from before its balance was checked.

T3 no longer dates a text by a first try that got no answer. With seed 7411 such a try met a handset that was starting, another text was confirmed, and only then was the first one taken.
Both arrived in the order of the sender's own list, and the check called that a breach. One text now counts as later than another only if it was first sent after the other's confirmed try, or its last try if none was confirmed.

R10 takes a 423 for no answer if the check has itself killed the node since it chose the session, as every other request does. With seed 10243 the kill came first, and the backup reached the next process.

R7 and T2 know a text that is restored to a blank handset by its number. They were once eased to let that change, and a second reader found that this hid [bug 116](bugs/116-a-number-names-another-text.md).

## What the breaches were at 5a52f2b6

Of the 85 promises, 73 were kept, 6 were broken and 6 were not checked. Each breach was a known issue.

| id | what happened |
|---|---|
| M4, M6, B1 | Three relays were put back to old copies while the two others that knew of a payment were away, and **its number was certified again.** The audit summed to 49,800, and the payer's checked balance lacked a payment. That is outside the fault envelope, and is what is left of [bug 1](bugs/01-forgetful-wards.md). The story stops before a last audit, which would break M3 too |
| M9 | A lost handset came back after its replacement had paid, and released its pending payment unasked. That keeps it from being paid twice ([bug 5](bugs/05-old-disk-pays-again.md)), and the handset gives the cause. A run misses this if the replacement happens to finish that payment |
| T3 | A disk was put back by hand after its owner had written from a blank handset, and its older text arrived after the newer: what is left of [bug 38](bugs/38-texts-from-old-backups.md) |
| T4 | A member wrote two texts on a blank handset. They were still waiting when it was backed up, lost and restored, and were then called overtaken and never arrived. The only texts that their recipient had from that member were earlier ones: [bug 72](bugs/72-overtaken-by-an-earlier-text.md) |

*Kept* rests on one whole run of 59 plays. All were played out, and each kept promise's check also caught a forged breach. The slowest storm took 3.3 hours to come to rest.

*Kept* does not mean that no open bug breaks a promise. At 9069c472 a tester's own stories, which this check lacks, broke five more by bugs that are still open:

- M8, A2 and A9: a payment's `id` that is repeated after a restore, with no `start`, is paid twice ([bug 10](bugs/10-an-id-after-a-restore.md)).
- M10: a payment to a member who is gone for good stays pending ([bug 29](bugs/29-payee-who-leaves.md)).
- B2: while two handsets hold one key, each can show an old balance as checked ([bug 33](bugs/33-stale-balances.md)).

At 112b4948 another tester broke the same five, and S2 as well: after a restore a paid sale can stay at *Cannot tell if it is paid* ([bug 30](bugs/30-till-with-a-wrong-clock.md)), which this check excuses.

These are the latest runs, oldest first.

| version | seed | plays | kept | broken | not checked |
|---|---|---|---|---|---|
| 0936604 | 10243 | 57 | 71 | M4, M6, B1, T3 and M9, as above. A6, by [bug 111](bugs/111-a-crash-counts-as-a-wrong-pin.md), which is now fixed. R10, by a fault of the check. A5, as told below | 6 |
| 7e4457a | 10357 | 33 of 58. It was stopped to make way for the last | not counted | T4 | |
| 38cf61c | 10477 | 58 | 75 | M4, M6, B1, T3 | 6 |
| 9069c472 | 11003 | 58 and both market days, with a tester's own 41 storms and further stories | 65 | 17. By this check: M4, M6, B1, T3 and T4, as above, and D4. Only by the tester's plays: M8, M9, M10, R2, S2, B2, A1, A2, A6, A9 and W12. What was new became bugs [127](bugs/127-a-notice-that-never-left.md), [129](bugs/129-a-payer-who-never-returns.md), [130](bugs/130-a-leaver-who-is-brought-back.md) and [139](bugs/139-refused-on-old-terms.md) | 3 |
| 93b4f419 | 11117 | 58 | 73 | M4, M6, B1, T3 and M9, as above. A2, by the first fix of [bug 139](bugs/139-refused-on-old-terms.md#review), which has since been mended | 6 |
| 46638c0e | 11117 | 4 storms only | not counted. A2 was kept | S3, once, as told below | |
| 5a52f2b6 | 11243 | 59 | 73 | M4, M6, B1, M9, T3, T4 | 6 |
| 112b4948 | 11351 | 59 | 74 | M4, M6, B1, M9, T3 | 6 |
| 112b4948 | 12101 | 59 and both market days, with a tester's own 27 storms and further stories | 66 | 16. By this check: M4, M6, B1, M9, T3 and T4, as above, W12 by [bug 137](bugs/137-notices-with-a-dead-keeper.md), and D3, D4 and D7 by [bug 170](bugs/170-seals-that-come-too-late.md). Only by the tester's plays: M8, M10, S2, B2, A2 and A9 | 3 |
| d1de747c | 12203 | 59 | 74 | M4, M6, B1, T3, T4 | 6 |
| f18d140f | 12307 | 59 | 74 | M4, M6, B1, M9, T3 | 6 |

A5 was broken in the first of those because two handsets, in separate storms, ended by SIGTERM at about the same moment. Neither the check nor the program sends a node that signal, so it is taken to have come from elsewhere on the machine. The sender was not found.

S3 was broken at 46638c0e in `storm_with_relays_clocks_apart`. A payment was keyed in two minutes after the till's restart, on a handset that had itself started six seconds before, and the till listed it as an earlier payment and left it out of the day's total.
That was very likely [bug 156](bugs/156-stamped-before-the-date-came.md), which a tester later found and traced in the same circumstances.

`two_tills_with_one_key` needs both handsets to hear one certificate, and cannot be played out if only one does. That happened with seed 10357, in one of four more plays at 7b2ac43, and in none of five at 38cf61c. No promise was broken in those plays.

## What the breaches were at 7b2ac43

| id | what happened |
|---|---|
| M4, M6, B1 | Three relays were put back to old copies while the two others that knew of a payment were away, and **its number was certified again.** That is outside the fault envelope, and is what is left of [bug 1](bugs/01-forgetful-wards.md). The story stops before a last audit, which would break M3 too |
| T3 | A disk was put back by hand after its owner had written from a blank handset: what is left of [bug 38](bugs/38-texts-from-old-backups.md) |
| M9 | A lost handset came back after its replacement had paid, and released its pending payment unasked. That keeps it from being paid twice ([bug 5](bugs/05-old-disk-pays-again.md)), and the handset gives the cause |
| T4 | With seed 8513, six texts of two members were called overtaken. Each was written on a blank handset, was still waiting when that was backed up and lost, and came back with the backup: [bug 72](bugs/72-overtaken-by-an-earlier-text.md) |
| A6 | Crashes in the middle of unlocking counted as wrong PINs: [bug 111](bugs/111-a-crash-counts-as-a-wrong-pin.md) |

*Kept* rests on one whole run of 57 plays on a machine that lagged badly in its first minutes. All were played out, and each kept promise's check also caught a forged breach. The slowest storm took 8.9 hours to come to rest.
Three storms are new: nodes are killed in loops and while they take a backup, frozen for up to three hours, and cut off in one direction. They broke nothing else, with that seed or with 9001, nor at 269244a with 9721.

## A thousand processes

Both runs were at e0b73fa, side by side on a busy machine, each with 999 nodes and the air.

`thousand_processes`, with seed 4102 at 20 times life's speed, broke no promise, and came to rest 6.8 hours after its last fault. The last to settle were two balances that were still unchecked.
The steward's desk answered each of six amendments within three seconds, the first 1.4 hours after the start ([bug 13](bugs/13-forked-charter.md)). The certificates' stamps showed no lag in the relays' date ([bug 68](bugs/68-late-frames-drag-the-date-back.md)).

The reference `market-hour`, under `harrow cluster` at 30 times life's speed, was slow to drain. After 9.8 hours no payment still waited for its witnesses, but 3,697 of 5,500 payers still waited for a receipt.
After 17.2 hours 1,186 did, and 27 of 4,000 texts were not yet acknowledged.
All was settled after 25.6 hours: 5,457 payments were completed, 43 were refused, every text was acknowledged, and the reference checker found nothing broken.
It was allowed 32 hours, where the reference scenario ends after four, so as published it still fails ([bug 58](bugs/58-jams.md)). The median payment took 9.3 hours, and the slowest 23.3.
The machine did not keep up: a quarter of the frames were delivered over 100 ms of the scenario's time late, and the waits include that.

## What the breaches were at c985e28

| id | what happened |
|---|---|
| R3, M8 | A payment was keyed in under a clock six days ahead, backed up while pending, and paid. A week later the backup was restored, and **it was paid again** |
| S4 | A blank till refunded a taking again, after the relays' clocks had been 8 hours ahead and were put right. So did a second handset with the till's key. Nobody cheated |
| S2, S3 | A till whose clock is ten minutes ahead at its start calls new payments *earlier*, leaves them out of the total, and never shows their sales as paid. Nor is an open sale ever paid once the clock has gone back |
| B1 | An old copy that keys in a payment shows its old balance as checked until that payment reaches the ward. An outage of the ward was once enough (`old_copies_with_no_quorum`) |
| B2 | After a lost handset is used again, its replacement shows a balance as checked that lacks those payments, and six hours later still does |
| R4 | Two relays are dead, and an old copy splits the other five three to two. The account can neither pay nor release until more relays are back |
| T3 | A member writes from a blank handset and then restores a backup. Its undelivered text arrives after the newer one |
| D1 | A running node whose system clock is set forward takes the leap for airtime earned. The air refused 31 of its frames |
| M9 | A payment that a freeze or lower limit stops is shown as *Released*, "cancelled in time" |
| A2, A3 | Sending a deleted text's request again gets 422, "use a new one". A sale with a customer, under a text's id, gets 422 and is opened all the same |

*Kept* rests on one whole run and nine more storms, on a machine that lagged. Each kept promise's check also caught a forged breach.
The storms took up to 7.3 hours to come to rest. `tests/ordeal --seed 2`, which allows six, fails.

## What the breaches were at 2c74402

| id | what happened |
|---|---|
| M4, M6, B1, T3 | The same as at 657c67a, below: what is left of bugs 1 and 38 |
| S2 | A sale that was paid while its till was lost stayed unpaid when the backup was added, since the new handset's clock was behind: [bug 78](bugs/78-a-sale-in-a-late-backup.md) |
| M9 | A lost handset came back, and showed as released a payment that nobody had cancelled: [bug 76](bugs/76-released-unasked.md) |
| A4, A12 | The feed was emptied by the repair of one flipped bit, and by an upgrade: [bug 75](bugs/75-an-upgrade-empties-the-feed.md) |
| T5 | A deleted text stayed in the feed ([bug 74](bugs/74-deleted-text-in-the-feed.md)), and one that was said to be deleted stayed in the list ([bug 79](bugs/79-a-deleted-text-that-stays.md)) |
| A2 | The repeat of a delivered text's request got 422 once its recipient had left: [bug 73](bugs/73-a-repeat-after-leaving.md) |

*Kept* rests on one whole run of 47 plays on a busy machine, and on seven new plays that were run apart. `storm_of_mishaps` had seeds 7001 and 7002. The thousand processes were not run, and `market-day-outage` was not played to its end.
Bugs 71 and 72 were still open, and that run met neither. Four harsher storms, in which each handset lost its disk several times, met 72 in two, so T4 is **broken** too. They moved no money wrongly.
The whole run also gave one false alarm under A6, for a request that the check itself had sent with no session. That is mended.

## What the breaches were at 657c67a

| id | what happened |
|---|---|
| M4, M6, B1 | Three relays were put back to old copies while the two others that knew of a payment were away. **Its number was certified again,** and the audit summed to 49,900. That is outside the fault envelope, and is what is left of [bug 1](bugs/01-forgetful-wards.md). With three, four or five relays wiped, it did not happen. The story stops before a last audit, which would break M3 too. |
| T3 | A disk was put back by hand after its owner had written from a blank handset, and its older text arrived after the newer. That is what is left of [bug 38](bugs/38-texts-from-old-backups.md) |
| T4 | After two restores, a member's latest texts were called overtaken by earlier ones, and were not sent: [bug 72](bugs/72-overtaken-by-an-earlier-text.md) |
| M2, A1, A4 | A newcomer's payment was listed with no payer's name for seven minutes. Its certificate was sound: [bug 71](bugs/71-nameless-payer.md) |

*Kept* rests on one whole run of 47 plays, on a machine that lagged badly in its first minutes. Each kept promise's check also caught a forged breach, but for D5's.
Four storms took 5.7 to 10.4 hours to come to rest. `storm_in_a_ward_that_shares_fences` was not at rest after 12, with the steward's balance unchecked, so the checks that need rest were not made on it.
An earlier run, on 88c33f0 with seed 4101, found bugs 65 and 67, and guests' payments that were released unasked. None of those came again.

The thousand processes ran before the fixes of bugs 2 and 68, at 20 times life's speed on a machine that lagged. They broke no promise, and came to rest 14.8 hours after their start.
They showed bug 68, and the steward's desk signed nothing for the first 8.7 hours.

**The ordeal then failed by lateness with seeds 2 and 3.** At f18d140f seeds 1, 2 and 3 pass, at rest 3.8, 4.9 and 4.5 hours after the last fault, where six are allowed. At 657c67a seed 1 passed unless the machine is overloaded.
In the one pair of runs that were made side by side, it was about an hour later than c985e28. These are its cases that were still open six hours after the last fault, with `--sales 30`. Every run is listed.

| version | seed | payments | texts | balances | the machine |
|---|---|---|---|---|---|
| 657c67a | 1 | 0 | 0 | 1 | overloaded |
| 657c67a | 1 | 0 | 0 | 0 | quiet |
| 657c67a | 2 | 24 | 71 | 9 | overloaded |
| 657c67a | 2 | 80 | 87 | 29 | busy |
| c985e28 | 2 | 0 | 1 | 1 | quiet |
| 657c67a | 3 | 71 | 36 | 24 | overloaded |
| 657c67a | 3 | 62 | 52 | 26 | busy |
| c985e28 | 3 | 0 | 16 | 3 | busy, beside the run above |
| 89fd9d6, before the fix of bug 2 | 3 | 0 | 0 | 0 | quiet |
| about e4e77dc | 4 | 0 | 2 | 3 | busy |
| ab0efe1 | 1 | 0 | 0 | 0 | half in use |
| ab0efe1 | 2 | 81 | 81 | 23 | half in use |
| ab0efe1 | 3 | 92 | 47 | 22 | half in use |

Where that was looked at, the backlogs were still shrinking. No check of safety failed, but once that of limits, which lacked a credit that was still on its way: every audit had that member within the limit.

## Ten stories at `61f8f1b6`
Seed 7219, with upgrades from 0.4.0. Two more were stopped unfinished. It exits with 1, for two new breaches that are not traced:
T3 in `texts_from_a_blank_handset_and_then_a_backup`, where the old text came marked and was not given up, and A12 in `every_node_is_upgraded`, where the feed differs, perhaps by its new field `unordered`.

## At d8b96370
A model held its own record of 17 storms, and the check's 89 stories at speed 100, against all 227 promises: 161 kept, 29 broken and 37 not checked. Other testers broke some more. The machine's load was 20 to 300 on 32 cores.

Seven of the check's own storms were played with seed 31, and the run was stopped before its verdicts. `storm_in_a_ward_that_shares_fences` was not at rest after 12 hours: its relays were out of airtime, with 151 payments pending.
Three likenesses in the simulator (`harrow draw --relays 7 --members 120 --minutes 180 --payments 270 --texts 120 --faults 150`, seeds 1 to 3) kept every promise, two of them only once the run was extended to 12 hours after the last fault. Their payments' p99 was 4.2 to 6.3 hours, against 4.2 to 5.5 with 0.4.0.
