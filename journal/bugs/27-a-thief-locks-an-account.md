# 27. A thief could lock an account for good, even under a new key
**State:** partly fixed. A new key pays whatever a thief has left. Where the thief has split the first round, the larger sum stays held back, and no rule can do better. One corner is open, and no rule can close it after the event: a payment that a liar has helped to deadlock is lost if its payee loses the only certificate.

## How it showed
- A thief had each witness vote for a different order in round after round. The reports then grew too long for a parcel, and the member's new key never got any.
- Once [bug 2](02-two-faulty-witnesses.md) was fixed, a thief could sign two unmarked orders and get three votes or more for each. That *deadlock* outlasted any key.
- The sixteenth key of an account could use up the last of the 65,536 rounds.

## Cause
A lock and a report held every vote, up to 64. And an account could go on only by settling its open number, which is not always possible.

*No rule can settle a deadlock.* Say that seats 1 to 4 report X, of sum x, and seats 5 to 7 report Y, of sum y. Three histories lead there.

| history | who lies | what is final |
|---|---|---|
| A | Nobody | Nothing |
| B | Seat 5 has also voted for X | X, by the votes of 1 to 5 |
| C | Seats 1 and 2 have also voted for Y | Y, by the votes of 1, 2, 5, 6 and 7 |

The payee keeps the certificate quiet for as long as they like, and the liars do all else just as honest witnesses would. So every other node holds and hears the same in all three, and any rule acts alike in them.
If it certifies X, then C has two certificates. If it certifies Y, then B has. If it certifies anything else, both have.

*Nor can any rule give the money back.* Later payments are the same in all three histories, so they must leave room for x in B and for y in C. The larger sum is thus held back even in A, where nothing was paid.
And no statement can be exact for either payee, since the same one must be true in A and in B, or in A and in C.

## Fix
A vote in a later round rests on a clearance, which settles all the rounds before it ([two-phases.md](../two-phases.md)). So a report holds one vote and a lock two, and the cap on votes is gone.
A new key opens its first round above the last that the old key could use.

