# 940. A recovered heir's checked balance was one that the account never had

**State:** fixed.

## How it showed

A model, testing the steward's tools, had an heir inherit 50.00, spend 40.00 and recover on a blank handset. It showed -40.00, checked, for 66 minutes.

## Cause

A check took the witnesses' sums with the opening balance of the handset's old charter. It set later editions aside only for members whom a reassignment could touch, but anyone can be an heir.

## Fix

A seat's tag also covers the numbers of the amendments, up to its edition, that changed the member's opening balance. A handset that lacks one cannot verify the answer. The rule for reassignments is deleted.

Setting aside every later edition was rejected: each amendment would hold up everyone's checks. Sending the number in the view would cost a bit in every check.

## Tests

`an_heir_who_starts_without_the_closure_calls_no_balance_checked`, with a planted bug, and the two after it.

## Cost

No frame grows. A handset that lacks such an amendment goes on asking, unchecked, until it has fetched it.
