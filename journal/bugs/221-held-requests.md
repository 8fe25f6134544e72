# 221. A handset guessed whether a pending payment was still wanted
**State:** fixed. The last case is [bug 450](450-a-young-request-was-not-held.md). This ends what was left of bugs [5](05-old-disk-pays-again.md) and [89](89-a-false-first-handset.md), and the payments of bug [4](04-backup-of-another-exchange.md).

## How it showed
Five stories were expected to fail. Three paid twice, and two released a payment that nobody had cancelled. The outside check and the swarm each excused a release.

## Cause
Two histories leave the same disk and the same certificates, and need opposite answers. The handset chose one.

## Fix
It holds the request and asks: [the rule](../../docs/recovery.md#held-requests) is `is_doubtful` in the ledger. A refund that may have been made is held too, and can only be released.
A confirmed request rejoins the line only once nothing is signed. Otherwise a restart would sort it ahead of a signed one, and a release would void the wrong request.

Tried and dropped: holding a new request for any equal payment that a running handset had not yet seen. A guest and a handset that paid one sum in turn, an hour apart, were then asked each time. The certificate's stamp now rules that out.

**What was left.** A request from the last 15 minutes of a run that has not yet reached its ward is not held for an order that it reads in the history, which has only days for dates.
To hold it would stop every blank handset that at once pays a stall its usual sum. That was judged the worse, and was not measured.

## Tests
`lost_handsets/takeovers.rs`, and "a lost handset comes back…" in `lost.test.js`. About thirty older stories now have their member answer, with the same assertions.

## Cost
A member is asked in some cases where the payment used to go ahead, such as a blank handset that restarts before its ward has answered. A program that never answers sees *pending*. No message is added.
