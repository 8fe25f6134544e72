# 225. A text was sent twice after a reload or a restore
**State:** fixed, the rest by [356](356-a-repeated-text-with-no-start.md). The pages are safe, and so is a client that sends `start`.

## How it showed
A model, testing the member's pages, lost an answer, reloaded and sent again. Reading showed that a repeated `id` on an old disk is a new text too.

## Cause
The page kept the words over a reload, and not their id. Only the disk knows a text's id.

## Fix
The page keeps the whole try. A text takes `start`, and gets 409 from a handset that has restarted and does not know it.

With no `start`, as from `harrow text --id`, it is still sent again. A cure needs the id on the air and on the recipient's disk. There was no time to try that.

## Tests
"a text whose answer is lost…" in `lost.test.js`. `a_texts_id_with_no_start_is_not_sent_again_on_an_old_disk` is expected to fail.

## Cost
One more call from the page for each text.
