# 17. An honest handset's retries used up its witnesses' votes, and stopped its account for good
**State:** fixed.

## How it showed
While five witnesses reported and only four voted, a handset that was unlocking a number opened a new round at every retry.
A witness cast at most 64 votes at one number, so after some hours the account could never pay again, even with all seven back.
In a slow ward the same habit voided each ballot while it was still in a queue.

## Cause
The proposer forgot its round as soon as it had signed in it, so every timeout opened the next.

## Fix
Silence opens no round. A retry repeats the same opening, and sends the same ballot with the new reports, which costs a witness no new vote.
A later round is opened only when the round has gone to another device, a witness objects that it is locked, or the reports call for another order. Each round that is given up
adds five seconds to the wait before the next, so that a rival or a lying witness would need over a year to use up a key's 4,096.
That count starts again when the handset does, so against one that is restarted daily it would take about three weeks without a pause. A move to a new key brings fresh rounds.

Trials that resent a ballot for an hour, or a growing number of times, only put the end off. The cap of 64 votes has since gone too ([27](27-a-thief-locks-an-account.md)).

## Tests
`crates/ledger/tests/stories/long_unlocking.rs`. Three of its four stories fail without the fix, and the fourth is a control.
The first cases were played again in the simulator: after 48 hours with four voters, both the stuck payment and the next are completed.

## Cost
A retry sends what it sent before. No format changes.

## Review
A second reader looked for a retry that opens a round, and found none. Each restart of the handset at an unsettled number takes one. The figure for a lying witness left restarts out, and was corrected above.
