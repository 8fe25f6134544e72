# 168. After every relay had lost the date, handsets that ran on were cut off for hours
**State:** partly fixed. With many relays in earshot, a handset can still wait for hours.

## How it showed
A tester of the core found it on real processes. Eleven relays restarted with their clocks at zero, and the handsets ran on with right clocks. In six runs of seven some could neither pay nor be paid two hours later, and showed no trouble. It ended after 2.9 to 4.6 hours.

## Cause
A relay whose date stemmed only from lost clocks kept asking for a truer one, though it could talk. Relays are answered before handsets, so those questions used up all the answers until their pauses had grown to hours. A handset also kept its own long pause, since its votes from before the power cut still seemed to bear its date out.

## Fix
A node that shares such a date with three relays or more pauses for half an hour or longer between its rounds of questions. A handset that cannot read a relay shortens its pause unless a *fresh* vote bears its date out (`mesh/src/clock/mod.rs`).

## Tests
`a_handset_that_ran_on_follows_relays_that_have_all_lost_the_date` and `and_is_not_kept_waiting_by_their_own_questions`, in `mesh/tests/mesh/clock.rs`. Over 200 seeds of the second, the handset waited for over an hour on 52 without the longer pause, and on one with it. The mend of the handset's pause alone left the first case at four hours.

## Cost
Five relays that lose the date beyond one faint link now get the true one in a median of 30 to 60 minutes, where it took 10 to 20, and in seven hours at the most over 96 runs. A handset still waits up to 25 minutes for its old votes to go, and shows no trouble meanwhile.

## Review
The first mend stopped such a relay from asking at all once it could talk. A tester showed on real processes that three relays beyond a faint link then kept their false date for up to five hours, and in a story for days, since their round ended before it was loud enough. `three_relays_that_lose_the_date_beyond_a_faint_link_get_it_back`, in `mesh/tests/mesh/dates.rs`, failed with that mend.

## What is left
While no relay has the true date, every node still asks for one every hour or two. A tester showed on real processes that with 20 relays in earshot those rounds use up all the answers, so that a handset which is switched on later waits for up to two hours. The first mend had cured that, at the price told above.
`whatever_its_luck_with_the_answers_that_are_left` is expected to fail. It ends as soon as one relay's clock is set. One rule was not tried: a relay with a lost date need not answer another whose date it already shares.
