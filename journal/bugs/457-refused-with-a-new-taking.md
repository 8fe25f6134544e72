# 457. A payment was refused though another ward had just certified a taking that covered it
**State:** partly fixed. It was left over from [bug 340](340-refused-with-a-final-taking.md), with the slow refusals that its fix brought.

## How it showed
A vendor's handset missed a taking of 5.00 whose payer's handset then died, and refused a payment of 5.00. And at any busy market a refusal waited until the trade was over.

## Cause
The refusal's question took the other wards' totals at any age. It was put off whenever relays were not idle.

## Fix
It asks for totals from after the request, less the 20 s that every check allows for its way. The seat refreshes them if its ration allows that now.

**Tried and undone:** asking at a busy market unless relays are queueing. The 120 s of 0.4.0 then held in one build and not in the next. Making the first try unless they have a backlog missed it at all six moments that were played.
Always asking, ahead of the trade, was not tried, since it has to be measured on a whole day. So a refusal there still waits for a lull.

**Left open:** during the ward's market, with no refresh left in the ration, or while the other ward is out of reach, the seat answers from the totals that it has.
To wait would keep every refusal pending for the whole of a market day. That was reasoned, and not built. The taking is then not yet completed, since its payee lacks the certificate.

## Tests
`nor_if_the_taking_is_so_new…` was expected to fail, and passes. The stories' harness now waits up to 20 s for the witnesses, as the API does.
`nor_if_that_ward_cannot_be_asked` and `…whose_leaving_was_missed…` are expected to fail.

## Cost
A refusal for want of funds can take a refresh, from the ration that checks use. Neither that nor the earlier questions were measured on a whole day.
