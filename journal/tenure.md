# One handset holds an account

## Problem
Two handsets with one key answered each other's takeovers, and stamps decided which requests to hold. Three hours after its replacement, a handset that was left on showed a checked -10.00 for -17.00.
Both then paid in turn, and a lost handset's old text came behind its replacement's. An aggregator could backdate a stamp, and so have a request paid twice (bug 450).

## Design
The account's numbers already order takeovers, so a disk saves only a title: it holds, is replacing, is taking over, or has stood down. No order is longer, and a page of history is shorter by a date for each order.

- **Replacing and taking over differ.** A blank disk must ignore the takeovers that it meets, and an old image must not. The right to ignore them ends with the first certified claim. Without that, a replacement that was lost after its claim wins the account back.
- **The bit is set as the order is signed,** and only on the first of a chain. It was set as the request was keyed in, so a held request could take over long afterwards.
- **A takeover is a disk's own only under this run's epoch or fence mark.** Two disks can sign one request alike while they unlock a number. Then a fence follows.
- **History that is lost counts as a takeover.** The first design missed this: a handset that is found 1,000 orders later sees only ordinary orders, and would take over by itself.
- **A handset that has stood down signs its releases as a guest.** As the member's own, each would make the holder take over again and doubt its till.
- **A reader's word is only a hint.** The first design stood a handset down on it, so any member could have shut a stall.
- **At the upgrade** a handset that had replaced or met another takes over, but gives way to a takeover that it has not seen. Marking it as behind too made upgraded tills say that their days might be short, so the title has that apart.

## How an idle handset learns
Frames are counted, and not measured on the air.

| option | frames for each question | why not |
|---|--:|---|
| A balance check | a tour of five seats, about 0.5 s | Too dear for every handset that is looked at |
| Reading the history | 6 | The same |
| `Missed`, which is silent if nothing has changed | 1 | Also silent once the certificate has been dropped, or if the frame is lost |
| **One seat's page, as a hint** | 2 | Chosen: daily for a till, and hourly while the balance is read. Never on market day |

Every handset asking daily would cost 6,000 frames a day, and was left out. So a handset that is left on in a drawer, and has never sold, acks texts until it starts, pays, writes or is looked at.

## Cost
Two handsets can no longer be used at once. A payment that is keyed in before a device has caught up is held if its payee was paid meanwhile. Fewer old requests are held, since a skipped number no longer holds them all.
An image from before its own takeover stands down, and the simulator's members then take the account back.

## Checks
`ledger/tests/model/claims/tenure.rs` drives the real title through replacements, rollbacks and lost history, and finds four planted faults. The stories are in `lost_handsets/tenure.rs`.
