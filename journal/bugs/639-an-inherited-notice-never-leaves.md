# 639. A waiting notice that comes in the records never leaves
**State:** fixed. **Found by** a model, attacking the desk's fixes on real processes.

## How it showed
The successor's desk listed it as leaving three hours later, with every relay up.

## Cause
It came with the records file of 267. The notice bears the retired key, and notices are signed again only as the key changes. Before, the new desk did not list it at all.

## Fix
A desk in office signs its waiting notices again at every start, and adding records or a backup restarts it.

## Tests
`a_waiting_notice_in_the_records…` was expected to fail, and passes.

## Cost
A signature and a row for each waiting notice, at each start.
