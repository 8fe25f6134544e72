# 166. A payment that waited for the terms was not listed, so the page gave no warning of a second
**State:** partly fixed.

## How it showed
A tester of the clients found it by reading, and two browser tests bear it out. A member who tired of waiting, went back and keyed the same payment in again was not told that it was already pending.

## Cause
Since [bug 139](139-refused-on-old-terms.md), the API asks a relay for amendments before it keys in a payment that it may have to refuse. That takes up to 20 s, and the page looked for a like payment only among those that are keyed in.

## Fix
The page also counts the payments that it has sent and has had no answer to.

## Tests
`a payment that the handset has yet to answer counts as pending…` in `tests/browser/paying.test.js` failed first.

## Cost
None.

## What is left
Another phone or tab knows nothing of the first request until the handset has keyed it in. `and another phone finds it listed…` is expected to fail.
The handset could key it in before it asks. That was not built, since the refusal of a pending request takes a void certificate, and every refusal would then cost the witnesses' airtime.
