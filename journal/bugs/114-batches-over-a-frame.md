# 114. A chain of orders took a market's batch over one frame
**State:** fixed.

## How it showed
On `market-day-one-channel`, 55 of some 750 batches left the square in two pieces, and on `market-day-outage` 39 of 1,300. Such a batch costs two frames at every hop, is lost if either is, and can go to only one seat.

## Cause
A clerk took an offer while its batch had room for one more order. An offer can be a chain of four, and chains are commonest when the line is long.

## Fix
A clerk closes the batch if the offer would take it over a frame, and that payer is the next clerk (`ledger/src/wallet/room.rs`). The clerk's own household can still add to a batch that is nearly full.

## Tests
`no_chain_takes_a_batch_over_one_frame` in `crates/ledger/tests/stories/market_cheats.rs`. The day on one channel was played again. The square carried as many orders with 906 sendings as it had with 937 (one run each).

## Cost
A clerk encodes its batch once more for each offer, which was not measured. No format changes.

## Review
A second reader found nothing by reading, and the test fails without the fix. A payer whose chain is turned away is not starved: as the next clerk it needs no room, and one who is reluctant to be clerk leaves with its own order after a bounded number of offers.
