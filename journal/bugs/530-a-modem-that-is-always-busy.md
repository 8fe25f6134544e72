# 530. A modem that called every channel busy silenced a handset that claimed to be well
**State:** fixed. Found by a model, testing the radio drivers on real processes.

For 80 minutes the handset sent nothing and showed no trouble, and its pages blamed the witnesses. A modem that answered with errors did the same.

**Cause.** Only refused sends were counted, and a handset that is told *busy* never sends.

**Fix.** Ten minutes and ten questions with no *clear* are a fault of the radio (`Mismatch::NeverClear`), until the next *clear*.

**Test.** `a_board_that_finds_no_channel_clear…` in `crates/radio/tests/kiss.rs`, which failed before.

**Cost.** None on the air. A jammer raises the same trouble, whose words allow for that. The roll call still lists the witnesses as down or out of reach beside it.
