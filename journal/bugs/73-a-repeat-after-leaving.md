# 73. A text's request that was repeated after its recipient had left was refused, though the text had been delivered
**State:** open. No fix has been tried.

## How it showed
In the outside check's `requests_about_one_who_has_left`, which breaks A2. The repeat got 422, which says that nothing was done. A payment's repeat is answered as it stands.

## Cause
`api/texts.rs` and `Post::write` ask whether the recipient has left before they look the id up.

## Tests
"a text that is asked for again after its recipient has left…" in `tests/browser/growth.test.js` is expected to fail.

## Cost
None.

## What is left
All of it. It takes a client that repeats a request after the handset has heard of the leaving. Nothing is lost or sent twice, and the list of texts shows how it stands.
