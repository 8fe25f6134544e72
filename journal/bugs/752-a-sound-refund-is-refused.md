# 752. A recovered till refuses a refund that it never gave (K42)
**State:** open. **Found by** a model, reading what the outside check excuses under A6.

The stall paid that customer before the account's first claim, and has lost the record. Such an order looks like an earlier release's refund, which named nothing, so the till refuses sooner than give back too much.
The manual said so, but it had no row and no test. No fix was tried: it would take a mark on every such order.

**Test.** `and_though_it_has_bought_from_that_customer` is expected to fail. The test before it passes with another payee.
