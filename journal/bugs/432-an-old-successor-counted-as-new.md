# 432. A relay that was replaced long ago counted as a new one when it was wiped
**State:** fixed. A model found it by reading, in bug [209](209-a-successor-was-the-sixth.md).

**Cause.** The charter says only that a seat has had another holder. A ward that had heard all seven then waited for keepers.

**Fix.** Each witness saves the edition under which it last had a sound answer from each peer. A seat is a successor only if it was replaced since.

**Test.** `a_relay_that_was_replaced_long_ago_counts_as_any_other_once_it_is_wiped`.

**Cost.** It shares the row of bug [430](430-a-restored-witness-kept-no-doubts.md). Peers learn it by their routine comparisons, over some hours.
