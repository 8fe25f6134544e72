# 431. A postdated batch passed the fence behind three wipes
**State:** fixed where the first voter has the date by radio. It was left by bug [201](201-three-forgotten-votes.md).

**Cause.** A witness voted for a batch that was up to a day ahead, and the fence goes by the stamp.

**Fix.** No first vote is cast on a batch that is over two minutes ahead, and the fence reaches that much further. The aggregator is told the date. A later voter does not check, so a slow relay still counts.

**Tests.** `and_though_a_cheat_has_dated_the_batch…` was expected to fail. It needed the first tour to happen, so it is rewritten to try five leads. The old one stays, as `and_though_its_first_voter_had_no_date…`, and is expected to fail.
The stories that need a postdated certificate now get it from such a voter (`Exchange::insist`).

**Cost.** A ward pauses for two minutes after a third wipe. A market's batch can be sent back for its stamp.

**What is left.** A relay with no date cannot tell a postdated batch from its own slow clock, and must vote if its ward is to pay. Late voters who have heard of no wipe cannot be helped: `docs/safety.md`.
