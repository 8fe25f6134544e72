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

## Opening balances

By hand, 150 opening payments took 35 to 71 minutes to sign, and those to members with no handset stayed pending.

| option | verdict |
|---|---|
| Payments from a founding account | A debt cannot be paid in by anyone but its debtor, and a vacancy has no key |
| A first closing, signed at the founding | It needs the relays' keys, which the steward may never see |
| **A table in the charter** | Chosen. It costs no airtime, and enters the ledger in four sums: a witness's room, a payer's credit, an audit and a leaver's position |

A late joiner's balance sits in a vacancy that is kept under their name. The name is in the charter and not on the desk, so that it outlives a lost desk or a handover.
The price is that every member can read the opening balances. They can already read all limits, and overhear all payments.

`1,500` is read as a thousand and a half except in a file parted by semicolons, where commas are decimal. `1.500` is refused: sums have two decimals, but a sheet may show three.
The encoding is the guess of `chardetng`. A guess can be wrong on a short file, so the preview names it.

## Admitting hundreds

An admission is about 330 bytes, and a desk on a faint link passes one on in about nine minutes. No batching helps much, since nearly all of that is keys and their proof.
So a sheet is signed at once, and the charter is carried to the relays as a file.

The guide then said that other handsets catch up by radio. On real processes (`tests/outside/sign_up_day.py`) a founder's handset knew 79 of 300 newcomers after three hours,
and the last newcomer's payment to it was still pending. Only the command line could give a running handset the file, so the pages now can too. That payment then took six minutes.

## Files saved in other ways

The steward's import, the founding's three files, `settings.toml` and a scenario's six files were each saved again in 24 to 68 ways, 529 in all: other encodings, separators, line ends, titles and spellings of numbers.
None crashed a command or gave a wrong sum.

| what was found | what was done |
|---|---|
| A scenario's tables, and so a steward's survey, were refused in 29 ordinary forms, such as with semicolons. A total or a row of commas was read as data | They are read by `crates/sheet` too |
| A name with a no-break space was told that nobody had it, beside a name that looked the same | An import compares names with their spaces and accents normalised |
| A file with only carriage returns had every fault on line 1 | Its lines are counted |
| The steward's import took a file with only headings | It is refused, as at the founding |
| A limit such as `1.50050E+03` is refused | Nothing. A spreadsheet that shows a number so has usually rounded it |
| TOML with only carriage returns, or a number in quotes, is refused with its line and cause | Nothing, since the format forbids the first and tells the second apart |

## The pages' lists of texts

The pages fetched the whole inbox at each notice. A counter of changes would have to outlive restarts and restores, which renumber the inbox.
The cursor is instead the length and hash of the list's settled beginning, so the node keeps no state, and a stale copy always gets the whole list.
The node still walks the whole list for each request. [long-history.md](long-history.md) has what that costs.

## Variants of every file that users bring

773 variants of 15 samples were tried for 0.6.0: members, places, Komunitin's two files, wages, limits, a workbook, a survey, a language sample and four kinds of settings. No sum was misread, and nothing crashed.

| found | done |
|---|---|
| A no-break space stayed in a name, which then could not be typed | It becomes a space |
| Full-width digits were refused, and so Arabic ones, though the pages take both | They are read, with the same wariness of a comma |
| An error that quoted a cell passed its escape codes to the terminal | They become spaces |
| `1.5E+03` is refused | Left, since a spreadsheet that shows a sum so may have dropped digits |
