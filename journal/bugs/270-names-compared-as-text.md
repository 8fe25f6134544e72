# 270. Commands compared names as text
**State:** fixed.

## How it showed
Models, testing the clients and the operator's tools, used a former name. `delete-texts` deleted nothing, `verify` called a true receipt false, and `--member` counted as a wrong PIN. After a restart the door knew only the old name. A name with other punctuation was not suggested, and an import took a former name for a newcomer.

## Cause
Each compared strings with today's names, and the door never took up the node's charter.

## Fix
All go through the charter's names, by `GET /v1/member` or the door's `former_names` where a command has no charter. A near match is suggested, and never taken.

## Tests
`daemon/tests/nodes/openings/names.rs`, and the test of a corrected name in `tests/browser/desk.test.js`.

## Cost
One more call in the API. A charter from before a correction cannot verify a receipt from after it, and the error says so.
