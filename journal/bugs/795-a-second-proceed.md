# 795. A second `proceed` freezes a thawed member again
**State:** the first two are fixed by [one ward deciding the log](../one-ward-decides.md). Nothing is signed again: a freeze keeps its number, and lost numbers are filled, so the log passes every early curb.
The test is `a_second_proceed_does_not_freeze_a_thawed_member_again_and_they_can_pay`. It was not run on the old design. By reading, the refusals came from the member's own handset, which held the early curb under a number that the shorter log never reached. **Found by** a model, trying the fixes of 635 and 790 on real processes.

- A desk is lost with a freeze. Its successor proceeds, thaws the member, restarts and proceeds again. The lost freeze and lower limit are signed once more (2 of 2 runs). This came with the fix of 635, which is kept: before it, a frozen member was thawed unasked.
- After such a `proceed`, payments stayed refused though the thaw and a higher limit were in force (4 of 4). That is older than the fix, and was not traced.
- Deleting a text that is delivered only as a repeat answers `moved: 1`, and the text stays until its own position has ended (2 of 2).
