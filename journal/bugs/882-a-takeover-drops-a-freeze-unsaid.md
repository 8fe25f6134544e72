# 882. A takeover drops a waiting freeze, and nobody is told
**State:** fixed. Found by a model, testing the core on real processes.

## How it showed
The steward froze an account while out of reach, and the deputy took over meanwhile. The old desk then answered only that it was not the steward's, and the account paid.

## Cause
The desk saved which changes it had dropped, but only the overview showed that, and a desk that is out of office refuses the overview.

## Fix
That refusal, and that of every task, names the dropped changes and says to tell the new steward (`Desk::why_closed`).

## Tests
`a_desk_whose_queue_a_takeover_drops…` (sim).

## What is left
The former steward learns of it only at the desk, and the new one only from them.
