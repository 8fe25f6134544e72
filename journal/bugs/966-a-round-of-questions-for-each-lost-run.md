# 966. A desk that follows a lost one takes minutes for each of its runs

**State:** fixed.

**Found by** `more_than_a_page_of_lost_curbs…`, which needed four hours after the fix of [880](880-a-curb-waits-to-be-decided.md). A change to other messages then made it pass, and `a_freeze_or_a_move_behind_lost_admissions…` fail.

**Cause.** A lost desk leaves about one run for each admission. After finishing each, the next desk took a new ballot and asked all seven seats again, which was about 3.5 minutes of its airtime. Both tests stood at their limits of three hours.

**Fix.** A seat that holds an earlier desk's next run adds its testimony on that to its vote. With a quorum of those the desk goes straight on under the same ballot, as Multi-Paxos allows, so a run takes one circuit.

**What failed.** The model first let any seats testify under the same ballot. It found a fork with a quorum of four and one liar, since two such quorums need not share a sound seat. So only the seats that have just voted count, in the model and in the desk.

**Tests.** Those two, with their limits unchanged, and `model/amending.rs`.

**Cost.** Nothing unless a desk is finishing another's runs. Each such vote then bears the next run's header.

**Left.** A run with texts still takes a reading of its own, since five copies would not fit in a circuit. The amendments then take minutes each to leave the desk. The desk of one storm that was not ready after 90 minutes (880) was not traced.
