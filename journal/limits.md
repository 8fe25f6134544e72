# Limits, and an attempt to break each proof

**Problem.** Fourteen known issues were said to have no fix. A model that had written none of the proofs attacked each. `docs/safety.md` states what stands.
All attacks are on paper, unless a test or a trial is named. The tests that are expected to fail stay, since they pin each limit.

## Bug 27: a payee's only certificate
**Proof.** Four seats report X and three report Y. One liar among the three hides a certificate for X, or two among the four hide one for Y. All honest nodes hear the same, so a rule that credits X in the first does so in the second.

**Attack: it takes less than was said.** No split and no liar are needed. The fifth voter dies with the ward's only copy, the payer opens a round to cancel and goes away, and the payee loses the handset.
The other two seats have promised that round, so the ward cannot gather the fifth vote again. `a_payment_whose_only_certificate_is_lost_comes_back_with_its_payer` plays it: the payee shows 0, unchecked, until the payer returns.

| fix | cost | result |
|---|---|---|
| With all seven reports, let four beat three | No airtime | **Tried.** `a_payment_that_two_liars_hid…` fails, since a number with a hidden certificate is settled. And the payee is still not credited, since the cheat never sends a ballot |
| A payee demands six votes | A fifth more votes, which are 8% of the relays' airtime in `market-hour` | It then takes two faults. But two dead relays stop a ward, and five votes are no longer final |
| Prevotes for every order | Each tour twice. A market jammed with two batches in three ([two-phases.md](two-phases.md)) | Ends the split, and not the case above |
| The payee sends each certificate to the ward before its receipt | 25,000 frames of up to 0.33 s: up to 8,000 s for each hop, on a day of 34,000 s | Sound if three seats acknowledge it. That is a second round for every payment |
| The same, only for a certificate that came by an odd way | Little | None looks odd: a cheat can be its own aggregator, and call it out |
| Witnesses ask the payee at the first nudge | One short frame for each number that stays open | Shortens the exposure by 35 minutes, and ends nothing. Not built |
| Witnesses open a round themselves | None when all is well | Ends the case with no split, which gives no wrong answer. It lets liars use up an account's rounds. Not built |

**Verdict.** The proof holds, and the limit is wider than stated. Every sound fix is a second round.

## The rest
| entry | proof | attack | verdict |
|---|---|---|---|
| 27, a thief's split | Later payments must leave room for either hidden certificate | The payee of the larger sum could sign it away | Holds: an accomplice will not, and an honest payee may be away |
| 187, a checked balance is behind | A handset hears nothing whether or not another has paid | A replaced handset now stands down. A guest, and the minutes before it hears, are left | Holds |
| 459, paid, not confirmed | Only the lost disk and the payee knew of the receipt | That covers the last payment alone. A list in each order would mend the earlier ones | Holds for the last. The rest is a true answer, and not worth a longer order |
| 494, a repeat has another number | A disk cannot know which of 32,768 numbers the lost one used | It assumes that numbers are scarce | **Falls** with numbers that are never used again. Mended with them |
| 241, cannot tell if it is paid | A forgotten sale may have had that number and price | The same | **Falls**, and mended the same way |
| 617, a cancelled sale waits | The blank disk and the witnesses hold the same, cancelled or not | Put the cancellation in the ledger | Holds, short of one more order for each cancellation |
| 381, a usual sum is held | The old order may be the first try of any later id | Remember the member's answer, or age the order out | Holds: the answer is about one id, and an id has no date |
| 20, an abandoned payment | Only the key holder can open the round that settles it | If a freeze alone stops it, a sum of three votes could show that it is under way | That gap is real, but it would finish a frozen payment unasked. *Unchecked* is true. Left |
| 29, a payee who is gone | One who never returns looks like one who returns tomorrow | None found | Holds |
| 430, three or four old images | Each step that could refuse looks like a harmless restart | The record itself names two ways round, a ration and a second phase | No proof of impossibility, but three faults: two quorums may share only those seats |
| 1, three wiped voters | The five see no first tour | An epoch in each vote | The same. It changes the certificate, for a third fault |
| Six or seven wiped | The seventh could be lying | Check its history against the signed totals | Holds: their digest is 64 bits and adds up, so a liar can fit it |
| 159, a revived ward | An absent payee looks like a lost certificate | Ask every member before the ward votes | Holds: one absent member would halt the ward for good |

## Four leads
- **A thaw did not free an account (442).** True, and mended. The doubters had promised the payer's round, so they could neither vote nor report. They now report the vote as their own once its paper is lawful.
  Taking the vote up was rejected: a lock repeats its vote whatever it has promised. Withholding the promise was too, since a second restart takes it up from a peer.
  `a_thaw_frees_an_account…` failed first. After a move to a new key the account still waits for keepers.
- **Accounts stuck after an upgrade with a relay dead.** Not reproduced. `no_account_is_stuck_after_a_power_cut_with_a_relay_dead` cuts the power at 40 points of a payment or its release, in 32 settings, and none sticks, before the fix or after. It uses no curb and no old disk. With a curb, one vote is enough, which is 442.
- **751, a frozen payment with two votes is finished.** Left. Its two restarted seats hold what two restored signers would, so they cannot swear against it. They could doubt it, but then it could be neither finished nor released without a keeper, which breaks the third promise. Its release is shown as unsure.
- **A refund was released unasked in a storm with an upgrade.** By reading, the earlier program did that: 0.1.0 and 0.4.0 release a doubtful refund, and that storm begins on one. Today such a refund is held, and only the member's request reaches `ask_release`. The storm was not played again.
