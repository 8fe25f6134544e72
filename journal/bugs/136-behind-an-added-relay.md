# 136. A relay or a handset whose only way out was an added relay never learnt of that relay
**State:** fixed, but it lets a poser delay a village's payments.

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

A member who poses as a real neighbour can draw an amendment with every question, since a relay that is behind must be answered without limit. One question a minute delayed a village's payments by 21 to 29 minutes, as it did before this fix.
`and_a_neighbours_number_draws_only_a_few` in `crates/sim/tests/steward/two_desks.rs` is expected to fail.

## Review
Another tester found that this fix had made that attack worse. Under a spare number the answers went at SF10, and none of eight payments completed in half an hour.
A question for an amendment under a number that is not in service is now ignored. `a_spare_number_draws_no_amendment` failed first.
A third tester showed that this cures only that question. A poser under a spare number who sends an edition once a minute still delays a village's payments by 19 minutes to over 30, where before this fix it did not.
An edition that is ahead is how a true added relay makes itself known, so it must be heeded, and needs a limit. That was not built. The fix is kept, since without it a village can be cut off for good with no attacker.
