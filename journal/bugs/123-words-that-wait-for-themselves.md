# 123. A steward who moved their own account and then signed again could never enter their words
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes. After the move and a freeze, the freeze never left the desk, and the words were refused with "try again in a few minutes" for ten hours. Only `proceed` got out.

## Cause
Taking a member's words waited until every amendment had left the desk, since it writes the charter to a file. The freeze could not leave under the retired key, and the new key could not be entered.

## Fix
It waits only for the amendment that gave the member their key, and writes the file only as far as that (`crates/daemon/src/api/lodger.rs`). Later ones stay withheld on the disk.

## Tests
`a_desk_takes_a_moved_members_words_though_it_withholds_a_later_amendment` in `crates/daemon/tests/upgrade.rs` failed first. The first case was run again, and passes.

## Cost
None.
