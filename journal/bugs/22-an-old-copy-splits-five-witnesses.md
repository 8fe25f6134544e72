# 22. With two relays dead, an old copy of a handset split the other five, and could neither pay nor release
**State:** fixed.

## How it showed
Three witnesses had voted for a payment when the handset's disk was put back to just before it. The copy paid someone else, and the other two voted for that.
No rule could settle the number until a dead relay came back.

## Cause
A handset that had just started signed in round 0, though it could not know what it had signed there before.

## Fix
That order is marked, and now gets votes only after five prevotes ([two-phases.md](../two-phases.md)). The copy's order gets two prevotes and no vote, and a later round
finishes the first payment or releases it. Two holes in marking were closed, so that only one device can sign an order that needs no clearance:
a request from before the start is now marked too, and nothing is chained to it.

## Tests
In `crates/ledger/tests/stories/dead_witnesses.rs`: `five_witnesses_settle_however_an_old_copy_has_divided_them` (45 placements), the two stories after it, and
`of_two_live_copies_of_one_disk_only_one_signs_orders_that_need_no_clearance`. In the model, `five_honest_witnesses_settle_whatever_four_half_done_rounds_have_left`.
The first case, on real processes, was run again and passes.

The first of those replaces `six_witnesses_settle_any_split_but_three_against_three` and `a_split_that_the_living_cannot_settle_ends_when_the_dead_relay_is_replaced`, which demanded the old wait.

## Cost
See [bug 2](02-two-faulty-witnesses.md). Payments that were pending across a restart now go one to a batch, and not four. That was not measured.

## Review
A second reader followed each way in which a device comes to sign without a clearance: restarts, backups with a chain half signed, guests, releases, and skips past closed books.
None gave a second such order. The story that replaced the two old ones asks for more than they did, with five witnesses where they had six.
Seeds 1 to 80 of `harrow swarm --deaths` also passed with the restoring of handsets left in, which that swarm otherwise takes out.
