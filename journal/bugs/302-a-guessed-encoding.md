# 302. A guessed encoding garbled names and pound signs
**State:** fixed. Found by a model, testing users' files.
## How it showed
In Windows-1252, `£50.00` was refused as `Ł50.00`, and an exchange was founded with `Hélčne Roy` and no warning.
## Cause
`chardetng` has too little to go on in a list of names, and never detects Mac Roman. `harrow found --now` dropped the note of the guess.
## Fix
Text is decoded by one call, as UTF-8 unless a byte-order mark says UTF-16. Anything else is refused with its line and the way to save it. `found --now` prints the notes on the list of members.
## Tests
`text_in_an_older_encoding_is_refused_by_its_line` in `crates/founding/tests/untidy_sheets.rs`. The older test of usual forms lost its Latin-1 file.
## Cost
A Windows-1252 file with any accent or pound sign must be saved again, even one that was guessed rightly. The finder's script wants the pound signs read, and so still fails.
## Other options
Taking all such files as Windows-1252 reads the pound signs, and garbles Mac Roman and central European names in silence.
