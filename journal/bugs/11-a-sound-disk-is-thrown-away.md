# 11. A sound database was called damaged, and the handset started empty or crashed at every start
**State:** fixed.

## How it showed
A backup was restored under an older charter, and named a member whom that charter lacked. For a text the database was set aside, and for a payment the handset panicked. Undoing a housemate's leaving also emptied it.

## Cause
Amendments that came in a charter's file were never saved with the rows that rest on them. Rows of a member whose key was absent counted as damage. And the driver answered any row that would not load by dropping the whole disk.

## Fix
A handset saves every amendment at its start, so its disk and its backups can be read under any older charter. An absent member's texts stay on the disk untouched.
A backup is tried out before it is taken, and an older one that names strangers is refused with a request for today's charter.
Only a failed checksum now counts as damage. A node that cannot use a sound database leaves it alone, says why, and waits.

## Tests
`tests/browser/restoring.test.js`: the first two. `crates/daemon/tests/driver.rs`: `a_sound_database_that_the_machine_cannot_use_is_left_as_it_is`. Both first cases were run again, and pass.

## Cost
A node whose sound rows cannot be read now waits for its keeper, where it used to start empty.

## Review
A node waits for as long as its rows cannot be loaded, which can be for ever. It says so in its log and in every answer, and names two ways out. A second reader
found that a relay reads its charter only once, so the sentence now says to restart the node too.
