# 73. A text's request that was repeated after its recipient had left was refused, though the text had been delivered
**State:** fixed.

## How it showed
In the outside check's `requests_about_one_who_has_left`, which breaks A2. The repeat got 422, which says that nothing was done. A payment's repeat is answered as it stands.

## Cause
`api/texts.rs` and `Post::write` asked whether the recipient has left before they looked the id up.

## Fix
`key_in_text` looks the id up first. A sale that is asked for by radio goes the same way.

## Tests
"a text that is asked for again after its recipient has left…" in `tests/browser/growth.test.js`.

## Cost
None.

## Review
A second reader followed a repeat of a deleted text, of a sale, and of another text under the same id, by reading, and found nothing.
