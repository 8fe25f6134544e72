# 414. During any jam, a forged arrival stopped a text's retries for 12 hours (bug 113)
**State:** fixed. **Found by** `and_so_in_a_jam`, which was expected to fail.

## Cause
A relay believed an overheard arrival for 12 hours while any relay had a jam, also of a sending that had yet to be made.

## Fix
A text has an age. After an hour it is taken for a copy only if it set out before the arrival. Other pieces have none, and are refused for longer only by a relay that has a long backlog itself.

## Tests
`and_so_in_a_jam` passes.

## Cost
A relay with no backlog now carries a late twin of an ack, where it dropped it during a jam elsewhere.

## What is left
Acks carry no proof. A forged ack of a true hop still loses that sending, and in a true jam its writer asks after it only 8 hours later.
