# 323. A ruined page with the format's number lost an old database's rows
**State:** fixed. Found by a model, testing the operator's tools.

## How it showed
The sample of format 12 lost its text and payment when that page was zeroed.

## Cause
An unknown format was taken for the latest.

## Fix
The page is eight bytes and its link holds their checksum, so the number is found by trying each.

## Tests
In `crates/daemon/tests/nodes/repairs.rs`: `a_ruined_page_in_any_released_format…`.

## Cost
None.

## What failed
The first try took the page's second byte for zero. It is padding, and is not. Trying each format until the rows parse was ruled out: postcard ignores trailing bytes, so a wrong one can pass.
