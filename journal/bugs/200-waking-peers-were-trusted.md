# 200. Three relays on old images woke on each other's word, and a number was spent twice
**State:** fixed for every payment that a signer in reach has stored, or whose vote can be taken up. This ends the main case of bug [1](01-forgetful-wards.md), and bug [165](165-wiped-before-the-upgrade.md). What remains is below.

## How it showed
The outside check's `three_relays_are_put_back_as_images`: the audit summed to 49,800. A model, reading for root causes, saw that bug 1's proof assumed that a ward with two seats silent must go on.

## Cause
`Sources::will_do` took any four peers that did not know their disks to be old, after 15 minutes.

## Fix
A witness wakes on four peers if three seats are *current*, and otherwise on five peers. A seat is current if it is awake, or a keeper has vouched for it with the file `not-restored`. The timer is gone.
A witness that lacks sources asks its waking peers again, since they may have woken on a seat that it cannot hear. `harrow status` and the desk name the relays that are awaited.

## The two rules
All seven is bb0f8369, and six seats is 7d54ab99. One run each. 0.4.0 had real signatures and the others stand-in ones, which acts as another seed.
A *flat night* is `ordinary-day` in valley 5, with every relay going off between 02:00 and 04:00 and returning between 07:00 and 09:00. Its 181 payments before noon were followed to 16:00, and their waits run from 09:00 at the earliest.
The market days' 15,900 payments before 11:00 were followed to noon. Each cell has the median and p90 of the seconds until the payer is told, and how many were still pending.

| day | 0.4.0 | six seats | all seven |
|---|--:|--:|--:|
| flat night | 82, 5,184; 0 | 112, 5,270; 0 | 89, 5,629; 0 |
| the same, one seat of each ward dead | 146, 6,413; 0 | 517, 7,062; 0 | halted; 175 |
| the same, two dead | 821, 10,250; 0 | halted; 175 | halted; 175 |
| `real-day --failure` | 125, 2,265; 610 | 153, 2,357; 645 | 147, 3,071; 824 |
| `market-day-storm` | 576, 3,533; 1,094 | 416, 2,362; 656 | 591, 3,766; 1,061 |

Only the halts are surely more than one run's luck. Six seats was kept. All seven would also outlive four restored relays, but lets one dead relay halt a ward.

## Proof
Call a seat *forgetful* from when its disk is wiped or put back until it next wakes. Let five seats have voted for an order before the first loss. Suppose that a signer that is heard has the certificate or that its vote can be taken up, that nobody lies, that keepers' words are true, and that at most three seats are forgetful during any one waking.

*A signer that wakes has compared with a signer that remembers, or remembers itself.* Each answer covers a fresh salt, so it was given after the start. Three current seats include a signer, since only two seats are none, and by induction over wakings a current signer remembers.
Five peers and the witness are six seats, which include four signers, and at most three of those are forgetful. If the one that remembers has the certificate, the witness must fetch it before it wakes.
If it has only its vote, the witness fetches the paper and takes the vote up. So all five signers refuse a rival, which can get two votes at most.

*No rule does with less.* With two seats silent, three that have just started and two that missed a payment hold what they would if the three had been put back.

## What remains
- **Four forgetful, the fifth signer away.** The six see a power cut with one relay dead, after which they must go on. A liar or a wiped relay counts among the four. So did a replacement, which the ward itself advised: bug [209](209-a-successor-was-the-sixth.md).
- **A liar that says that it is awake,** with two forgetful signers and the other two away. It is then the one signer among three current seats.
- **No seat in reach has the certificate, and the vote is not taken up.** A cheat has given a rival the two other seats' votes, or a freeze or a move has overtaken the order, which then needs three peers' word, as does one whose funds the witness cannot prove. A wiped witness keeps a doubt there, but one that was put back unnoticed does not.
  Doubts at every start were weighed and not built: after a power cut five seats would doubt a single frozen vote, bear each other out, and never let it be released. `three_restored_witnesses_keep_to_their_votes_though…` is expected to fail.
- **The five votes were not all cast** when the three were put back: bug [201](201-three-forgotten-votes.md).
- **A false word** of a keeper's.

## Tests
In `forgetful_wards.rs`: `three_restored_relays_whose_age…` and `and_though_no_peer_holds…`, which were expected to fail, and `and_spend_nothing_twice_whichever…`, which plays 192 cases. Others there have one seat dead, and the keepers' word.

## Cost
With two seats out of reach, which [one death can cause](212-one-dead-link-and-a-power-cut.md), a ward halts once three others are down or waking together, and so does a founding with two missing. Without keepers, 27 of the first 200 seeds of `harrow swarm --deaths` failed. That mode now sends keepers where two are dead.

## Later
Bug [430](430-a-restored-witness-kept-no-doubts.md) mends the vote that is not taken up, and bug [209](209-a-successor-was-the-sixth.md) the wiped fourth.
