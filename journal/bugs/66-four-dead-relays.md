# 66. A ward with four relays dead could never be mended
**State:** fixed.
## How it showed
A second reader of bug 1 found it in the code. The steward replaces one of four dead relays, and the desk then refuses every other replacement in that ward, for ever.
## Cause
The desk changes a ward's second seat only once the first successor has caught up. That takes four peers, and it has three.
## Fix
`harrow steward proceed` now also overrules the wait for the replacements made so far, and the refusal says so. It is needed again before each further one.
No stored payment is at risk, since a successor's word counts for nothing until it has caught up (bug 1).
## Tests
`a_ward_with_four_relays_dead_pays_again_once_two_of_them_are_replaced` in `crates/sim/tests/steward.rs`.
## Cost
Each successor that is seated in this way counts as a faulty witness at the numbers that were open when its predecessor died.
## Review
A second reader found that the `proceed` which this needs also left later amendments unreserved until the desk next started. It now ends once the ward has four seats again: see [13](13-forked-charter.md).
