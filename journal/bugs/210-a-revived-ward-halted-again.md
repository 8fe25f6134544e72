# 210. A revived ward halted again when a missed payment came back
**State:** fixed. It came from bug [202](202-awake-with-a-forgotten-vote.md)'s fix, and was in no release.

**How it showed.** A model, testing on real processes. After a revival on clocks that were three hours slow, or under 0.4.0, five relays said that the ward had lost its records.

**Cause.** An awake witness that met a forgotten vote counted as wiped, unless the vote was older than the date that it had saved for its loss. That date can be wrong or missing.

**Fix.** A witness that has woken in this run only goes back to waking, as after a restart. It votes again on three current seats or on six, whatever any clock says.

**Test.** `a_ward_that_was_revived_on_a_slow_date…` failed first.

**Cost.** Five that woke on a false word, and then meet a forgotten vote, go on once a sixth seat answers, where they waited for a revival. Such a witness keeps no doubts.

**What is left,** by reading. The date still excuses a vote, so one far ahead turns the check off until then. With a slow or missing date, a missed certificate that comes during a relay's first waking after a start still makes it count as wiped, as in 0.4.0.
