# History

**Problem.** A ward forgot its orders after five days. An old backup then guessed a request's fate from Bloom filters, dates and its payee's word. Requests lapsed with no outcome, and one could be paid twice (bugs 23, 27 and 95).

| option | |
|---|---|
| Filters and traces | Each fix added a case. A payee can lie, or lose its disk |
| Keep every certificate | A wiped relay would have to fetch them all before it voted |
| Keep the orders, outside the log | About 1,000 for each account take under 18 KB. Each seat may have gaps |

The last was chosen: [recovery.md](../docs/recovery.md#history). Settled history never changes, so three equal answers need no signature and no nonce.
A request still lapses if fewer than three witnesses in reach hold its numbers.

**What failed.** A blank handset starts with no airtime. It asked at once, asked again when a payment was keyed in, and after 30 s asked all seven, while its first questions were still in its own queue.
It now waits until it can send, and repeats no query while it is dry. With `crates/sim/examples/recovery.rs`, 12 blank handsets in one run each:

| seconds, median and worst | until paid | until checked |
|---|--:|--:|
| 100 members, before | 898, 1,880 | 538, 881 |
| 100 members, after | 229, 604 | 148, 520 |
| `ordinary-day`, before | 1,220, 1,847 | 1,160, 4,207 |
| `ordinary-day`, after | 278, 810 | 178, 684 |

The aim of two minutes is missed. Three questions, a check, a claim and an order each wait for the handset to earn a frame.

Four bugs planted in the history's rules passed every story. `payer_core.rs` now catches them.

## Copying it

**Problem.** At 1815ee73 a wiped relay never fetched the history, and counted as caught up once it could vote. The outside check lost certificates in three ways: three wipes a week after a payment to an absent payee,
four wipes and then three (11 of 35 were left), and seven wipes in turn with a long log (14 of 115 were lost). Reading the code then gave three more: seven wipes made every old request lapse,
a wiped seat took numbers that 0.3 had closed for lost ones, and with no wipe at all a payee got a bare sum if it was owed over four archived payments, or held an older pinned one.

| option | verdict |
|---|---|
| Keep every certificate from the first unreceipted one, as 0.3 did | One absent payee keeps a payer's whole log (bug 29), and requests' fates are still lost |
| Hash each account's history into the checkpoint | One peer's word would do. But the totals grow from 4 to 20 bytes an account, and a wiped relay copies those before it votes |
| Three peers send each piece | Three times the airtime |
| **One sends it, and two send a keyed tag** | Chosen: [checkpoints.md](../docs/checkpoints.md#a-wiped-relay) |

Only the last was built. `tests/stories/wiped_relays.rs` has the cases.

## Lists of many pages

**Problem.** A reading of the code found that a seat named only the first 64 archived payments that lacked a receipt. The payee took the rest as a sum, with no certificates.

| certificates received, with each change added | of 68 | of 70 | of 133 | of 300 |
|---|--:|--:|--:|--:|
| The seat names them all | 67 | 64 | 128 | 128 |
| The till reads every page before it takes a sum, and only a first page is ever cut short | 67 | 70 | 133 | 300 |
| Old payments are listed last, by day and number | 68 | 70 | 133 | 300 |

The last was needed because a reissue can put an archived order back in the log, which moved names across the edge of a page.
A second reader then saw that the list shrinks if a payer gets its receipts between two pages. That left 76 certificates of 100, so the till now reads the list again until it names nothing new. That made the order by day needless, and it was taken out.

A false list still makes the till take the sum. Asking three seats would stop two lying witnesses, but not a forged frame, since lists bear no tag. Neither was built.

The same reading found that a copied stamp was the median of as few as three answers, so two liars could choose it, and the seat then refused the true reissue.
A stamp that fewer than three give now waits for every peer in reach.
