# 292. `harrow audit` counted another exchange's relays as witnesses
**State:** fixed.

## How it showed
A model, testing the operator's tools, gave it one relay that had missed a payment and six of an abandoned founding. It cleared balances of zero.

## Cause
Each folder was matched to a seat by its own charter, and the audit ran under the first folder's.

## Fix
Folders of another exchange are refused. The audit runs under the latest of their charters, and counts as witnesses only the keys that this seats.

## Tests
`an_audit_refuses_the_folders_of_two_exchanges`

## Cost
None.
