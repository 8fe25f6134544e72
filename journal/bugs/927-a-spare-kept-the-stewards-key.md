# 927. A spare kept the steward's key

**State:** fixed.

**Found by** a model, testing the clients.

**How it showed.** The steward borrowed a spare, restored a backup on it, and handed it back. `steward.key` stayed in its folder.

**Cause.** Only a blank handset refused a guest's backup. Hand-back erased a fixed list of files, which also lacked drafts and the copies of damaged ones.

**Fix.** A guest's restore is refused. Borrowing notes which files the folder has, and hand-back erases all that have come since, but for the handset's own (`folder/borrowing.rs`). To erase all that are not listed was rejected: a spare may hold the only copy of its last owner's database.

**Tests.** `a guest restores no backup…` in `tests/browser/guests.test.js`.

**Cost.** None.

**Left.** A spare that 0.6.0 lent out has no such note, and erases the fixed list.