A number that cannot be settled is *bypassed* ([unlocking.md](../../docs/unlocking.md#bypasses)). Nobody votes in the last round, and the witnesses' reports on it show which orders may have a certificate.
The account goes on with the largest of those sums held back. Nothing is certified at the number, so a hidden certificate is still the only one there, and is covered when it turns up.
A witness promises the last round only for a key after a move, and only on seeing reports that show the split. A key that has no other rounds left [has its own cause](#a-sound-payment-could-be-bypassed).

*Why nothing is paid twice or dropped.* A certificate has three honest voters, who report it in every later round and cast no vote once they have promised the last. So at most four reports leave it out, and it is undecided in every bypass.
A handset, or any copy of its disk, passes the number only by a certificate or a bypass, or by a statement that rules its requests out. In one write it then takes out of line each request whose order is undecided, which [lapses](#a-backup-paid-a-request-that-had-lapsed). Any other request's order can never be certified there, and is signed again.
Votes that were chained to an undecided order stay as locks, so the same holds at the next number.

| also tried | why it was not kept |
|---|---|
| The steward replaces a relay of the smaller side | Built first, and removed. The successor forgets a vote, so it is a third fault beside two liars, and both orders were certified |
| Each witness holds back the sum that it voted for | Unsound, on paper. With two bypassed numbers and a later payment, no honest witness need have voted for all three |
| A void or a *hold* that is certified at the number | A hidden certificate would be a second one there |
| Any key may bypass, as often as it likes | One cheat could leave every member's statement inexact for good, at a hundredth each. It now takes a move, for every four numbers |
| Bypassing a chained order that the account no longer covers | Built, and removed. The account can pay no sooner than if it waits and finishes that order |

## Tests
`crates/ledger/tests/stories/clogging.rs` has the three first cases, and `bypasses.rs` the rest: a hidden certificate that turns up after a closing, chains, the member's own request, dead and wiped relays, and false bypasses.
`crates/sim/tests/steward/bypass.rs` has the desk's audit. In the model: `seven_settle_whatever_a_thief…`, `seven_can_bypass_whatever_a_thief_has_left` and `no_bypass_leaves_out_a_value_that_is_certified…`.
No handset of the simulator splits its witnesses, so the swarm has played no bypass. `crates/cli/tests/real_processes/deadlock.rs` writes the split to the relays' databases, and plays the rest on real processes.

These tested the advice to replace a relay, and went with it:

| was | is |
|---|---|
| `replacing_a_relay_that_is_named_undoes_no_payment_that_two_liars_hide`, expected to fail | `a_payment_that_two_liars_hid_outlives_the_bypass_and_weeks_of_closings` |
| `such_a_split_ends_when_any_relay_that_the_handset_names_is_replaced` | `a_deadlock_waits_for_a_new_key…` and `a_deadlock_is_bypassed_with_a_relay_dead_wiped_or_replaced…` |
| `no_reports_on_their_way_round_name_a_relay_of_the_larger_side`, the desk's `deadlock.rs`, and the desk's page about a deadlock | Nothing names a relay any more |

## Cost
See [bug 2](02-two-faulty-witnesses.md) for the rounds. A bypass changes no message of an ordinary payment. Each try at the last round sends the cause to all seven seats. The audit's pages carry records, which are one bit longer than certificates.
A witness's log has a new kind of record, and a handset and the desk each have a new table. The API has a new value of `waiting`.

After a bypass with an undecided payment, and unless its certificate turns up:

- The sum is held back for good, at up to four numbers if two chains were split. The member's handset counts it as spent and an audit does not. If a smaller payment turns up, the handset frees the difference within a day or so.
- The payer and those payees cannot leave. A payee that restarts has no checked balance, and asks for a statement about every hour.
- The account's later certificates are never closed.
- Each witness sends each of those payees one short question a night.

Recording a lapse costs one void, and the request is pending until that is certified. A handset's request has a new stage on disk.
Each request has two marks to look for, so a false match in the closed books' filter, which stops a request on a blank or restored handset, is about twice as likely.
A key with no rounds left could once bypass a number on any five or six reports that made a bypass. It now needs five reports for one order, or three against each, so it may have to wait for all seven witnesses.

## A backup paid a request that had lapsed
A marked request of the member's own lapsed in a bypass, and the rival's certificate turned up later. A backup from before was shown that certificate in the bypass's place, and paid the request, which the member might have made again.
It came to light while the findings of the [review](#review) were being mended. The same happened, with no certificate, if a liar helped to make another bypass that ruled the request out.

The cause was that a request ended with no certificate to say so, against the rule that every other ending keeps. A handset now signs a void under the request's *lapse mark*, a second mark that follows from the first.
The request stays pending until that void is certified. A backup must pass the void before it can sign anything, and then lapses the request too. If a backup pays the request first, both show it as paid.

| also tried, on paper | why it was not kept |
|---|---|
| A void under the request's own mark | If its own certificate turns up and the books are closed on it, a backup finds only the void, and shows a paid request as released |
| A fence under that mark | Closed books keep no fence's mark. To keep them all would fill the filter of every account that is restored |
| Witnesses go on showing the bypass beside the certificate | The ward may never have had the bypass, and anyone can show the certificate alone |
| A handset lapses its old requests at any unknown order, once the key has been moved | It drops sound requests, and misses the numbers that a handset skips |

The tests are `nor_does_it_make_one_that_was_marked`, the two after it, and `an_undecided_request_is_pending_until…`. Each failed first.

A tester found, with a story, that a handset which was far behind skipped the number at which a backup had paid such a request, and then showed it as lapsed. It did not ask the ward to look for that request's marks.
It now does (`it_completes_too_if_the_backup_paid_it…`, which failed first). If the books have been closed on that payment, the request still shows as lapsed, which means that its outcome is not known: see [below](#smaller-remains).

## A sound payment could be bypassed
The key after fifteen moves owned the last round, and needed no cause. So it could bypass a payment that five sound witnesses had signed, and a payee who then lost the only certificate was never credited.
To accept "no rounds are left" as cause would not do, since that key can use them up itself.

Every key now needs cause. The round before the last is the *finishing round*, open only to an order that five reports on it show. Two orders cannot both have five, since a sound witness would have to report both.
So no thief can use that round up. If seven reports show no such order, each order is missing from three, and that is cause. An order with five sound votes is missing from two at most.
The tests are `…though_its_payer_has_moved_fifteen_times`, `a_key_with_no_rounds_left_pays…`, and in the model `seven_either_settle_in_the_finishing_round…` and `two_liars_can_clear_only_one_value…`.
`the_key_after_sixteen_moves_pays_though_a_thief_has_used_the_last_round` had its thief get a new order voted for in round 65,534, which no witness now allows. The thief does that in round 65,532, and then has all seven promise the last.

Reading the code for other ways round the need for cause found one more. A waking witness took any opening whose 24-bit name a peer had listed as that peer's promise.
A cheat with a moved key could name an opening of the last round like an ordinary one, and hand it to three witnesses as they restarted. Their promises were then cause for the rest.
Peers now list a promise of the last round by 120 bits (`a_waking_witness_does_not_promise_the_last_round…`, which failed first).

A tester who attacked these mends with stories found two more ways. In each the payee lost the handset and was never credited.

| what happened | what mends it |
|---|---|
| One peer's promise of the last round was cause for a waking witness. So one liar and two plain restarts made three promises, with no split at all | It takes three peers, as it takes three reports. If one or two list the promise, the other peers are asked too |
| Cause never went out of date. A payer kept the reports of a split, which ended when a relay was wiped. Five sound witnesses then voted in round 2, and the old reports still opened the last round | A witness counts only reports on a round after that of its own latest vote (`rules::cause`, `Lock::heeds`). That also covers votes in the finishing round |

*Why that is enough.* Say that five sound witnesses vote for X in one round. A bypass needs three of them to promise the last round, so take the first that does. It has voted already, since it casts no vote afterwards.
The reports that it counts are on a later round, and in those each of the five shows X. So only two are against X, and only two have promised the last round. Every kind of cause needs three.

*Why nothing is stuck.* Where the latest reports are cause, three honest witnesses of seven heed them, and their promises are cause for the rest. The handset keeps the latest cause that it has seen.
If it sees a later vote it goes back to the ordinary rounds, which costs it one round. A liar can make it do so, as it can with an objection.

| also tried, on paper | why it was not kept |
|---|---|
| Reports that show five votes for one order make no bypass | The payer chooses which reports to show, and three voters with two others are a bypass |
| A bypass needs three reports against each order, and an order with five is finished in the last round | Witnesses would vote after they had reported for a bypass. One liar could then have five sound witnesses sign a payment whose bypass was already made |

The tests are `witnesses_that_restart_do_not_promise…` and `reports_of_a_split_are_no_cause…`, which failed first, and in the model `none_of_five_sound_voters…` and `three_of_seven_heed…`.
`a_handset_whose_cause_has_gone_out_of_date…` and `a_waking_witness_asks_all_its_peers…` guard what the mends could have broken. No format changed.
An old disk with fewer than three such peers in reach wakes without its promise of the last round, and counts as one of the two faults.
The same tester found [bug 142](142-a-forgotten-prevote.md).

## One dead relay stopped a new key
A tester found this with a story. After a thief's split two seats promised the last round, a wipe ended the split, and a relay died. The two vote no more, so only four could.
The reports no longer showed a split, so the four had no cause to join the two. The cause that the two had been shown was still good, but nobody had kept it.

It pays once the relay is back. This is open, and `a_split_that_has_ended_stops_no_account_with_a_relay_dead_and_two…` is expected to fail. So is `nor_does_it_with_only_five_in_reach`, in which one such promise and two dead relays do the same.

**A fix was built and undone.** Witnesses saved the cause, and showed it to whoever opened an earlier round. A handset went back to the bypass with it once six inquiries in a row had found fewer than five who could vote. That ended the stall.
But a tester showed with a story that one liar could then have an honest member's half-done payment held back for good: it made up a cause, and made each inquiry seem to find too few voters. A recovered handset also took an old cause for new reports, and bypassed a number that five could settle.
A handset cannot tell a silent witness from one that a liar has left out of a tour, and money that is held back for good is worse than a wait for a dead relay.

| also tried, on paper | why it was not kept |
|---|---|
| A promise of the last round counts as a report against every order | It keeps sound payments safe. But two liars could then have an honest member's half-done payment held back for good, with no split at all |
| Those who have promised pass the cause and the opening on to their peers | The opening is void after a further move. It would also bypass numbers that five could settle |

### Why a split can take more than five witnesses
Whatever honest devices have signed, any five honest witnesses settle it. After a split by altered firmware, no rule can spare the account a wait for a silent witness in two more cases.

- *Two of those in reach report the thief's other order.* Say that four report X, two report Y, and the seventh is silent. Y may have a certificate, by the two, the seventh and two liars. So may X, by the four and the seventh. So neither can be finished.
  A bypass would have to hold Y's sum back on the word of two, who may be liars that made it up. Nor would a paper signed with the old key do, since the thief can go on signing those, for any sum.
- *Two have promised the last round, and the other four have voted for X since the split.* The four cannot tell this from a sound payment, signed by them and the seventh, beside two liars. So they must not help to bypass it.
  The two cannot tell it from a number that is bypassed already, by their own reports, the seventh's and two liars'. So they must not vote. Each side needs the other to make five.

In both the account pays once the relay is back, and nothing is lost meanwhile.

## What is left
If a witness that lies or has forgotten reports one order and votes for another, a payment whose certificate needs that vote can be bypassed. It stays covered, but if its payee loses the only copy before the ward has asked for it, they are never credited. The sum stays held back from the payer.
The test is `a_payment_outlives_its_payees_handset_though_one_of_its_voters_reports_a_rival`, which is expected to fail.

*No rule can credit that payee.* Take history B above, and let the payee of X lose the certificate. Take history C, where the payee of Y keeps theirs quiet and the payee of X has lost a disk with nothing on it.
Every node now holds and hears the same in both, except for two liars and the payee of Y, who act alike in both. A rule that credits X in B does so in C, and Y's certificate is then a second payment at one number.
If each order spends the account's whole credit, crediting both passes its limit. It is not the bypass that loses the payment: with no bypass the number stays open for good, and X's payee is no better off.

So only a rule that keeps the account out of that state can help. There are two, and neither was built.

| rule | why not |
|---|---|
| A payee counts a payment only once three witnesses say that they hold its certificate | A payment would no longer be final at five votes, nor could a payee check one alone, and the design requires both |
| Prevotes for every order, so that no round can be split | It more than doubles the cost of every tour. A market jammed when two batches in three had them ([two-phases.md](../two-phases.md)). It cannot be kept for moved accounts, since the split can come before the move |

### Smaller remains
Neither moves money wrongly, each follows a split by altered firmware, and the first is mended.

- A handset that had gone past a bypass went on counting the larger sum when the smaller payment turned up. It now reads the sum spent from the history once a day (`a_handset_frees_the_difference…`). To push the certificate to it was not built: a recovered handset never saw the bypass, and could not tell what to free.
- An undecided request shows as lapsed if a backup has paid it and the books have been closed on that. It is not paid again (`and_if_the_books_have_been_closed_on_that_payment`).

An old disk that wakes without a promise or a vote, because too few peers are in reach, is not among these. It is one of the two faults that the protocol tolerates.

## Review
A second reader found that the key after a sixteenth move began in the last round that there is. Such a key now begins in round 1 (`the_key_after_sixteen_moves_has_more_than_one_round`).
Looking for other messages that outgrow a parcel found [bug 70](70-a-batch-too-long.md). That reading came before bypasses.

Another second reader attacked bypasses, and found no way to two certificates with two faulty witnesses, or past a limit. They found these, and each has a test in `bypasses.rs` that failed first.

| what happened | what mends it |
|---|---|
| A member with a moved key could bypass a sound payment, with nobody lying. If its payee then lost their handset, the money was gone | The last round needs cause. So a thief also cannot take witnesses out of the voting at a number that is not split |
| A witness that was put back did not take up the votes that were chained to an undecided order. A few such in turn left a hidden chain's later numbers unguarded | `Locks::take_up_chains` |
| A chained payment was finished, and then the order before it lost. A backup could not place it, and showed it as released. With two different bypasses of one number it was paid twice | Such a request lapses |
| A payee of another ward who was away was never asked again, so their payment stayed out of the desk's audit | Witnesses ask every night |

`a_cheat_can_bypass_four_numbers…` now splits each number first, and `a_copy_of_a_blank_handset…` signs its bypass for the witnesses, since neither had cause. The tests that went with the advice to replace a relay checked only that advice.

A third reader found that `Locks::take_up_chains` could lock an account for good, with no witness lying. It took up every signed order of a chain, even one that all its voters had turned down for want of funds.
A thief with a moved key ended a chain with such an order, and bypassed its first number. Once three witnesses had restarted, that order could be neither finished nor ruled out.
A waking witness now judges each order as its voters did, before a rival's larger sum was held back (`witnesses_that_restart_take_up_no_chained_order_that_the_account_never_covered`).
That reader found the two changed tests as strict as before. One still shows that the fifth bypass is refused, and the other that a request at a bypassed number lapses.

A fourth reader attacked that check of funds, and found that it could make a witness forget a vote. A closing can lower an account's proven takings, since its floor is never added to.
An order that was covered when it got its votes then seemed uncovered, and a witness that was put back to an old disk did not take it up. The same was true of an ordinary vote, with no bypass.
A few such witnesses in turn would leave a hidden certificate's number free for a second one.
Peers now list such an order in full, and a waking witness takes it up on the word of three, whatever the funds (`Footing::excuse`). One of the three is sound, so the order was covered once.
No limit can be passed by that: taking a vote up signs nothing, and every signature follows a fresh check of the funds.
The two tests that end `…though_a_closing_has_dropped_the_takings_that_covered_it` failed first. The cost is 15 bytes for each such order in an answer to a waking witness, which asks all six peers if only one or two list it.
With fewer than three of its voters in reach, an old disk still wakes without such a vote, as it does without a curbed one. It then counts as one of the two faults.

## Later
A model read both proofs again, and found no gap. Histories B and C stay within two liars, and the payee who holds a certificate need never speak.
The same argument covers what K14 adds. No figure for the payer is true in A, B and C alike, so the handset gives the least, and an audit counts certificates. Those payees cannot be shown to be at rest.
What lies outside it is only that the handset does not show the sum that is held back apart from what was spent. That was not built: the history gives a recovered handset one sum for both.
