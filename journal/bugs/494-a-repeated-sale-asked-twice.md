# 494. A sale that was repeated after a restore asked its customer to pay again
**State:** fixed: [a request's number rests on the request alone](../leases.md). What this page calls impossible assumed numbers of 15 bits. **Found by** a model, testing repeats: the second case of [bug 357](357-what-repeats-and-marks-miss.md).

## How it showed
The customer got a second request under a new number, and the till called the paid sale unpaid.

## Cause
The number was random, and is part of the text. The text bore no idempotency key.

## Fix
The number of a sale that asks by radio comes from a hash of the request, under a key that only the seller has. Its text and its withdrawal bear keys. The till says that the sale may be paid if that customer has made a payment with its tag. It cannot say more, since a forgotten sale may have had the number.
A sale by code keeps a random number: two tills whose programs counted their ids upwards would otherwise share numbers.

## Tests
“a sale that is repeated after a restore…” in `restoring.test.js`, seen to fail.

## Cost
A key in each request's text.

## A clash of numbers
A number that another sale has is passed over, and two disks can differ in that. The text's key now covers the request's id, price and note, and no longer its number, so the customer is asked once.
The till says that the sale may be paid if that customer has paid any of the request's first 16 draws, and no known sale had that number.
"a repeat that draws another number…" in `restoring.test.js` failed before. `a_repeat_knows_every_number…` covers the later draws.

## What is left, and why no fix is possible
The repeat's `number` still differs, so a payment of the first text leaves it at *Cannot tell*. `a_repeated_request_has_its_number_though…` is expected to fail.
A disk cannot know which sales the lost one had. For the number to rest on the request alone, a till must refuse a clash, which is up to three requests in ten when it is full, or let one payment fit two sales.
The customer is still asked again if 0.4.0 made the first try, since that bore no key. A move to a new key is [615](615-a-sale-asked-again-after-a-move.md).
