# 494. A sale that was repeated after a restore asked its customer to pay again
**State:** fixed, but for a clash of numbers. **Found by** a model, testing repeats: the second case of [bug 357](357-what-repeats-and-marks-miss.md).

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

## What is left
A number that another sale has is passed over, and two disks can differ in that. `a_repeated_request_has_its_number_though…` is expected to fail. Refusing such an id would end it, and would refuse up to three requests in ten at a full till.
The number also changes if 0.4.0 made the first try. A move to a new key is [615](615-a-sale-asked-again-after-a-move.md).
