# 536. A relay with a flat clock battery that restarted within every five days never dropped a record
**State:** fixed. Found by a model that read the code (L13), and reproduced as a story.

**Cause.** A date that is far ahead of the witness's own clock is trusted only after five days, and that count began again at each start.

**Fix.** The hours are saved, in a new table, and add up across starts (`books/retention.rs`). A false date still has to last for five days of running.

**Test.** `a_witness_whose_clock_is_far_behind…` in `closing_the_books/false_dates.rs`, which failed before.

**Cost.** At most one small write an hour while the date is in doubt. A disk without the row counts from zero, so no saved type changes. Such a relay drops records only after each five days, and so keeps them for up to ten.
