# 552. A witness could go on comparing its log with two liars alone
**State:** fixed. **Found by** `harrow swarm --liars`, seed 228 at `f8fe67ef`.

**Cause.** Each routine comparison drew its peer by chance.

**Fix.** After the first, they take the peers in turn. It costs nothing.

**Test.** `a_witness_gets_a_missed_certificate_within_five_hours…` was expected to fail, and passes.
