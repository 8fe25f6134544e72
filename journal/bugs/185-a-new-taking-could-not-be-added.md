# 185. A checked balance could not be spent while the paying ward was down
**State:** fixed.

## How it showed
A model that tested the core showed it on real processes (CO3): a recovered till held a new certificate, and its payment was still pending after 12 hours. A story showed the same for a stall that has archived.

## Cause
A witness cannot tell whether a running total counts a certificate, so it never adds them. To prove one new taking a till had to show all the old ones, which it held only as a sum.

## Fix
The till keeps the base that the paying ward signed, and its cut. When that ward gives no voucher, it shows the later certificates and then the base, and its witnesses add those that are not below the cut. A stall fetches such a base after it has archived.

Weighed and not built:
- A voucher with three signatures, of which one is honest. It is quick, but lowers a threshold that a test of forgeries holds, and is no help when the whole ward is cut off.
- Adding certificates whose stamp is later than the total. An order can be certified under more than one stamp, so it could be spent twice.

## Tests
`stories/checked_balances/spending.rs`. The first two fail without the fix, and the third holds the witnesses to the cut.

## Cost
A till saves about 1 KB for each such ward, and a stall fetches that when it has archived more than its last base counts. Certificates still go one at a time, so a stall with hundreds since its base takes hours. One whose paying ward stops before it has fetched its first base waits for that ward.
