# The steward

The charter has to change while the valley runs, with nodes that lag and payments in flight. [The guide](../docs/steward.md) says what was built.

## Lagging nodes must still read every frame

Field widths come from the lengths of the charter's lists, and a batch names its payers by their place in the ward. With a list that
grows, one newcomer in a batch would make it unreadable to every payee who lagged. So vacancies are set aside at the founding, each with
its ward and home, and no amendment changes a length. The price: a newcomer cannot join a household, whose size is a width in texts.
[Later](growing-the-exchange.md) the widths were tied to a fixed capacity, and lists may now grow.

## What needs a sequence number

The first plan was for the steward to take a number of the account for a freeze, a lower limit or a move, under the unlocking rules.
It was dropped on paper, and not built. A second signer can split a number, which lowers the faults that it survives from two to one,
and can leave it waiting for all seven. And a thief can outbid the steward's rounds for ever.

- A **freeze** is only a refusal to vote, and refusing is always safe.
- A **new key** needs no number either. The rules already allow for a key holder who signs anything, and two keys are no worse. Rounds are
  rationed by key, so that a thief cannot use them all up.
- A **lower limit** is a refusal too, but one that must not strand a half-done payment: with three votes, a void may never clear. So an order with
  three reported votes is held to the old limit. That leaves no sharp moment at which the new one is true, and so it *binds* only from
  a number at which the member's own handset signs for it. Having five witnesses swear to the balance instead was wrong: four that have sworn and
  three that have voted lock the account.
- A **replaced relay**: verifying with "the old key or the new" lets stolen keys pile up against today's votes. So witnesses sign the count of
  their ward's replacements. It costs no bytes, but the ward pauses until five know of it.

A witness that wakes takes up its peers' locks, and those may be under a key since moved. Taking them on one peer's word lets a liar
plant a thief's order, so it took two, and now [takes three](growing-the-exchange.md#leaving). That was first counted by batch, which misses an order that peers voted for in different batches (mended in 838749c).

## Carrying amendments

`harrow swarm --steward` puts five amendments into each storm, with payments racing each. No run broke a rule about money. The failures
are valleys that were still jammed six hours later. The ledger and the mesh changed between rows, so only the last four compare closely.

| design | seeds passed | commit |
|---|---|---|
| Whoever is ahead pushes; ask again after 30 s | 58 of 80, and 11 of the rest were a slip in the test. One seed sent 342 amendments to relays where 48 would do | 9f488e8 |
| Whoever lags pulls, from one peer; waits grow with scarcity; relays take each other's cries | 372 of 400, all the rest being the audit's fault, below | 3cbbace |
| The audit mended | 487 of 500 | 35c5f24 |
| As urgent as payments, since payments that failed for want of an amendment starved it | 490 of 500 | 951bf41 |
| The same, with the ledger's chained orders | 588 of 600 | 8786e51 |
| Skip only relays that seem down: in a jam, each had come to call every other | 589 of 600 | the parent of the next |
| Ask six times in a row before backing off | 596 of 600, and 590 of seeds 601 to 1200 | 685bb2f |
| Handsets keep quiet in a jam, and the desk follows a relay that is catching up | 593 of 600 | 8cbd03f |

The fourteen at 685bb2f (seeds 273, 308, 470 and 532 are the first) pass if the valley is given 18 hours of peace in place of 6. They are still
failures. A jam that starts while a ward's relays hold different keys feeds itself, so replace a relay in a quiet hour.

## The audit

Signed balance sheets from each ward would be smaller, but certificates need no trust and give the journal its payments. Each is fetched once.
Witnesses were first compared by their certificates. In 26 of 400 seeds that accused sound witnesses: in the cases read, one witness held an extra
certificate that it never shared, and the other six "lacked" it. They are now compared by the orders that they have settled.

Eleven hours of `ordinary-day` (136 payments) took 147 minutes to audit as errands, 77 as texts while relays are idle, and 73 once the desk stopped
asking again before a page could arrive, which also cut relay airtime from 379 s to 289 s. An audit of a whole market day has not been measured.

## Costs

From `cargo run --release --example steward_costs -- SCENARIO`, in `market-day`'s idle valley at 838749c. The 70 relays may send for 2,520 s an hour, and use 20 s when idle.

| task | relay airtime in that hour | busiest relay | of 3,000 handsets |
|---|---|---|---|
| a freeze | 41 s | 1.6 s | 2,922 have it |
| an admission | 80 s | 4.9 s | 2,763 have both |
| a notice to all | 66 s | 4.3 s | 2,918 have it |
| a notice to a village | 36 s | 4.2 s | |
| a round of reports, which is daily | 129 s | 5.9 s | |
| a replacement | 154 s | 13.5 s | 2,704 have all three |

Every relay had each amendment within five minutes. Scenarios name no steward, so the benchmarks run none of this. With one, and three vacancies a spot,
those eleven hours of `ordinary-day` had payments at p50 3.4 s and p99 10.2 s, against 3.9 s and 8.8 s without, and relays sent for 4,208 s against 4,143 s.

`market-day` until 10:00 collapsed at 685bb2f with or without a steward, so it could not show that one costs nothing. It did show a harm:
handsets whose payments dragged all asked for amendments, and sent 303,000 frames against 178,000. They now ask for that reason only while
relays are idle. Handsets then sent 173,000 frames, and the steward's business was 5 messages after 02:00. Payments still unpaid were 4,137 against 3,925,
from one run each.

## Planted bugs

Each was caught by one story in `ledger/tests/stories/stewards_word.rs`.

| bug | story |
|---|---|
| A freeze is ignored | `a_curb_that_five_witnesses_know_holds…` |
| No exception for a half-done payment | `a_payment_that_a_curb_catches_half_done…` |
| Any limit can be heeded | `only_the_steward_raises_a_limit` |
| Heeding does not check the balance | `a_lower_limit_binds_only_once…` |
| Votes do not name the bench | `old_certificates_outlive_a_replaced_relay…` |
| Waking does not compare editions | `a_witness_that_has_forgotten_a_freeze_does_not_wake` |
| One peer's lock is enough | `one_peer_cannot_plant_a_thiefs_order…` |
