# 145. A housemate's payment under a refund's id blocked the refund, and was shown as it
**State:** fixed.

## How it showed
A tester who was trying to break other fixes found it on real processes. One member of a shared handset paid 0.01 under the id that another's refund would take. The refund was turned down, and the receipt showed the housemate's payment.

## Cause
A refund's id follows from its taking, a household's payments share one set of ids, and `refund_of` took whatever had that id.

## Fix
It passes over an id that another member has used, as it does one whose refund failed. Before a refund is keyed in, the member's payments are also searched for one that names the taking, since the housemate's may be out of sight.

## Tests
`a_refund_can_be_tried_again_only_once_the_last_try_has_failed` in `crates/daemon/tests/till.rs` has the case added, and failed first. `a_refund_is_not_made_again_while_the_housemate…` in `crates/daemon/tests/upgrade.rs` fails without the search. The first case was run again, and passes.

## Cost
None.
