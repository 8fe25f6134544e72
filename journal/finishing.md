# The ward finishes an order that is under way

**Problem.** [Bug 800](bugs/800-a-completed-payment-waits-for-its-payer.md). A certificate can exist only at its payee, and only the payer's key could settle the number again.

## Options
| option | result |
|---|---|
| The payee stores each certificate at three seats before its receipt | Sound, and ends every case. A second round for each payment: up to 8,000 s of airtime for each hop, on a day of 34,000 s ([limits.md](limits.md)). Not built |
| A seat replays the key's last opening round the ward, and an unsigned ballot follows in that round | The first trial. It credited 48 of 48 cases, for 16 before. By reading, it had three holes: see below |
| One seat asks each peer for a report, has all promise one round, and sends the unsigned ballot | **Chosen.** It credits all 108 cases of `lost_certificates.rs` |

What was wrong with the trial:
- It took a ballot with no signature on its clearance alone. A thief could strip the signature from a retired key's cleared ballot, and have it paid with no vote from before the move. Now the three reports must always be there, and a lock's paper keeps them. A planted bug restores the hole.
- Its own round was 1, which is the direct round after any claim, and may hold a rival's votes. It is now the direct round plus one.
- It could not pass a claim, or a retired key's opening, that few seats had promised. Now a seat that has been shown an order under way takes up any such paper. Without that condition a retired key could shut its successor out of every direct round.

A question that goes from seat to seat is about half the frames of one that each answers alone, but one seat can swallow it. This happens only at a stuck number, so the plainer way won.

## Why it is safe
An unsigned ballot does to a lock just what a signed one does, and a promise is one that the key could have asked for. The search in `safety.rs` already lets the key sign every ballot and open every round.
One of three reporters is honest, so the key signed the order. A release is called sure only for a request that was never signed, and no honest seat has voted for that.
A ballot that shows a clearance from its own round gets a prevote and changes no lock. That order has five already, so the set of cleared orders does not grow.

## Why a completed payment is credited
Let X have five votes in round r, let five seats be sound and in reach, and let the key have signed no rival for the direct round.
1. Three of the five voted for X, and report it for good. So X is under way, and each of them asks at its nudges. The other two then know of it, and ask too.
2. Take the highest promise among the five. A prevote or vote raises a promise only to a round that five have promised, three of them sound. So the first sound seat to get there did so on an opening or a claim, which it still holds, or it is the ward's round. At that seat's turn all five promise it. It is not the last round, for which a certified order leaves no cause.
3. No rival can be cleared after r. A rival's vote from before r is set aside by the clearance that X's voters hold. So the five reports clear X, at the turn of one of those voters at the latest.
4. Nobody has prevoted for a rival after r, since no grounds exist. In r itself X's clearance overrides that. Curbs and moves stop nothing that is under way. So all five prevote, and vote.

The model checks 1 to 4 for three rounds, with ragged promises and any one lie. If the key did sign a rival and nobody lies, X's voters are a majority: one that is wiped or replaced takes X up again, and seven reports clear it.

## What no ward can do
**Claim.** Suppose that a payment is final at five votes, with no further exchange, and that two witnesses may lie. Then no rule credits it in every history in which its payer cheats, one voter lies, and its payee loses the certificate.

The payer signs X and Y for one round. Call the seats 1 to 7.

| history | liars | votes for X | votes for Y | certificate |
|---|---|---|---|---|
| A | 5 | 1, 2, 3, 4, 5 | 5, 6, 7 | X, which its payee takes and loses |
| B | 3, 4 | 1, 2, 3, 4 | 3, 4, 5, 6, 7 | Y, which its payee takes and keeps, behind a cut |

The payer gathers the votes one by one. A liar's second vote goes to the payer alone, and from then on it behaves as a sound seat that cast only its first: 5 for Y in A, and 3 and 4 for X in B.
X's payee starts on a blank handset in both. Y's payee is out of reach in both, for as long as we like.
So every node in reach holds and hears the same in A as in B. A rule that credits X in A does so after some finite time, and so does it in B, where Y then turns up: two payments at one number, past the payer's limit.

Each way out gives up a premise.
- *Wait for Y's payee to deny it.* In A that payee may be the cheat's friend, who never answers, or has lost a certificate too.
- *Pay both, or pay X from the steward's account.* That breaks the limit or takes another member's money. It is the steward's to decide, with the payer's two signatures as evidence.
- *Ask for six votes.* Then two dead relays stop a ward, and two liars still do it.
- *Store the certificate at three seats first, or have prevotes for every order.* Both work, and both are a second round for every payment.

`a_payment_outlives_its_payees_handset_though_one_of_its_voters_reports_a_rival` plays A, and is expected to fail.

### A second reading
A model found no way round the claim as it stands, where an order may spend all its room. It corrected two of the ways out, on paper. Neither is built, so the bug is open and not a limit.
- To pay both need not break the limit, if an order of one round may spend only half the room. At most two orders can have three reports, so both fit.
- Six votes do end the ambiguity, since four honest reporters leave a rival five votes at most. Six in one round, with prevotes where only five seats answer, costs a healthy ward no second round.

### Their prices
Neither way can be made to cost only when the fault happens. To its payee, history A looks like any sound payment, so a rule that tells A from B must change what a sound payment does. These are counts, and no day was played.

| way | who pays | and besides |
|---|---|---|
| Six votes, or five on a clearance | Every batch takes a fifth step between seats, where it takes four, and waits for the sixth seat. With two seats down each order goes round twice, and alone | A payee must then refuse five plain votes, which the brief calls final |
| Half the room in one round, and pay both | Each payment of over half its payer's room goes round twice, and alone. On the market days of valleys 17, 18 and 1 that is 1.4 to 1.6% of payments if every taking can be proved at once, and 6.5 to 9.3% on credit alone | Two payments at one number, which the second promise forbids. Totals, checkpoints, audits and the verifier all count one |

A third was tried on paper: each vote signs the set of voters that it has seen, so that the last honest voter holds proof of the rest. A and B still look alike if the liars vote last.
The loss also needs the payee's handset to go before the ward has asked it for the certificate, which is at a witness's second nudge. Nothing was built.

## Costs
- By count, a stuck number takes one question and six answers, the same again for the promises, and a ballot's two laps. A number with one or two votes, or a split, is asked about at each nudge of each voter, which backs off to six hours.
- **A thief's order with three votes is paid unasked.** The thief could have had that by opening a round. So a freeze that three or four witnesses hold only delays a payment, and one that five hold stops it. With four votes beside one wiped seat, the ward holds just what it would after a completed payment.
- Two liars and one honest vote can race a key's ballot with the ward's, and so cost it a round. Any honest seat that gets the ward's ballot sends it on, which ends the matter.
