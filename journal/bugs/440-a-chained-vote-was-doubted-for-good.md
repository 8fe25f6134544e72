# 440. A chained vote was doubted for good, and two dead relays then halted an honest account
**State:** fixed. It came with the fix of bug [430](430-a-restored-witness-kept-no-doubts.md). Since bug [442](442-an-image-from-before-a-wipe.md) a curb no longer rules the head out, so this story takes three keepers.

**How it showed.** A model, testing that fix, had two relays vote for a chain. The first payee began to leave, and the ward lost power. Five relays stayed in doubt, and once the two had died the payer could not pay.

**Cause.** A chained vote was stated as a plain one. The curb ruled out the head, but nothing tied the next vote to it.

**Fix.** `Pledge::ChainedVote` names the orders before it. The doubt ends when one of those loses its number, or is denied conclusively while its number is open.

**Weighed and not built.** The tester proposed that a seat which cannot have voted for the head cannot have voted for the rest. But it can, once five others have certified the head.

**Tests.** `a_chain_whose_head_is_curbed_does_not_halt_its_payer…` failed first. `nor_does_it_leave_a_doubt_while_its_payer_is_away` was written after the fix.

**Cost.** An answer to a waking witness repeats up to three orders for each chained vote, and has a bit more for each direct one.
The variant is added last, so saved doubts read as before and are not rewritten. One that 0.4.0 saved has no conditions, which errs on the safe side.
