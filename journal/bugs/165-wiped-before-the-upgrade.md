# 165. The upgrade takes a relay that was wiped under `c985e28`, and had not caught up, for one that remembers
**State:** fixed since, with bug [200](200-waking-peers-were-trusted.md). Such a ward waits for a sixth seat, and the test below passes.

## How it showed
A tester of the operator's tools found it by reading, and a test showed it. Three relays are wiped just before the upgrade, two others missed a payment, and the last two are away. The ward wakes without the payment, and its number is spent again.

## Cause
`c985e28` kept no record of whether a relay had caught up. So the upgrade marks every relay's database as whole, and a wiped one is then like an old disk that was put back.

## Why it is left
Such a relay finds out as soon as a peer shows it a certificate with its own forgotten vote, and the ward then waits for those that remember (`three_relays_that_were_wiped_before_the_upgrade…`). So the fault needs a ward in which the peers that are running hold no such vote, as when the lost payment was its first, or relays that had fetched all of those before the upgrade.
The first kind hold exactly what the relays of a ward with no payment do, and the second what any relay does that was off for a while. To mark no empty database as whole would halt every ward with no payment at its upgrade, and would not help with the second kind. That was weighed, and not built.

## Tests
`and_though_no_peer_holds_an_earlier_vote_of_theirs`, in `ledger/tests/stories/forgetful_wards.rs`, is expected to fail.
