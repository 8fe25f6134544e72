# Every sum and state that a till shows is true

## The problem
Using `d44d5b49` as a stallholder, on real processes, showed ten sums or states that were false. A second refund of 2.00 said "completed" and paid nothing.
*Today* read 1.00 for 51.00 after a flat battery, and 51.11 for 31.11 after a refund to the stallholder. Five known issues had the same root: a balance or a day claimed more than the handset could know.
The options below were weighed by argument, unless a figure is given.

## Refunds
A refund's id followed from its taking, so a second one of the same sum was the first again.
- *Count the refunds in the id* (first, second, …): a retry after a lost answer would be the next one. Rejected.
- *Require an id*: breaks clients that repeat an id-less request until it is answered. Rejected.
- **An optional id.** Without one the old meaning stays, and the answer says `repeated`. The wallet, and not the API, holds the sum to the taking's.

Restores needed nothing new. A handset meets every forgotten payment before a new order of its own can be certified, and then refunds that payee nothing that it holds.

The payee of a refund could not tell it from a sale. Matching on the note "Refund" would drop any payment with that note from the day. So the link names the refunded payment.
That costs a sale's link nothing, and a link with only a note one bit. The saved bytes are unchanged. Until the link comes, a refund still counts as a taking.

## The day
A taking stamped before the start was left out for good, in case the till had counted it in a life that it had forgotten. But a till holds a taking once, so the only risk is counting an *earlier day's*.
It now counts if it was made on the date when it came. One made last night, which reaches an unchecked till this morning, is still an earlier payment.

The day was a range of dates, and is now a saved range of ticks.
- *Begin a day at every change of date:* a date that is wrong for an hour empties the morning's total.
- *Join all ranges with today's date:* a day ahead and put right (D, D+1, D, D+1) is the same sequence as a day behind and put right, and they need opposite answers.
- **Take a day up again only when the date is corrected to it,** by going back or by a jump. A date that runs through midnight, or is later at a start, begins a new one. That parts the two.

While a false date lasts, *Today* shows only what came under it. A day also saves how much the till could not account for when it began, and says that it may be short once that has grown.
Without that baseline a replaced till would say so for ever.

A sale's lapse is saved when the till is next read. The till's clock counts only since its start, and only a relay's date speaks for the time before.

## A balance as of a moment
The leases on a balance already had times, but a summary can be answered from a witness's cache, so its time would overstate. Only statements and the handset's own settled orders move the moment, and the check after a start vouches only for the start.
A handset that has run for a month therefore says "a month ago" until the member asks. A check costs a fence and a statement from each ward, so it waits out a crowd or a jam.

## Load and the guard against old payments
A busy till that is unchecked, or is a replacement, went by stamps and said *Paid*, where a quiet one would have asked for a challenge.
- *Challenges all the same:* measured in [bug 30](bugs/30-till-with-a-wrong-clock.md), where p90 went from 177 s to 791 s.
- *Say paid after the next check:* unsound. A disk that lacked only the cheat's certificate agrees with the witnesses once it has been shown it.
- *A narrower window for stamps:* the cheat chooses both the stamp and the moment.
- *"Cannot tell" for each such sale:* true, but on a rough day 38% of sales would stay in the waiting list.
- **A state of its own, *received*.** The sale leaves the list and counts in the day, and the till names the two things that would make the payment an old one. The stallholder knows both, and the till knows neither.

This stops the false claim and not the cheat: an old payment can still be shown as received. Nothing is added to an order.

## Smaller cases
- A sale is paid by the payment that makes up its price, and lists all that named it. An order for too little is not shown as in hand.
- A released order stayed in hand, since nothing told the till. The payer now shows it the certificate that took the number. That is sent three times, is not saved, and has no ack, so a till that misses all three shows the order until the sale lapses.
- A refusal saves its reason as it ends. One from before the upgrade has none, and lists the possible ones.
