# 450. A payment of the last 15 minutes was made though it had been made again elsewhere
**State:** fixed, by [holding by numbers](../tenure.md), which replaced all that is described below. It is what was left of bugs [221](221-held-requests.md) and 383. A model, reading the rule, added the cases of another sum and of an older takeover.

## How it showed
Ben was paid twice if Ann's mislaid handset had only just started. Nor was she asked if she had paid him again with a tip, if her replacement's takeover was dated too early, or if it lay in the history behind an older one.

## Cause
The history gave only days, and only the first order of each kind. So the handset could not tell whether an order came before or after a young request, and guessed from whether it had just started.

## Fix
A request is held for any unknown payment to its payee, and any takeover, that is not stamped before it. The history gives stamps, and lists the last order of each such kind. A takeover that comes back stamped before it was signed is made again.

The 15 minutes no longer decide whether a payment is wanted. They bound how long a stamp is believed, and so only add questions. Without them a cheating aggregator could have any old request paid.

The member's own handset now believes no stamp of a guest's order, so no aggregator can have its request paid beside a guest's second try.

That left the other way round: a request on a guest or a second handset, and a backdated second try from the member's own. So each witness now remembers for 15 minutes when it saw a payment settled, and gives that in the history.
The latest of three answers counts, and one of them is honest. A device that is shown a certificate whose stamp alone would spare a request passes that number by the history.

**Left open:** the times are only in memory, so it still happens if every honest witness among the three has also restarted within those 15 minutes.
Tried and undone: a restarted witness gave the time of its start. After a plain power cut that held a blank handset's payment to an old payee, as `the_larger_sum_is_held_back_even…` showed.
Saving the times would mend it. That is a new table on every relay, and was not tried.

Tried and undone: believing no stamp once the device has reached its ward in this run. That mended a guest that had already paid someone, and not a new one. And three stories of plain use then had a payment held,
such as `a_guest_and_the_members_own_handset_take_turns…`. Believing none at all would ask every new guest about every payee that the member has ever had.

Tried and dropped: holding a young request for another handset's first order of an epoch too. Finishing a half-done order gives it a new stamp, so an ordinary recovery asked about each new payment. Two stories showed that.

## Tests
In `lost_handsets/takeovers.rs`, `and_though_its_handset_has_only_just_started`, `a_new_payment_is_held_though_it_was_made_again_with_another_sum` and the two after it failed before. `a_blank_handset_pays_the_usual_sum_unasked…` is the control.
`an_equal_payment_at_a_requests_number…` now expects a question about both its requests, since a takeover came after them.
`a_young_request_is_held_though_an_aggregator_has_backdated…` and `and_so_it_is_on_a_handset_that_has_yet_to_reach_its_ward` failed before. `a_guests_young_request_is_held…` was expected to fail. It passes, and now also has a guest that has paid before. `and_though_its_witnesses_have_restarted…` is expected to fail. `a_guest_pays_unasked…` is the control.

## Cost
About two bytes for each order in a page of history. A handset and a guest that pay one payee at the same time can hold each other's payments, whatever the sums.
A handset that has missed a guest's payment asks about its next to the same payee, if that is keyed in before it has caught up.
A bit more for each order in a page, and about four bytes for a recent payment. One reading of the history, where a certificate did before.
A device that is behind also asks about a payee whom the account has paid, if a witness that answers first learnt of that payment after the request was keyed in.
