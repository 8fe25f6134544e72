# 925. A request was done twice despite its key

**State:** fixed.

**Found by** the limits of [the design](../idempotency-keys.md).

**How it showed.** A request's answer was lost, another was done on that path, and the first was typed again. Or it was repeated after 100 later keys.

**Cause.** A browser kept one key for each path, and the node took a key that it had dropped for a new one.

**Fix.** The browser keeps every unanswered key, and the node says which one a request repeats. If another has been sent since, the page does nothing and asks, since the other may have undone it. The node lists each key whose answer it drops, and answers its repeat with 409. To drop keys by age was rejected: a key has no date, and a clock can be wrong.

**Tests.** `a request whose answer was lost is held…` in `tests/browser/repeats.test.js`, and `a_request_whose_answer_has_made_way_is_not_done_again_even_after_a_restart` in the daemon's.

**Cost.** 25 bytes of disk for good, and one more sync, for each keyed request after the first 100. A page tries each kept key for a day. No airtime.

**Left.** A second browser has none of the first's keys.
