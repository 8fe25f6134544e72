# 607. A lost answer to *Pair* shut a phone out
**State:** fixed. **Found by** a model, testing the pages in a browser.

## How it showed
A paired phone scanned a new code, and the answer was lost. It was unpaired, and its second try was told that the code was used. A new phone's second try was too.

## Cause
The old pairing ended, and the code was spent, before the phone had its key.

## Fix
The old pairing ends at the first use of the new key. Until then, the same request with the same random `id` is given another key for that pairing.

## Tests
"a lost answer to Pair…" in `phones.test.js` failed before.

## Cost
`phones.json` has one more field, which an old file may lack. A pairing whose answer never came stays in the list until the phone tries again or is unpaired.

## Not chosen
Changing the old pairing in place needs no new key, but would give the new rights to whoever had planted or recorded the old one.
