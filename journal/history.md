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
