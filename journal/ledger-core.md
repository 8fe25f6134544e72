# The ledger's rules, apart from their transport

**Problem.** Safety rules sat among timers and tests of load: the check of a payer's signature, the gate on a waking witness, and reading before writing. A change of transport could have deleted one.

`fb860a44` moved the wallet and the witness to `crates/payments`. `1e767a38` and `64d3e9db` then brought the rules back one side at a time, as `WitnessCore`, `Payer` and `Takings`.
Those hold the signing keys, and change only on a `Verified` paper. The transport keeps the half of each key that cannot sign. The wallet's move left the simulator's record the same, byte for byte.

**What the stories missed.** They drive the rules through an honest transport, and 14 planted bugs in the cores passed them all. `witness_core.rs` and `payer_core.rs` call the cores directly.
