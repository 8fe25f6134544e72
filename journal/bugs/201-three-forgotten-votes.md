# 201. Three forgotten votes could be made up to a certificate
**State:** fixed here only where all three wiped relays had started before the tour went on: see bug [211](211-three-wipes-started-in-turn.md). Open for a cheat's batch that is dated ahead.

## How it showed
`three_wiped_witnesses_keep_to_votes_that_no_peer_heard_of`, from bug [1](01-forgetful-wards.md). A tour breaks off after three seats, they are wiped, its last step reaches two more, and those go down. The rest certify a rival.

## Cause
A vote names no incarnation of its voter, and stays valid for as long as the batch's stamp does.

## Fix
`witness/fence.rs`. Each witness saves when each peer last said that it had lost its memory, and adds no vote to a batch that is stamped before three such losses.
The first of three that are wiped together wakes on three of the four others at least. Once all three have asked, each of those has either voted, and says so, or never will. The order is certified under a new stamp.

## What was not kept
The rule that only two lately wiped witnesses take part was not built again. Its trial held payments for 45 hours after honest upkeep, and the promise that a ward outlives four wipes and then three would go.
On paper it also only puts the fault off: if the two late signers stay down for the two days, the third then joins and the rival is certified.

## What is left
- A cheat dates the batch up to a day ahead, before the wipes. `and_though_a_cheat_has_dated_the_batch_after_their_wiping` is expected to fail. The old test was of this kind.
- Each of the two late signers misses one of the three wakings. Or the three are put back unnoticed. Or the losses are noted on a slow date.

An epoch in each vote would end the first, and changes the published certificate. Replacing one of the three gives that today.

## Tests
The test above with a true stamp, which failed first, and `a_payment_that_was_half_done_when_three_relays_were_wiped…`.

## Cost
One row for each seat. After a third wipe, batches in flight are sent again. A question is not authenticated, so a forger can cause that too, for as long as they go on.

## Later
Bug [431](431-a-postdated-batch-passed-the-fence.md) mends the batch that is dated ahead.
