# 434. The desk still advised replacing the two relays that a ward waited for
**State:** fixed. It is the rest of bug [209](209-a-successor-was-the-sixth.md).

A model, testing the operator's tools, took that advice. The ward stayed halted, and the desk said that it should catch up by itself.

**Cause.** Only the relay's own trouble had been reworded.

**Fix.** The desk names `not-restored`, and says not to replace them. It no longer calls a relay that cannot vote *catching up*. That costs nothing.

**Test.** `the_steward_is_told_not_to_replace_the_relays_that_a_ward_waits_for`.
