# 842. The upgrade to 0.6.0 gave up a waiting text
**State:** fixed.

## How it showed
A model, testing upgrades. A handset was recovered under 0.5.0, and its first text to an old correspondent waited through the upgrade. It was held, and then given up.

## Cause
The step to format 16 gave every text the first tenure, so a replacement's looked like a second copy of the lost handset's.

## Fix
`crates/node/src/to_17/texts.rs` takes that tenure from the waiting, undated texts of a handset that has replaced or met another. They are then like any that were written before a takeover, which follow the first handset's.
Data of 0.5.0 passes through format 16, so one rewrite mends it and what 0.6.0 has already migrated.

## Tests
`only_a_replacements_own_waiting_texts_from_before_tenures_lose_the_first`.

## What is left
0.5.0 recorded no order among replacements. If two of them wrote to one reader, and the earlier one's text still waits, on its disk or in its backup, it is stored behind the later one's unless the reader has had a text since the upgrade. 0.5.0 stored it too, and marked it.
The two histories leave the same disks, so the choice was between this and holding every such text. `the_texts_of_two_replacements_from_before_tenures_arrive_in_order` is expected to fail.
