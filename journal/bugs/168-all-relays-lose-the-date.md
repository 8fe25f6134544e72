# 168. After every relay had lost the date, handsets that ran on were cut off for hours
**State:** fixed.

## How it showed
A tester of the core found it on real processes. Eleven relays restarted with their clocks at zero, and the handsets ran on with right clocks. In six runs of seven some could neither pay nor be paid two hours later, and showed no trouble. It ended after 2.9 to 4.6 hours.

## Cause
A relay whose date stemmed only from lost clocks kept asking for a truer one, though it could talk. Relays are answered before handsets, so those questions used up all the answers until their pauses had grown to hours. A handset also kept its own long pause, since its votes from before the power cut still seemed to bear its date out.

## Fix
A node that can talk asks again only when it has cause, such as a frame that it cannot read, whether or not its date is a true one. A handset that cannot read a relay shortens its pause unless a *fresh* vote bears its date out (`mesh/src/clock/mod.rs`).

## Tests
`a_handset_that_ran_on_follows_relays_that_have_all_lost_the_date` and `and_is_not_kept_waiting_by_their_own_questions`, in `mesh/tests/mesh/clock.rs`. Over 200 seeds of the second, the longest wait fell from three and a half hours to half an hour. The mend of the handset's pause alone left the first case at four hours.

## Cost
Relays that have all lost the date learn a true one only when they hear a frame of a relay that has it, or ask the arbiters. A handset still waits up to 25 minutes for its old votes to go, and shows no trouble meanwhile.
