# 150. `harrow pay` failed when it could not write its answer, so that trying again paid twice
**State:** fixed.

## How it showed
A tester of the clients found it, on real processes. `harrow pay bob 12.50 >/dev/full || harrow pay bob 12.50` gave the payee two certificates. The first command panicked, with status 101 and no id.

## Cause
Answers were printed with `println!`, which panics on a full disk or a closed pipe. That came after the advice of [bug 9](09-pay-fails-and-pays.md). Every command that changes something had the same fault.

## Fix
A command that has changed something on a handset succeeds whether or not it can write its answer (`report` in `crates/cli/src/output.rs`). It then gives the answer on standard error.
Failing with advice would not do, since standard error may be the same full file, and a script reads only the status.

A handset's command whose answer is the whole point, such as a list or a slip, fails with a plain error. So does `harrow found --now` if it cannot show the steward's recovery words, and it says to found again.

## Tests
`a_command_that_has_changed_something_does_not_fail…` in `crates/cli/tests/real_processes/commands.rs` failed first. The first case was run again, and the payee holds one certificate.

## Cost
A script can get status 0 and no answer on standard output.

## What is left
Commands that change nothing on a node, such as `harrow audit`, `harrow plan` and the trials, still fail by a panic when they cannot write.
