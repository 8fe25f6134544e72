# 1010. A replaced relay never wakes in a dry ward

**State:** open, with no test. The seed that showed it passes again since a change to hop acks moved its dice.

**Found by** `an_audit_gives_the_balances_of_its_moment…`, at the commit *Cap the gap between sweeps, and restore what some tests had shown*: `harrow swarm --steward --cold --marks --seeds 289`.

**How it showed.** Relay r4 is replaced at 2,178 s, in a valley of eight. For six hours it asks its peers to compare logs, and they answer with the records that it lacks, but it never fetches one.
Most of the relays send at their limit all that time, a third of it for upkeep. The amendments do not reach every relay, the restarted desk is never confirmed, and payments take hours.

**Cause.** Not found. The guess is that the peers which lack the amendment tag their answers for the old relay's key, so that r4 drops them, while their answers take the airtime that the amendment needs.
The run also passed with either of two unrelated rules switched off: the queue for left-over refusals, and the cap on questions for the history. Of 41 cold seeds two failed with both, and one with either off, which shows nothing.

The checker also called one checked balance false: 200, where it allowed only 0. That is the sum of the two payments which had five votes and had not reached their payees by the end, so the checker most likely did not count them.
