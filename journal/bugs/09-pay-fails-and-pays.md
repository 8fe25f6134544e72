# 09. `harrow pay --wait` failed with no id, and the payment was made
**State:** fixed.

## How it showed
The disk filled while the command waited. It printed only that the disk was full, the payment went through later, and a second try paid again.

## Cause
The command gave its id only when the handset did not answer. A refusal after the payment was taken, or a 507 for a write that may have reached the disk, looked like a plain failure.

## Fix
The command notes whether the handset may have taken the payment, which is so unless the first try was never sent or got a 4xx.
From then on every error says not to make a new one, and gives the `--id` and `--start` that repeat it (see bug 10).
A client that waits for the feed is now woken when the node halts.

## Tests
`crates/cli/tests/real_processes/commands.rs`: `a_payment_that_the_command_gives_up_on_is_not_made_twice_by_following_its_advice`. The first case was run again, and passes.

## Cost
One more request on loopback for each payment.

## Review
A second reader followed each way out of the command. Every one that comes after the handset may have taken the payment gives the advice. Nothing was changed.
Another killed a real handset at four moments of the command and followed its advice. Each payment was made once, or was never sent.
