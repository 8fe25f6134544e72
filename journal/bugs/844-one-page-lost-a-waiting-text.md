# 844. One ruined page lost a waiting text, and gave up those behind it
**State:** fixed.

## How it showed
`storm_of_mishaps` in the outside check. It was then filed as a limit.

## Cause
A waiting text had one copy.

## Fix
The rows that waiting texts rest on are also kept in `waiting.redb`, which is written before the text is confirmed. A repair refills from it, and it is made again from the first copy at every start.
A second table would not do: both would hang from one header and one root, and a repair that falls back on the commit before loses the last text.

## Tests
`no_waiting_text_is_lost_with_any_one_page_of_either_file`, `no_waiting_text_is_lost_or_given_up_while_its_second_copy_is_sound`, and ruined pages in both random plays.

## Cost
A second synced commit when a text is written or ends. No airtime.

## What is left
If both files lose the same text its words are gone, and the rest of its life's run is given up unless a backup is restored first.

## Review
A model, testing texts, removed `node.redb`. The handset made a new one, erased the sound second copy and said nothing. A missing database beside waiting texts is now mended as an empty file is (`a_waiting_text_outlasts_a_missing_database_unless_that_was_erased`).
Where Harrow itself empties a folder, it removes both files. The errors that say to move `node.redb` away do not yet name the second.
