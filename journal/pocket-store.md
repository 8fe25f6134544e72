# The pocket handset's store, and its way in

**Problem.** A save changes several rows, and must be whole or absent after a power cut. A handset is safe on any disk that it once had, and not on a mixture. NOR flash is erased 4 kB at a time, tears when the power fails, and wears out.

## The store

| option | why |
|---|---|
| `sequential-storage`'s map | Not built. It has no transactions, and by its README it passes over a corrupt item in silence, which gives a mixture. Its format may change with each major version, and ours must open for ever |
| Its queue, under a log of our own | Not built. Framing, checkpoints and bad sectors would still be ours, which is most of the code |
| `ekv` | Not built, and judged from memory. It has transactions, but takes a fresh page for each, and a payment has several |
| Rows left in flash, behind an index | Not built. The node reads its whole disk as one value, and keeps what it needs |
| **A write-ahead log in a chain of sectors, with the rows mirrored in memory** | Chosen |

Each sector names the one before it, and where that one's last good record ends. So a torn tail is told from damage, a worn sector is just not in the chain, and a checkpoint commits by one header.
The mirror costs nothing at the peak, since a start and a checkpoint need the rows in memory anyway.

The first design kept one copy of each record. One flipped bit would then have lost all that came after it, which can be a year. So each sector's second half repeats its first. That halves the room and doubles the wear, and neither binds.

What the tests found:

| test | fault | cure |
|---|---|---|
| Fill it, restart, delete | A flash that had refused to grow had no room to delete | A save that grows must leave two sectors more |
| Spoil every seventh byte | A flipped bit in the blank end of the last sector was taken for damage | Damage needs both copies to have been begun |
| Spoil both copies | With the last sector's headers gone, the store opened as an older one and said nothing | A record's CRC covers its sector's number, so an orphan is recognised |
| The fuzzer `flash`, after 254,000 lives | Only the next number was tried, and a worn or damaged sector uses one up. So that orphan passed in silence | As many numbers are tried as there are sectors |
| The same, after 464,000 more | They began after the highest header, which can be that of a checkpoint that was cut | They begin after the chain's newest |

## What fills it

`scripts/pocket --years` was full on day 653, at 1,572 kB. The limit is the heap, which then peaks at 6.1 MB, and not the flash.

| rows | kB | does deleting texts free them? |
|---|--:|---|
| 6,520 texts sent | 804 | Their words only, which is about 345 kB |
| 6,520 texts received | 570 | Yes |
| 1,956 payments, and a line for each day | 198 | No |

So about 1 kB a day stays, and such a member must erase the handset and recover it after some four years. The cure belongs in `post` and the ledger: forget a sent text, and a payment, once it is too old to be repeated.
Deleting the oldest texts unasked was rejected, since it loses what was confirmed as saved.

## Joining with no camera

On a phone the newcomer scans the steward's welcome. A pocket handset can show a code, and cannot read one.

| option | why |
|---|---|
| A cable to the steward's computer | Not built. It needs USB on every board |
| Wait for the admission's broadcast | Not built. A handset that is off or out of reach misses it |
| Try each vacancy's number in turn | Not built. It spends relays' airtime on hundreds |
| **The steward says the member's number, and the handset asks the relays under it** | Chosen. It needed no new frame: the relays know the key by then, and `Fetcher` already asks for amendments |

The same path serves a recovery on a spare that is older than the account, and a move to a new key. For a move the handset at first asked all along, and by the time that the steward acted its waits had grown: it had heard nothing after an hour. Now it begins when the member says so, and took 79 s.

## Memory, flash and instructions

`scripts/pocket --years` has one of 4,000 members send ten texts a day, receive ten, make three payments and take one, in a valley of seven relays. It then starts the emulated board on that flash, and goes through the longest lists. At `b942a23a`:

| | after a year | when full, on day 653 |
|---|--:|--:|
| Saved rows, kB | 891 | 1,572 |
| Heap at its peak, of 8,389 kB, without the allocator's own | 3,366 | 6,086 |
| Stack, kB | 85 | 85 |
| Millions of instructions to start | 1,354 | 1,230 |
| The same for the slowest key | 31 | 31 |
| Erasures, shared evenly by 2,816 sectors | 1,623 | 3,413 |

`scripts/pocket --replay` records two handsets in the simulator, plays them again on the emulated board, and fails unless every frame is the same. This is `market-day` in valley 5, with 4,000 members and 70 relays, from midnight until 14:10, at the same commit:

| | a shopper | the busiest stall |
|---|--:|--:|
| Payments made and taken | 24 | 1,993 |
| Frames heard, and sent | 24,390 and 528 | 39,999 and 2,553 |
| Seconds on the air | 69 | 175 |
| Millions of instructions | 5,914 | 138,269 |
| The same in the longest turn | 222 | 159 |
| Heap at its peak, from an empty disk, kB | 213 | 1,520 |
