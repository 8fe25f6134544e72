# 315. New texts on a replacement handset counted as read
**State:** fixed. Found by a model, testing the pages.
## How it showed
A phone had read three texts. Two new ones on the replacement handset got no count.
## Cause
The browser keeps the numbers of read texts, and a blank handset numbers from 0 again.
## Fix
It also keeps when the latest text that it saw was stored. A text stored since voids the marks from its number on.
## Tests
“a new text is counted on a phone that read texts of the same numbers on an earlier handset” in `tests/browser/daily.test.js`.
## Cost
It does not help while the replacement's clock is behind the time of the last text on the old handset.
## Other options
Resetting the marks when they pass the inbox's end fails once as many new texts have come as were read.
