# Never merge two disks

## The problem
A backup that was added to a handset in use was merged into it: takings, links, sales, ended days, the open day, refunds' places, and the ticks that order them all.
Each fix found a neighbour. Bugs [88](bugs/88-two-backups-out-of-order.md) and [725](bugs/725-a-repeated-refund-left-the-total.md) were open, and so was 711: a backup whose wallet replaced a recovered
handset's dropped the statement lines that the handset had read from the history. Two disks have no common order, and the merge had to guess one from dates.

## Options
| option | why not, or why |
|---|---|
| Mend each corner | The fix for 725 broke seed 68 of the day book's random test, and was undone |
| Refuse a backup on a handset in use | It loses notes and sales that exist nowhere else |
| Keep the other disk whole, and read-only | Chosen. `merging.rs`, `timeline.rs` and the merges in `book.rs` and `cursors.rs` went: about 570 lines, and two tables. The shelf, its routes and the changes to the days below took more than that, so the tree is no shorter |

## What was decided on the way
- **A shelf lies among the live rows,** behind a prefix. Backups, salvage and the store's one transaction then cover it with no code of their own. The price is that a start reads it into memory for a moment.
- **A shelf is read by a second machine** whose outputs are dropped. A reader of its own would have been a second statement and a second till, to be kept true through every format. Instead `format::upgrade` takes each shelf through the same steps.
- **Texts are not on it.** The first design had them there, but a deleted text must really go, and clients hold inbox numbers. The post keeps them as blocks.
- **A wallet is now sealed in its member's own part.** While all wallets needed everyone's words, one who recovered alone had keyed something in by the time a housemate came, and so could only ever shelve their own.
- **A certificate crosses as backfill would bring it,** with a new tick and no link. With tick 0 it would be no news to a follower, but a sale that waits in the live backup would then be called unpaid, though it was paid on the other disk.
- **The replaced disk's cursors are marked void.** Without that, a follower of a blank handset whose clock was behind was told of old lines again. A test of the old merge caught it.
- **A waiting payment is made again under its old mark and binding,** and traced from the shelf's next number. A new request under the same id would have had another mark, and an order with no id can be recognised only by its binding.

With 20,000 takings, 2,000 payments and 120,000 texts (`examples/history`, a development build on a busy machine, one run), shelving a backup of 17 MB took 2.8 s of processor time, and making it live 3.1 s.
A page of the shelf's till took 208 ms and of the live one 65 ms. The shelf's is drawn off the node's thread, and its machine is not cached, since it is seldom read and would hold its memory.

## A recovered till's days
A stall took 160 payments and refunded one, and was recovered at 23:40. Refunds come back in minutes and takings over hours, so midnight saved the refund as *earlier*, and the taking then counted in the next day. 72 to 99 of yesterday's takings were in *Today*.

| option | why not, or why |
|---|---|
| Call whatever comes after midnight *earlier* | Consistent, but the last market day's total would be short for good |
| Hold the day open past midnight | New sales would land in yesterday |
| File by the stamp what was made before the recovery, and hold a refund until its taking is back | Chosen |

A payment that was made while the till was only switched off still counts in the day on which it comes, since that is the only total that is yet to be cashed up ([247](bugs/247-a-late-taking-in-no-day.md)).

A line's booking could change with no new tick. Freezing it at first sight would leave uncounted whatever comes before the takeover, and hiding it until then would hide takings while a ward is down. So it is listed again.

## Civil time
A day was 24 hours from the founding's midnight. Founded in summer, a winter's day ended at 23:00. No exchange has recorded its zone, and a handset's own is often the image's default, so taking that alone would have moved a right
midnight by hours. A setting would not have reached existing exchanges. The phones know the zone, and the founding's midnight tells a visitor's from the valley's.
A day that began at the old midnight is taken to be of the nearest date, or an upgrade at noon would have filed the morning under yesterday.
