# 457. A payment was refused though another ward had just certified a taking that covered it
**State:** fixed. It was left over from [bug 340](340-refused-with-a-final-taking.md), with the slow refusals that its fix brought.

## How it showed
A vendor's handset missed a taking of 5.00 whose payer's handset then died, and refused a payment of 5.00. And at any busy market a refusal waited until the trade was over.

## Cause
The refusal's question took the other wards' totals at any age. It was put off whenever relays were not idle.

## Fix
It asks for totals from after the request, less the 20 s that every check allows for its way. The seat refreshes them if its ration allows that now.

**Tried and undone:** asking at a busy market unless relays are queueing. The 120 s of 0.4.0 then held in one build and not in the next. Making the first try unless they have a backlog missed it at all six moments that were played.
Always asking, ahead of the trade, was not tried, since it has to be measured on a whole day. So a refusal there still waits for a lull.

A seat that cannot refresh still answers from the totals that it has, which may show that the payment is covered. But the handset now refuses for want of funds only on three views whose totals are from after the request.
Until then the payment waits for `funds`, lets later ones pass, and can be released. Its next questions are answered only with fresh totals, and are an hour apart on a busy market day or in a jam.

One exception is kept: a payment that was already signed when a lower limit came is refused on its own ward's word. It holds the open number, so to wait would stop every later payment.

## Tests
`nor_if_the_taking_is_so_new…` was expected to fail, and passes. The stories' harness now waits up to 20 s for the witnesses, as the API does.
`nor_if_that_ward_cannot_be_asked` and the two after it failed before. `only_a_refusal_for_want_of_funds_takes_any_time…` bounds the harness's wait.
`assert_can_spend_a_new_taking` demanded a refusal while the paying ward was down, which is this bug. It now demands one within half an hour of that ward's return.

## Cost
A refusal for want of funds can take a refresh, from the ration that checks use. Neither that nor the earlier questions were measured on a whole day.
A payment beyond the member's funds stays pending until 20 minutes after their ward's market, and for as long as any other ward is down. If takings come meanwhile, it is paid.

`market-hour-warm`, seed 1, one run each, before and after that last step and the day's other fixes. Both kept every promise, and completed 5,436 payments.

| | before | after |
|---|--:|--:|
| relay seconds in the seven hours | 4,461 | 4,496 |
| payments' p50 and p99, s | 69, 1,131 | 68, 979 |

One whole `market-day` in valley 5 afterwards kept every promise, with a p50 of 62 s, a p99 of 363 s and 27,457 relay seconds. Its slowest payment took 13,184 s, which was not traced.
