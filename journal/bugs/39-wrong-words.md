# 39. Some answers used the wrong word, or did what they had refused
**State:** fixed.

## How it showed
- A payment that a freeze, a lower limit or a leaving stopped after it was signed showed as *released*, "cancelled in time".
- The exported statement had a lapsed payment under "not paid", though most of those were paid.
- A sale with a customer, under an id that a text had, got 422 and was opened all the same.
- Sending the request of a deleted text again got 422, "use a new one", which invited a duplicate.

## Cause
- The handset stopped such a payment by asking for its release, as a member would.
- The CSV had one column for all that was not completed.
- The sale was saved before its request by radio was keyed in, and stayed when that was refused.
- A deleted text kept nothing to know its request by.

## Fix
- It voids the number as *refused*, unless the member has asked for a release (`wallet/terms.rs`).
- A lapsed payment goes in a new last column, "not known".
- A new sale whose request is refused is taken off the disk again before the answer.
- A deleted text keeps 24 bits of its body's hash.

## Tests
- The two tests named `…half_done_is_finished_or_refused…` in `crates/ledger/tests/stories/stewards_word.rs`. They replace two that demanded *released*, and are otherwise the same, with one case more.
- `a_lapsed_payment_is_not_exported_as_not_paid` in `crates/daemon/tests/forms.rs`.
- The last test of `tests/browser/till.test.js`. The first case was run again on real processes.
- `a_deleted_text_is_known_again_by_its_request…` in `crates/post/tests/stories.rs`, and the last test of `tests/browser/texting.test.js`.

## Cost
The CSV has an eighth column.

## Review
A second reader found that a damaged disk could send a deleted text's 24 bits as its body. That is mended: see bug 12.
A second reader compared the two tests in `stewards_word.rs` with those that they replace. Only the word differs, and one case is added. The word is in the certified void, so no backup can change it.
The changed patterns for the CSV in `tests/browser/paying.test.js` are as strict as before, with one more column. A second reader found no other way for a refused sale to stay open, short of a crash before its answer.
