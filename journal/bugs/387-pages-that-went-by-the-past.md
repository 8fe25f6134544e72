# 387. Pages acted on what was true when they opened
**State:** fixed. **Found by** a model, testing the pages in a browser.

| how it showed | cause | fix |
|---|---|---|
| After one lost answer, a later text with the same words was swallowed | The page kept that try's id until a request succeeded | The try ends when the conversation lists it, and the box is emptied |
| A second tab on a sale's code paid it again with no warning | The warning was worked out once | It is worked out at each refresh and at the tap. A tap that finds a payment which was not yet shown pays nothing |
| A request by radio that was sent again after a reload asked twice | A taken id was always read as a correction | The same request is not sent again, and one that has been paid leads to its sale |
| A conversation went blank when its member's name was corrected | The page compared names with the one in its address | It leaves that to the handset |
| An unpaid request was shown as paid, once a replaced till had drawn an old number again | Any payment with that number and sum counted | One from before the request is mentioned, and the button stays |
| An archived request kept its button after its cancellation | Only one folder was read | Both are |
| A hidden tab marked new texts as read | It never looked | It does |

## Tests
`tests/browser/retries.test.js`, and "a corrected name reaches…" in `desk.test.js`. Each failed before, though the cancellation's step was not reached.

## Cost
*Check and pay* asks the handset for the earlier payments at each refresh. Nothing on the air.
