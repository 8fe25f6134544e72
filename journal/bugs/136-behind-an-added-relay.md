# 136. A relay or a handset whose only way out was an added relay never learnt of that relay
**State:** partly fixed. The added relay is learnt of, and a poser who asks for amendments no longer stops a village's payments (see the last section). Over the faintest link they still slow them.

## How it showed
A tester of the core found it on real processes. The only relay to a far village died, and the steward added one beside it. That was shown as in force, and the village stayed cut off.
Likewise a handset that was off or blank when its village got a second relay could neither pay nor be paid once the first had died.
In the simulator, a relay that lost its disk behind an added one stayed at its founding charter until a handset with the amendment made a payment.

## Cause
Whoever lacks an amendment has to ask for it. In that node's charter the added relay is a spare number with no links and no key, so it had no route to it, and a handset could make no proof for it.

## Fix
- A node that hears a relay under a spare number sends straight to it whatever ends there (`crates/mesh/src/route/unlisted.rs`), and asks it for amendments.
  A relay asks at once. A handset asks within four hours, or as soon as it has a doubt or a parcel that no relay takes.
- An added relay takes a question with no proof, as a replaced one does. It asks for no echo of what it says to a neighbour, who could not read that frame.
  Those frames have a share of their own, so that its other traffic, which looks like a poser's, does not use it up.
- An added relay that is asked by a handset which lacks its amendment also broadcasts, at that handset's home, the next amendment that it lacks (`crates/steward/src/crier.rs`).

## Tests
The first five in `crates/sim/tests/steward/reach.rs`, and `crates/mesh/tests/mesh/unlisted.rs`. The tester's scripts pass on real processes. No test singles out the rule on echoes.

## What failed
With answers to each handset alone, a village of 100 on a faint link (-8 dB) spent the relay's airtime on questions and acks, and 18 had the amendment after a day.
With the broadcast sent as a text, 56 had. It now goes as a payment: 57 have it after an hour, 85 after seven, and all after a day. On a good link 96 have it after an hour.

## Cost
No format changes, and nothing is sent in a valley where no spare number is heard. The broadcasts take about a tenth of the added relay's airtime while handsets lag, after a first seven that may be 15 minutes apart.
A member who speaks under spare numbers draws one question from each relay in earshot in five minutes at most, and can make a handset's search for an amendment some minutes longer.

Over 20 seeds, a cut-off relay had the amendment 13 to 64 minutes after the added one started, and a blank handset 4 to 23 minutes after its own start. A payment to an idle handset that lacked it completed in 7 to 117 minutes.

## What is left
The two must hear each other without an echo. The handset shows no trouble while it waits.

**A poser who asks in the names of guests or of a handset stopped a village's payments, until the last section's fix.** A tester of the rules under *Review* showed it on real processes, and it is older than those rules.
A frame in a relay's name may carry a piece from anyone, each of 65,536 guest numbers has an allowance of its own, and the poser names the place and the spreading factor of the answer.
With one request a minute as a new guest, none of eight payments completed in half an hour, against 31 to 61 s with the poser silent. Under a handset's address two of four took 17 and 18 minutes, and two did not complete in half an hour.
It only delays, and takes altered firmware and the charter, but no key. `and_so_do_the_numbers_of_guests` in `crates/sim/tests/steward/two_desks.rs` was expected to fail.

Three rules were weighed, and none was built. A bucket that all devices share would slow a village that is fetching a new amendment, and a poser could keep it empty.
A bucket for guests alone would leave the handsets' addresses, and one of those is enough. A smaller allowance for each handset would slow a blank one that is fetching a long log.
A relay cannot tell these requests from true ones. Handsets would have to sign theirs as relays do, which changes the protocol and does nothing for guests.

A poser under a spare number can use up the airtime that is allowed for unlisted relays, and so slow a true one's introduction for as long as they go on.
A poser's frames are still acked, within the posers' share. In the runs below the relay spent a quarter to a half of its airtime in all, and the village's texts took up to 15 minutes.

## Review
Another tester found that a member who posed as a relay could draw an amendment with every question. One question a minute under a neighbour's number delayed a village's payments by 21 to 29 minutes, as it had before this fix.
Under a spare number this fix had made it worse: the answers went at SF10, nobody acked them, and none of eight payments completed in half an hour.
Ignoring requests for amendments under a spare number cured only those. A third tester drew the same delay with an edition once a minute. There are now three rules.

- A relay signs each request for an amendment, with a nonce that is answered once (`crates/steward/src/gossip.rs`). Such requests have no limit, so a poser cannot keep a true relay behind.
  All other requests under relays' numbers share a token bucket of two, which earns one in half an hour. A key that was replaced is good once for each amendment up to its replacement (see below).
