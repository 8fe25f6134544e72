# 630. A modem that kept its old tuning, with no error, got every frame (531)
**State:** fixed. **Found by** a model, testing the radio's driver on real processes.

## How it showed
Behind a proxy that dropped `SetRadio`, 240 of 263 frames went out mistuned, and no trouble was shown.

## Cause
Only a report that followed an error counted.

## Fix
The modem answers in order. So once it has answered a question or sent a frame, or at the idle check, a tuning that it has contradicted and not confirmed is refused. Errors need no rule of their own any more.

## Tests
`nor_is_one_that_gives_no_error…`. It failed before the fix. The finder's script passes. There 0 of 31 frames were mistuned.

## Cost
None with a sound board. A first frame on a tuning that was not sensed still goes out, as in 531.
