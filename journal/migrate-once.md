# State has owners, and old data is settled once

## Owners
`Purse` had 27 fields over 15 files, and `Witness` 25 over 23. Each now has parts with private fields, which return events in place of fields that another swept.
The simulator's record stayed the same, byte for byte, on three hamlets and the start of `market-hour`. The estimate was 150 lines fewer. It is 361 more for the purse and about 420 for the witness.
Four nested owners in the purse would have been the same struct at a smaller size, so its parts are flat. `Room::closed` is still swept.

## Requests that 0.1.0 left pending
That release signed requests in turn with no id, and the live code had two bindings for them.

| option | verdict |
|---|---|
| Hold them | Unsound. Confirming one that a forgotten life had paid pays twice, and releasing it says that no money moved |
| Lapse them all | Sound, but it loses the half-done payments in the archives of formats 2 and 12 |
| **Bind each to the number of its turn, in the step to format 16** | One live rule is left: it lapses if an unknown order from before claims takes that number or an earlier one |

A first version of that rule ignored the order's epoch, and failed three stories.

`Gap::Legacy` stays. It is a lasting fact of an upgraded ward's history. As `Gap::Lost` it would, by reading, lapse a new payment on a blank handset that restarts.
A payment that another disk made to a member who has left becomes unconfirmed, even if it was confirmed, since the row does not say which.
