# 639. A waiting notice that comes in the records never leaves
**State:** open. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
The successor's desk listed it as leaving three hours later, with every relay up.

## Cause
It came with the records file of 267. The notice bears the retired key, and notices are signed again only as the key changes. Before, the new desk did not list it at all.

## Fix
The desk should sign it again as the records are added. That changes what goes on the air, and it was too late in the round for that.

## Tests
`a_waiting_notice_in_the_records…` is expected to fail.

## Cost
None.
