# 512. A new steward's desk could not sign for over two hours
**State:** partly fixed. Found by `harrow swarm --growth --seeds 810085` on release 0.4.0.

## How it showed
The successor's task at 13,150 s was turned away, since the relays had yet to confirm that the desk knew every amendment.

## Cause
Traced on 0.4.0. The valley has one channel and one ward, and sixteen of its relays lose power together.
- Some 25 payments then jam the ward for five hours. Witnesses `r5` to `r8` send for 30 to 35 s of their 36 in each of hours one to four, mostly votes, hop acks and upkeep.
- The handover leaves the old desk at 11,189 s. Four of the seven seats get it only at 13,888 to 14,457 s, and cannot answer the new key before that.
- The desk signs at 19,454 s, once the jam has ended. So the wait does end.

The desk added to the load. While it awaited promises it took every relay that had given none for one that held it up. A relay with no seat is never asked for one, so each that answered was asked again every few minutes.

## Fix
Only the seats that the desk still needs are asked again. On 0.4.0 with only that change, the successor sends 102 frames in hour three where it sent 176, and signs at 17,707 s. The seed still fails there.

## Tests
`a_desk_that_awaits_promises_does_not_keep_asking_relays_that_have_no_seat`.

## What is left
The jam itself, which is that of bugs 45 and 69. The seed passes or fails as frames change: it passed at c831c287, and failed again, in the same jam, on the build that had this fix. The two tests that begin `a_long_valley_on_one_channel…` are expected to fail for it.

At f137975a that seed passes, as do all of 810070 to 810099. Nothing has mended the jam.
