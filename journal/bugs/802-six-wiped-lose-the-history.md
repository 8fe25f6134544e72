# 802. Six relays that are wiped in haste lose the ward's history

**State:** fixed for orders that this release counts.

**Found by** `and_six_get_it_back_from_the_seventh`, an expected failure. It was filed as impossible, until a model that read the proof saw that a checkpoint could sign the history.

**How it showed.** Six relays are wiped, each before the last has caught up. Orders over five days old are then at one seat, which the six cannot believe, since they would sign for them in a reissue.

**Cause.** An archived order has no signature. The totals' digest has 64 bits and adds up, so a liar can fit it.

**Fix.** The totals hold a 128-bit hash chain for each account. A piece of history from any one peer is believed if it hashes on to that. Seats that have all lost an order wait for even one silent peer.
A seat saves the hash of the orders that it no longer keeps, in a new table. Two checkpoints of one height can now differ, across the upgrade, so they are ranked by length and hash.

**What failed.**
- One root of 32 bytes over all the chains, on paper. A seat or a desk that had copied the totals could not work out the next checkpoint until it had fetched every chain, which is the same bytes by a second protocol.
- Refusing to sign a second checkpoint at one height. A draft that had never got five signatures then held up its ward's checkpoints until the next order (`a_witness_with_an_earlier_releases_false_closing…`).

**Tests.** The stories of six in `wiped_relays.rs`, one of them with a lying seventh and one with 1,200 orders. Two of the upgrade in `checkpoints.rs`. One planted bug.

**Cost.** The totals grow from about 15 bytes a member to 32. They cross the air only when a wiped or lagging seat, or a desk, copies them. A piece of history that does not begin its account's chain has 16 bytes more, so a query asks for 16 orders and not 20, and a copy takes a quarter longer.

**Left.** Orders that an earlier release counted still need two seats. A lone seat can give a false stamp. With all seven wiped no copy is left.