- A number that is not in service gets neither an amendment nor an answer about the edition, since a true relay under it is always ahead.
- An edition that is ahead is how a true added relay makes itself known, so it is heeded. But all frames to unlisted relays draw on a bucket of four seconds of airtime, which earns 3.6 s an hour and which each amendment refills (`crates/mesh/src/route/unlisted.rs`).

`and_a_neighbours_number_draws_only_a_few` was expected to fail. It, `a_relay_that_is_far_behind_catches_up…` beside it in `crates/sim/tests/steward/two_desks.rs`, and `a_poser_under_a_spare_number_draws_a_tenth…` in `crates/mesh/tests/mesh/unlisted.rs` fail without these rules.
In the testers' script on real processes, payments now took 32 to 71 s under a neighbour's number and 32 to 63 s under a spare one that claims to be ahead (one run of four payments each).

A bucket of twelve unsigned requests, with a signature only after two had gone unanswered, was tried first. Those twelve drained a relay that had lately started, and a payment still took 22 minutes or more.

A relay's request is now the new message `SignedWant`, which is some 52 bytes longer and takes a signature to make and to check. A node of an earlier version ignores it, so all must be upgraded together.
The nonces are not saved, so a recorded request can draw one more answer after each restart.

## A retired key, and requests that came too early
The same tester found that the key of a replaced relay was answered without limit. With one request a minute, five of eight payments did not complete in half an hour, and the others took 15 to 23 minutes.
They also pointed out that a request for an amendment that did not exist yet left its nonce unrecorded. A poser could collect such requests with a false edition, and replay them later.

**Fix.** A node remembers the last amendment that each relay's retired keys have asked for, and any request that is not for a later one counts as unsigned. A nonce is recorded whether or not the amendment exists (`crates/steward/src/gossip.rs`).
Requests from handsets, and fresh ones from relays in service, are answered as before.

**Tests.** `the_key_of_a_replaced_relay_draws_only_a_few_amendments` and `requests_for_an_amendment_that_did_not_exist…` in `two_desks.rs` fail without it. `a_relay_in_service_is_answered_however_often…` guards the honest case.
In the tester's script on real processes, payments now took 31 to 61 s and texts up to nine minutes (one run of four each).

**Cost.** No format changes. A replaced relay that is still running, and whose answers are lost, may repeat a request only twice an hour at each source, so it can learn of its replacement later. A request for an amendment that does not exist now costs a signature check.

**What is left.** A retired key can draw the log up to its replacement once from each node, and again after that node restarts. In a long log that is many answers.
A node holds 4,096 nonces, so a poser who has recorded more requests to it than that can replay some without limit. Neither was tried on real processes, and neither has a test.

## One share for all devices
The simulator now plays the poser (`Prank::AskAsGuest`): a new guest asks the village's one relay every minute. The table has the payments of six that completed within five minutes, and the seconds an hour that the relay sent.

| the relay is this far from the village | 0.7 km | 1.3 km | 1.6 km | 1.8 km |
|---|---|---|---|---|
| No poser | 6, 2.5 s | 6, 1.4 s | 6, 3.1 s | 6, 4.8 s |
| Before | 6, 14 s | 6, 20 s | 0, 31 s | 0, 32 s |
| Answers keep 7 s in hand, but for three an hour | 6, 11 s | 6, 15 s | 4, 30 s | 2, 30 s |
| They keep 12 s, but for three an hour | 6, 11 s | 6, 15 s | 6, 24 s | 4, 27 s |
| **They keep 12 s, but for one an hour, and the rest are broadcast** | 6, 15 s | 6, 18 s | 6, 24 s | 3, 25 s |
| There is no amendment, so the poser is only acked | 6, 7 s | 6, 9 s | 6, 17 s | 6, 18 s |

**Fix.** All devices share one bucket of amendments, 24 at once and 30 an hour, and get those only from spare airtime (`DevicesShare` in `pace.rs`). A poser cannot take the others' turns, because requests wait in a queue with one place for each handset and one for all guests.
Every other answer goes to the oldest. What must wait is broadcast meanwhile, within the twentieth of the airtime that pulls have. Without that, a busy relay would leave honest handsets waiting for hours.

**Tests.** `a_village_pays_though_its_relay_is_asked…` and `a_poser_who_spends_the_share…` in `fetching.rs`, and `and_so_do_the_numbers_of_guests`, failed before.

**Cost.** No format changes. A busy or newly started relay sends far fewer acked copies, so a long log comes more slowly there. That was not measured on a market day.

**What is left.** At 1.8 km all six complete within half an hour, but only three within five minutes: `and_as_promptly_over_the_faintest_link` is expected to fail. The mesh counts a member's share in bytes, so slow acks are nearly free to the poser.
To count them in airtime would also refuse honest members on faint links, and was not tried. A poser in a handset's own name can still use up its allowance or replace its request, and a false guest a true one's. Those then depend on broadcasts.
