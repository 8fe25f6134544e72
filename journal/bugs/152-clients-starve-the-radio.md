# 152. Clients who never paused kept a node's radio from its timeouts, and payments stayed pending
**State:** fixed.

## How it showed
A tester of the clients saw a payment stay pending for ten minutes, on real processes, while twelve clients read a large till.

## Cause
The driver ran the radio's timeouts only when no input was waiting, lest one of them be the answer that seemed overdue. Twelve readers seldom let the queue empty.
A handset's modem is tuned back to its listening channel by such a timeout, and a relay learns by one that its frame has gone.

## Fix
After a client's question, the driver also runs a timeout that was due before that question came. Inputs are taken in order, so anything that the radio said in time has been handled by then.

## Tests
`the_radios_timeout_is_run_though_a_client_is_always_waiting` in `crates/daemon/tests/driver.rs` failed first.

The case was played again on real processes, once with each build, on a busy machine at five times life's speed. Twelve clients read a till of 3,000 sales while its handset paid and was paid in turn.

| | the four payments, in the valley's seconds |
|---|---|
| Before | 65, 67, still pending at 300, 204 |
| After | 73, 67, 97, 72 |

## Cost
None.

## What is left
What the radio hears still waits its turn behind the clients' questions, so such a load slows the handset.
