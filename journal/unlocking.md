# Checking the unlocking rule

**Problem.** A number whose votes are split must be settled without undoing a certificate that nobody reports. The design
had a rule for one faulty witness, checked on an abstract model, and a refinement for two (five oaths and three backers
unless the key has split) that nobody had checked. The rules are in `crates/ledger/src/rules.rs` (2ea712b). The check is
`crates/ledger/tests/model` (d1eb86f), and calls those rules for every step. **It found no flaw.**

## How it was made small enough

With round 0, two recovery rounds and three values, a witness can hold 84 locks. Six honest witnesses make 3.5e11 states.

| option | states | verdict |
|---|---|---|
| Witnesses are alike: sort their locks | at most 5.8e8 (counted, not run) | Still too many for `cargo test` |
| Play the rounds in order | 54,264 before the last round (counted, not run) | Rejected. It assumes that promises are kept, which is what has to be checked |
| Look for one pair of certificates at a time, and drop a state once too few locks could ever hold those votes | 1,820,567 | Chosen. What a lock could ever hold is worked out by calling the rules |

The search is 120 lines of its own. With that pruning and packed states, a general checker had nothing left to add.

A faulty witness votes for everything and reports whatever helps. That includes all that one with an old or empty disk can do.
A cheat is given only the strongest proof: every newest report, and each liar's best lie. That loses nothing if proofs only grow
stronger as reports are added or renewed. **This is the one step that is not fully exhaustive:** it is checked for every proof
for the first recovery round, and for 100,000 random ones up to the third.

## Results

The whole check takes 12 s, and 33 s of processor time.

| question | covered | answer |
|---|---|---|
| One faulty witness, a key that signs anything, 4 oaths or 2 backers | 1,820,567 states | Safe |
| Two faulty, a key that signs anything but admits no split, 5 oaths or 3 backers | 233,822 states | Safe |
| Does one more round settle it when all seven answer? Two rounds before, three values | 170,544 sets of votes | Always |
| The same, three rounds before, two values | 4,272,048 | Always |
| Can two liars make an honest payer admit a split, or sign an order that it never made? | 1,288,224 sets of answers | No. Three can do both |

Two longer checks are ignored by default, and were each run once. A third recovery round with two faulty: safe in 144,612,272
states (18 min). Three rounds before, with three values: all 1,198,774,720 sets of votes settle (50 min of processor time).
A third recovery round with one faulty witness was not tried.

Settling is checked for every set of votes, reachable or not, so it holds whoever lied or forgot earlier.

| weakened | requests to honest witnesses in the double spend found, with one faulty | with two |
|---|---|---|
| One oath fewer | 10 | 8 |
| One backer fewer | 8 | 6 |
| A quorum of four | 6 | 4 |
| One more faulty witness | 6 | 4 |

Without the lower thresholds, four against three sticks. Without backers, one forgotten oath sticks. Each is a test.

**What the promise really is.** The design says that two faulty witnesses are survived "where the key signed one value a round".
The rules go by what the key *admits*. An honest key that split by accident stays safe against two until it admits it, which it does
only when three witnesses vouch for each side. A key that admits a split that never happened loses that safety, but it could as
easily have signed a second value.

## Bugs planted in the rules

| planted | caught by |
|---|---|
| A vote ignores the promise | safety |
| A report is an oath for the round that it promises | safety, proofs |
| A vote in the same round counts as backing | safety, settling |
| Only the round just before is cleared | safety, settling, payer |
| A rival that nobody reports needs no oaths | safety, proofs |
| A promise can be lowered | safety, proofs |
| A repeat is granted for any value | safety, proofs |
| The payer believes two witnesses | payer |
| The payer believes only four | settling, payer |
| The payer takes two values in different rounds for a split | payer |

One more change was caught by nothing, and is no bug: a vote that does not raise the promise. Oaths rest on the promise alone.

The thresholds have not changed since. This check asked only whether seven witnesses can settle a number, and so missed that six often could not:
see [dead-witnesses.md](dead-witnesses.md), which adds that question and chained orders.
