# 187. A checked balance can be behind
**State:** open.

## How it showed
It is what is left of [bug 33](33-stale-balances.md), [129](129-a-payer-who-never-returns.md) and [141](141-a-twins-payment-to-itself.md), whose rows and tests had gone. A model that read the journal listed it again (K7).

## Cause
A handset hears the same, which is nothing, whether or not a second one with its key has just paid, or a payer has died with a certificate. So its balance is true only as of `checked_s`.

## Fix
None. These were weighed, and not built:
- Ending *checked* with each new taking, on a handset that may have a rival. A recovered stall would be unchecked all market day, and an idle handset would still be behind.
- Ending it on a notice of takings that the till lacks. A notice is not authenticated, so anyone could keep a balance unchecked, and it comes 25 minutes late at best.
- A shorter lease. Any length leaves the same gap, and none is a balance that is never checked.

No fix is possible while a member can pay with their other handset out of reach. Take two runs in which a checked handset hears nothing for ten minutes: in one a second handset pays, and in the other nobody does.
It has the same disk, clock and frames in both, so it gives the same answer. Both tests ask it before any frame could reach it. To be right in the first it must be unchecked in the second, which is every handset at every moment after its last answer.
The only other way is a lease: the witnesses certify nothing to or from the account until each handset that they have checked is told, or its lease has run out. Then a switched-off payee or a lost handset stops payments.
So the balance is given with its time, and is true as of that.

## Tests
`a_balance_is_not_called_checked_once_another_handset_has_spent_from_it` is expected to fail.

## Cost
None.
