# Months, neighbours and life's changes, checked from outside

By a tester who wrote none of it. `tests/outside/seasons.py` plays each on real processes at speed 40: seven relays (14 for `closure`) and five households.
Meanwhile a node is killed, paused or cut off one way about every three minutes. Each play but `neighbours` ends by holding its own sums against the relays' disks, the desk's audit,
each month's report, each checked balance and each month's statement.

| promise | play | verdict |
|---|---|---|
| No line of a sheet and no month of an order is paid twice: after a backup, an old image, a blank handset, a new key, or from a borrowed one | `months`, `new_key`, `borrowing` | Kept |
| A restored order is paused. A month that was missed, or whose sum has changed, is held | `months`, `doubts` | Kept |
| A bill never lapses, and asks for what is left | `months`, `new_key` | **Broken** at a restored seller: 1 |
| Statements, reports, audits and dues agree to the hundredth | All | **Broken** at a restored seller: 2 |
| A statement is in the order of its dates | `months` | **Broken:** 3 |
| A closure moves the whole balance, once, and the heir can spend that and no more. One who returns starts from zero | `closure`, `doubts` | Kept |
| A guest pays beside the member's own handset, and leaves nothing behind. A mover pays, is paid and gets texts | `borrowing` | Kept |
| A group's texts arrive once, in each writer's order | `neighbours` | Kept |
| Five offers a member. A withdrawal spreads, and no old disk brings the line back | `neighbours` | Kept, but for a wrong refusal: 4 |
| A call is shown as stored or answered only when it is. Three a day, across restarts | `neighbours` | **Broken:** 5 |
| No number is given out twice, one payment pays one sale, a restored till learns which are paid, and a refund is made once | `till`, with marks and without | Kept |

Each breach is mended, and has a test that failed before.

1. A part payment that the till fetched has no link, and was taken for a doubt about its own sale. The bill said *may be paid* for good.
2. A fetched payment of a sale bore the date of the fetching. January closed at 50.00 on the statement and 62.00 in the report.
3. Payments that were given again on a recovered handset were listed as they were keyed in, beside balances that went by date.
4. A withdrawal just after a start was told that there was no such line. It now gets 409.
5. A recovered handset that used a call's id again got the old call's answer, and the warden never saw the new one.

**One disagreement stays, by design.** A desk that is restored to before its only audit, after the wards have dropped those certificates, books the payments by totals in the month of its next audit.
A closure keeps its own date, so the earlier month's report then has the closed account in debt by that sum.

Two checks of `closure` were wrong, and were replaced. It had the heir spend before the amendment was in force, which took 11 minutes across the desk's restart.
And it left a payment pending over a month's end, which the statement and the report [may date differently](../docs/steward.md#the-months-report). A check of `doubts` did not wait for a receipt.

Not played: the limit of 1,000 orders, a market, a village's talk under faults, and a pocket handset. A leap of a month is 40 to the radios, so every leap closes the books.

## Changed tests, read a second time

| change | as strict? |
|---|---|
| `7674cbce`, the verifier's timing. `47b19857`, one more Tab. `3e7a23db`, an hour's more setting up | Yes. No assertion changed |
| `1e399e97`, undelivered takings count towards a limit | **No.** `swarm --splits` lets a deadlocked payment stay pending, so its payee could overdraw unseen. It now counts only if the last audit differs from what payees hold, which is never excused |
| `4482114a`, leases | Yes, with more cases. The product again trusts a stamp, and the payer who is hours behind is a known issue |
| `2c9382a6`, an old disk among busy relays | Stricter: one hour, from eleven |
| `85982cfe`, little credit left | The same limit for that member. Any other was asserted to be unchecked, and must now be checked. So nothing asserts that the first comes sooner: they take 405 and 753 s |
| `9e060918`, a checked balance counts all or none | Yes. The two payments still share a stamp, and the voucher counts one |
| `bca5d304`, a proof's wait | Its window had grown from 500 to 600 s. It is 500 again |
| `4abddf97`, the batch interval | **Eased,** with the rule that it measures: steps of 6/5 for 5/4, and 7 s in hand for 5. Neither is a fault test |
| `507a1fef`, a text in a stallholder's corner | The test went with its mechanism, which no page still promises |
| `2e9fb766`, a voucher's wait. `66c6234c`, a payer who has gone home | Yes. The set-ups follow the new rules, and the limits are the same |
| `0e140128`, one deputy is enough | One for each of up to two sendings. The limits on all copies are the same |
| `768cf07b`, a tape's frames | Yes. It compares each frame where it counted them, and only the last before the cut may be missing |

## The last run

At `7e262c9a` the seven plays kept all 301 cases. The swarm passed seeds 1 to 12 in 15 modes and 1 to 4 with `--days 10`, and 179 of 180 fresh ones.
`--deaths --rivals` 920001 leaves a ward halted, with no sum wrong. It does so on the day's first build too, and is [a known issue](../docs/known-issues.md).
The shorter interval at home threw that seed's dice again, and mended nothing. Of seeds 920001 to 922000, 920954 then failed in the same way, as it does on the first build, and is now the test.
920309 failed otherwise, and was not traced. In 920990 a restored handset lacked a taking of 10.00, spent 10.00 on one payment, received 10.00 more, and 19 s later refused
another of 10.00. It fetched the first taking 24 minutes after that. All three pass with marks.
At `72faefaa`, after a change to the desk, `--steward` and `--growth` passed 24 seeds each, and as many with `--cold`.
