# A checked balance needs fresh totals

**Problem.** [Checks](totals.md) took totals of any age after a plain restart, and dated the balance by them. The [outside check](independent-check.md#the-third-round) showed what that gives:
a handset that had been off while another ward paid it called its old balance checked. Promise B1 forbids that. And on an ordinary day half of the checks took hours, since they waited for idle relays.

Every balance now needs totals from after the start. The cost is refreshes, each about 40 messages between relays, and questions that go unanswered until the next one.

## On an ordinary day

`examples/recovery.rs` on `ordinary-day`, with 24 restarts whose members pay five minutes later. Each row adds to the one before, and is one run.

| version | checked within 15 minutes | median |
|---|--:|--:|
| 0.2.0, with payments at once | 12 | 11 minutes or more |
| Fresh totals, two tries among busy relays, and the refreshes' leak mended | 13 | 5 minutes |
| A try that finds the handset dry is not put off for hours; three tries; 8 s for totals to spread; a refresh every 33 minutes for 100 | 24 | 3 minutes |
| On later changes to the mesh (**chosen**) | 23 | 153 s |

**Two minutes is missed.** A handset starts with no airtime and earns 6 ms a second, which [the law leaves it](duty-budget.md). A claim, an order, a link, a certificate and four acks come to about 770 ms, or 128 s.
An allowance at the start would need a disk that can be trusted, and was not built. [recovery.md](../docs/recovery.md#after-a-handset-starts) has today's figures.

## On a market day

`real-day` in valley 5, to the close. 1,333 handsets are switched on between 05:00 and 12:00, and the rest at midnight. Each figure is one seed.

| version | relay seconds | of those, from 08:00 to 14:00 | payments' p90, s |
|---|--:|--:|--:|
| 0.2.0 | 14,493, 14,360, 14,390 | 9,224, 9,207, 9,187 | 139, 155, 170 |
| Fresh totals, and six refreshes in hand for three | 15,132 | 9,251 | 181 |
| The leak mended | 14,643, 14,730 | 9,341, 9,470 | 170, 192 |
| Routine checks on market day too, among idle relays | 14,919, 14,629, 14,732 | 9,551, 9,304, 9,483 | 261, 151, 152 |
| A refresh every 33 minutes | 15,267 | 9,285 | 191 |
| On later changes to the mesh (`a8db1f3d`), without any of this | 13,944, 14,072 | 9,005, 9,108 | 138, 153 |
| There, with unanswered checks repeated hourly (**chosen**) | 14,730, 14,761 | 9,035, 9,087 | 161, 148 |

So the market's hours cost what they did. The day costs 5% more, all of it before 07:00.

- **Refreshes were rationed in name only.** A seat gave way to a peer's refresh once, and later questions then renewed its demand without a token. Five wards made 59 refreshes in an hour, where the bucket allowed about 20.
- **A payment that waits for a check asked every ten minutes,** though no refresh is made during a market. That was about 100 questions an hour, each from the square to a far ward.
- A wrong guess: that the extra load came from routine checks at home. Putting those off for the whole market day (the third row) saved nothing.

## What else the outside check found

| finding | cause | now |
|---|---|---|
| R1: a payee had the second payment before the first | A dry handset put off a forgotten payment's certificate for five minutes, even one that it had just finished itself | That goes at once. A later payment to the same payee waits for any other's receipt. Only sending the earlier one first passed its story, and failed the outside play again |
| M9: a late backup's payment was released | The backup took the blank handset's fence for a rival's takeover | The backup is given that fence's id. Releasing only once a rival has paid was not built: it needs state that outlasts a restart in the middle of catching up |
| A limit that was raised and lowered left a payment undecided | Not the raise. A handset that had missed any curb could not fetch its amendment from behind the admissions. In the simulator a freeze took 48 minutes, and a limit over eight hours | Three witnesses' objections are enough to refuse it |
| M6 in `storm_with_an_upgrade` | By reading: an audit begins at 5,400 s, and 48 nodes are upgraded in the 900 s from then. The first can upgrade its database before 0.1.0's audit has read it | The check repeats such an audit with the new program. The race was not reproduced |
| M4 | Three relays are put back to old images, and two others are away | No rule can mend it: [safety.md](../docs/safety.md#the-fault-envelope) |

**A wrong answer that the swarm found** (`--growth`, seed 256). A blank till took every payment that its ward had listed for part of the sum that its check had proven. One was newer, and the checked balance lacked it.
The balance is now unchecked during a backfill.

## Seen in the swarm, and not mended

- `--growth`, seed 532, at `a8db1f3d` with these changes: after a power cut, amendments took three hours to reach a ward whose relays were full of retried orders. A leaving missed its deadline.
- `--tills`, seed 17, before `a8db1f3d`: a guest never had its receipt. Relays looked for it in another village than the one that it was in. Why was not traced.
- `--deaths --rivals`, seed 1150: with witnesses dead, a coin took 26 minutes to reach a payee who has no credit, and so that member's next payment was refused. It was traced later, and the deaths had no part in it: a payer who had left the square asked its neighbours for the receipt, though none was in its batch. A lone payer now asks by relays.

The first two stopped failing when frames changed, and were not mended: `--growth` then passed seeds 1 to 1,199.

Those were the only failures in 3,000 plain seeds, 3,000 with `--tills`, 1,700 with `--deaths`, 1,620 with `--splits`, 1,200 each with `--liars` and `--wrong-clocks`, 1,000 with `--deaths --rivals`, and 700 each with `--growth` and `--steward`.
They were played as the work went on, and not all at one commit.

**Another wrong answer** (`--days 9`, seed 2, on a trial of the mesh). A till had been checked, and a later check raised its floor by a payment that had yet to come. The till also held a newer payment that the floor lacked, and showed the floor as checked.
A floor now stands for the sum only while nothing has come since the doubt. `nor_does_the_floor_of_a_later_check…` failed first.

## A dry handset's repeats

A trace of twelve blank handsets showed each sending its batch again after 26 s, while the first copy was still in its own queue. The next try then went through a room, with offers and roll calls, and the sale link was repeated meanwhile.
A dry handset now waits up to 150 s, and repeats no link. One run each of `examples/recovery.rs` on `ordinary-day`:

| seconds until paid: median, worst | before | after |
|---|--:|--:|
| Restarted, paying at once | 156, 201 | 146, 187 |
| Blank, paying at once | 297, 1,066 | 258, 557 |
| Restarted, paying five minutes later | 45, 79 | 46, 70 |
| Blank, paying five minutes later | 49, 225 | 44, 105 |

So a handset with airtime pays within two minutes. **Its check does not meet that.** With no payment in the way, half are checked within 160 s of power-on, of which the first 35 s are spent listening.
A routine check whose three prompt tries fail waits hours. That befell 0, 1, 1, 2 and 4 of 24 restarts in five runs, the last two with this change. Whether the change added to it was not shown.

## A household among busy relays

A trace of the checks that took hours showed seats at a scarcity of 0.5, which an ordinary day often has. One check there emptied the seat's bucket for 16 minutes, so a household's other members used up their three prompt tries.
Busy seats now have a bucket of six, at the same rate. One run each, of 24 restarts:

| version | median, s | over an hour |
|---|--:|--:|
| Before | 212 | 4 |
| **A bucket of six** | 146, and 156 with shifts | 2, and 1 |
| Also, later tries wait only for relays that are not queueing | 129 | 1 |

The last is within the noise, and adds to the load of a mass start, so it was not kept.
