# The eased tests, read again

A reading of 0.4.0 listed tests that had been eased, replaced or deleted (K33 to K45). A model that wrote none of those changes held each against its earlier form, on `f298e46e` and later.
K42 and the excuse under `swarm --splits` were left to those who mend that code. The tests that this reading added have had no second reader.

| id | test | verdict |
|---|---|---|
| K33 | Three that forbade calling a stale balance checked | **Weaker, and restored** beside the dated ones. The one with a new taking now passes. The other two still fail, and are expected to: [187](bugs/187-a-checked-balance-can-be-behind.md) |
| K33 | An old payment at a busy, unchecked till | **Weaker, and restored.** It allowed *received*. The first assertion, which allows neither that nor *paid*, passes |
| K33 | One payment at a lost till and its replacement | **Stricter.** It demands each till's verdict, for an order that bears either sale's number or none. The old one only forbade two *paid*. Two equal numbers have their own expected failure |
| K34 | A false jam and a backlogged payer; a forged line | **As strict.** Both have their first assertion and limit, and pass |
| K34 | `a_false_claim_of_a_jam_holds_such_a_payment…`, deleted in the same commit | **Restored** as `…holds_a_payment_that_is_taken_home…`. It passes |
| K35 | Four expected failures that were deleted | **Rightly gone.** Each wrote rows by hand that only a version between `c985e28` and 0.1.0 made. Such a database is refused, which `a_database_of_an_unreleased_format_is_refused…` demands |
| K36 | `known.py`, and the story that stopped before its audit | **Already restored.** One excuse is left, for one text in two plays. `three_relays_are_put_back_as_images` goes on to the last audit. Played once, it kept M3 and M4 |
| K37 | The check of balances dates a taking by its own arrival | **As strict.** It differs only where one number has two payments, and M4 fails on that with no excuse. The limit of 30 s was not changed |
| K38 | `harrow cluster --real-time` judges its pace in that stretch | **Weaker, but a measure of the machine's speed.** It decides one warning, and no promise or exit status. Both shares are printed. Unchecked balances still fail the run: [692](bugs/692-unchecked-after-a-rehearsal.md) |
| K39 | Stories that wipe relays wait until they have caught up | **The same code, with an easier fault.** The old fault is back as an expected failure. See below |
| K40 | `roll_is_called_as_relays_start` | **Weaker, and restored** for one and three restarted relays. It passed ten plays of ten, but one call with three took 240 s, which is all that the story allows a busy machine. With all seven, a call takes up to 9 minutes, since none has airtime to answer, and to stop at three would name them as down. That is speed, and the manual says so. A13's three minutes hold only with that exception |
| K41 | `nearly_dry_relays_slow_only…` | **Weaker, but a measure of speed.** With 6 s of reserve a batch waits 138 s, and the old bound was 102. Its point, that another ward is not slowed, is demanded as it was |
| K41 | `wait_for_lost_batch` | **Weaker, but a measure of speed.** With the old 10 s of reserve it fails: the repeat comes after 129 s, against 116 s if no other batch was answered, since the answer also lengthens the interval. With 14 s it comes after 97 s |
| K43 | The ordeal's forged refusal | **As strict.** The checker was not changed. A forgery must be a sure breach, and the old one was not: later payments can rightly use up the funds first |
| K44 | Texts by hand got 75 minutes after the close | **Already restored.** `days_by_hand` demands arrival within an hour of trade |
| K44 | Two stories moved to a large market | **Weaker.** At a small one they fail by design, since relays take a text on after half an hour, and every text arrived. Two new stories demand that there, and that a text comes by hand through a stop of 20 minutes. A handset does send word from such a stop, which costs only airtime |
| K44 | `such_a_certificate_waits_its_turn…` | **Weaker, but a measure of airtime.** In eight hours of a jam it allows exactly one certificate, as before, and one short question |
| K45 | Four failures that were made expected | **Nothing was eased:** each was a new test, or a wider range. The faint link and the [two liars](bugs/552-two-liars-drawn-in-a-row.md) now pass, unchanged. A long ward's start and amendments on one channel are measures of speed, and still fail, each with its row |

## Hasty wipes (K39)

The stories wipe the next relay once `harrow audit` counts the last. That used to mean that it votes, and now means that it has caught up. They were played on real processes with each wipe following the last one's vote instead.
One at a time, with a long log, lost nothing in ten plays. Four and then three, once a payment had the votes of at least two of the four, **left the ward with 27 of 33 certificates in two plays of ten.**
No money moved wrongly, and the absent payees had their certificates.

No rule brings back what all seven disks have lost. Only voting later would narrow the gap, and a keeper who ignores *catching up* is not stopped by that. Since those plays turn on a race, they were not kept.
`a_payee_gets_every_certificate_though_all_seven_were_wiped_in_haste` needs no luck. It demands the true balance, and is expected to fail on the certificates.

## The feed across an upgrade (`b196ce0a`)

`every_node_is_upgraded` had demanded equal notices, and then ignored fields that the old ones lack. It still caught a lost, moved or changed notice and a lost field. **It was weaker in one way:** a new field could say anything, such as that an old text is out of order.
A new field must now be empty or false. That passes from 0.4.0.

## A second reading, at `f137975a`

Another model held these against `c606baf2`, or against their first form where they are newer.

| test | verdict |
|---|---|
| A cheat's split of three to two | **As strict.** The first story stands whole, as an expected failure |
| `a_doubt_ends…` | **Weaker:** its two seats paused, where they had restarted. The old form is back, and expected to fail: [751](bugs/751-a-frozen-payment-with-two-votes.md) |
| `swarm --deaths` | **Weaker:** it has keepers. Without them 32 of the first 200 seeds fail, and so do 728, and 3 with `--rivals`. The old form is back as an expected failure |
| The audits at a handover | **Weaker, and restored.** It counted audits and lines. It now compares the list, the last audit and the journal, with a payment in it |
| The first test of `upgrade.test.js` | **Weaker, and restored.** It pressed until it got no 409. One press passed 150 plays of 150 |
| `forks.rs`, a ruined page | **Wider than it need be.** A text that one copy had lost could be passed on any. Now only the texts that were left behind that gap may pass it |
| `forks.rs`, order | **Weaker:** a marked text may come behind a later one, as it does in 8 of the 300 merged plays. The old demand is back as an expected failure |
| The wait of `f137975a` | **As strict.** It adds an assertion |
| K39 | As above, and still expected to fail |
| K42 | M9's excuse is gone. A6's stands as it was, and also covers confirming such a refund. It now has an expected failure: [752](bugs/752-a-sound-refund-is-refused.md) |
| K43, `swarm --splits` | The votes must now show the deadlock. The clone that reports it is excused too |
