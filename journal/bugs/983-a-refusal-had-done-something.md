# 983. A refusal had done something

**State:** fixed.

**Found by** models, testing the API, the desk, the commands and the limits.

| how it showed | cause | fix |
|---|---|---|
| A group's text got 422, and some members had it | Each copy was written before the next was checked | All are checked first |
| The sheet that passed 8,192 pending payments got 422, with 200 lines keyed in | Only the wallet knew of that bound | The preview asks for the room in the line |
| A desk that was killed in an import had admitted some of the sheet | Each row had a commit of its own | One turn takes them all, and refuses if the log has changed since the sheet was read |
| `pay-sheet --accept` and `refund` lost their answers, and said only that the handset was not running | Only requests with an id or a recorded key had a hint | Every POST of a command now has one: `Handset::change` |
| `end-day` gave a `--retry` that was refused | The repeat named the next day under the same key | It sends no key, and gives only `--day` |

**Tests.** `refusals.rs` in the daemon's, and `a_command_that_loses_its_answer…` on real processes.

**Cost.** The desk answers nothing else while it signs a sheet's amendments.
