# 587. A refund's repeat still got 422
**State:** fixed. Found by a model, attacking the fix of [bug 584](584-a-paid-refunds-repeat-was-refused.md) on real processes.

## How it showed
On a backup, beside a newer refund of the same taking, a repeat was told that too little was left. Its first try had been released, or had been paid and was not read yet.

## Cause
The API had its own search for a first try, which saw only payments. And it took finding none for proof that there was none.

## Fix
It uses the wallet's search. While another disk's orders may be unread, a refund with an `id` that only other refunds stand in the way of gets 409.

The finder also saw a confirmation refused while another refund's release was under way. That was left, since a release can come too late.

## Tests
Both tests of "a refund's repeat beside a newer refund" in `recovered.test.js` failed before.

## Cost
A new refund that is too large gets 409 instead of 422 until the history has been read.
