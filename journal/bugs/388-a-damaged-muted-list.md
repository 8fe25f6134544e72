# 388. A damaged list of muted members stopped every page
**State:** fixed. **Found by** a model, testing the pages with disk faults.

**Cause.** Every view waits for that list, and the fix for the other small files had missed it.

**Fix.** It is set aside at the start, as they are. One that is damaged while the handset runs needs a restart, which the message says.

**Test.** `a_handset_starts_though_its_small_files_are_empty…` now empties it too. Only the finder's script was seen to fail first.
