# 531. Frames went out after the modem had refused their tuning
**State:** fixed. A lead from a model that read the driver, shown on a mock board.

The frame then left on the last tuning, where nobody listened for it and where it could take more airtime than was counted. Nothing said so.

**Cause.** Errors were ignored, and the tuning that the modem reported only labelled what it heard.

**Fix.** A tuning that the modem has refused gets no frame until the modem reports it, and is a fault of the radio meanwhile (`Mismatch::TuningNotSet`).

**Test.** `a_board_that_has_refused_a_tuning…` in `crates/radio/tests/kiss.rs`, which failed before.

**Cost.** None with a sound board. A frame that is written together with the first refused `SetRadio` still goes out. To wait for each confirmation would add a round trip to every ack, and was not built.
