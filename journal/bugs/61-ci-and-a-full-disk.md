# 61. CI could fail for reasons that had nothing to do with the change

**State:** fixed, as far as the repository can mend it. A disk that is full is still full.

## How it showed
CI once failed after 4 s inside `rustc`, with the output that a full disk gives. The `frames` fuzzer stopped on two inputs that show no fault of the product.

## Cause
CI's builds wrote debug information and incremental caches that nothing reads, on a disk that it shares. `fuzz/Cargo.lock` was not committed, so each run took whatever
versions were newest. The fuzzer sealed bodies that are longer than any radio carries, and opened a delayed copy of a frame under the wrong date.

## Fix
`.ci/run` builds with neither, and says so at the start if under 15 GB is free. The fuzzers' lock file is committed, and CI builds them with `--locked`. The fuzzer's two faults are mended.

## Tests
`.ci/run` itself, and `fuzz/run frames`.

## Cost
A change to a crate's dependencies must update `fuzz/Cargo.lock` too: run `cargo check --manifest-path fuzz/Cargo.toml`. Backtraces in CI have no line numbers, though a panic's own message has.

## Review
A second reader read `.ci/run`, and checked that the fuzzers' lock file is current. Status 3 from the simulator is accepted, but the record is still held to the checker. The fuzzers were not run.
