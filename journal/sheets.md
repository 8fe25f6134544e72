# A sheet loses nothing in silence

## The problem

At d44d5b49 the founding looked up the columns that it knew and ignored the rest. `Name,Village,Credit limit,Balance` founded an exchange
with every limit 0 and no balances. An unquoted `1,500` became 1.00, since its second half was an ignored cell. A file of one line was
all header and no rows, so it emptied the map. The page merged a second sheet by name, so a namesake replaced a member. Saving from the pages
also rewrote `members.csv` without the steward's own columns, which nobody had reported.

## The rule

Every cell is read, kept or named in an error (`founding/src/sheet.rs`). The merge moved from the page into Rust, where it knows each row's line.

| option for a column that Harrow does not read | verdict |
|---|---|
| Refuse them all | Safe, but it refuses every sheet with notes or phone numbers, and folders that founded well before |
| Refuse by a list of headings | It misses `Saldo` and `Overdraft` |
| Refuse what must be money, and keep the rest | **Chosen.** Balances sum to zero, so some are negative under any heading. Numbers in a sheet with no limit column may be the limits |

A namesake cannot be told from a corrected row, so the steward says which, and the default stops. Comparing villages was not enough: two people
in one village can share a name.

## What is left

`A,Foot,1,500` under exactly the four headings `name,village,limit,household` is a well-formed row, and is read as a limit of 1 in household `500`.
One village's sheet with only positive balances, under a heading that lacks the word, is taken: the page names the column as unused.
Of 64 other ways to save one sheet, 29 gave the same members and 35 were refused with a message. None was misread.
Currency signs, thousands separators, total rows, `.xlsx` and Windows-1252 are refused, and not yet read.

## The pages' lists of texts

The pages fetched the whole inbox at each notice. A counter of changes would have to outlive restarts and restores, which renumber the inbox.
The cursor is instead the length and hash of the list's settled beginning, so the node keeps no state, and a stale copy always gets the whole list.
The node still walks the whole list for each request.
