# 168. After every relay had lost the date, handsets that ran on were cut off for hours
**State:** partly fixed. Four relays or more that lose the date beyond a faint link can now be slow to get it back.

## How it showed
A tester of the core found it on real processes. Eleven relays restarted with their clocks at zero, and the handsets ran on with right clocks. In six runs of seven some could neither pay nor be paid two hours later, and showed no trouble. It ended after 2.9 to 4.6 hours.

## Cause
A relay whose date stemmed only from lost clocks kept asking for a truer one, though it could talk. Relays are answered before handsets, so those questions used up all the answers until their pauses had grown to hours. A handset also kept its own long pause, since its votes from before the power cut still seemed to bear its date out.

## Fix
A handset that can talk stops asking, whether or not its date is a true one, and so does a relay that shares such a date with three others or more. They ask again when they have cause, such as a frame that they cannot read.
A handset that cannot read a relay also shortens its pause unless a *fresh* vote bears its date out (`mesh/src/clock/mod.rs`).

## Tests
`a_handset_that_ran_on_follows_relays_that_have_all_lost_the_date`, `and_is_not_kept_waiting_by_their_own_questions` and the one after it, in `mesh/tests/mesh/clock.rs`. Without the fix the handset waited for over an hour on 52 seeds of 200, and with it on none of 1,000.
The first case and both cases below were run again on real processes, once each, and passed.

## Cost
A handset still waits up to 25 minutes for its old votes to go, and shows no trouble meanwhile.

## What failed
| tried | what came of it |
|---|---|
| Only the handset's shorter pause | The first case still took four hours |
| Every node stops asking once it can talk | A tester showed that three relays beyond a faint link kept their false date for up to five hours, and in a story for days, since their round ended before it was loud enough (`three_relays_that_lose_the_date_beyond_a_faint_link_get_it_back`, in `dates.rs`) |
| Every node goes on asking, but seldom among many | Another tester showed that with 30 relays in earshot those rounds still used up all the answers, so that a handset which was switched on later never got the date |

## What is left
Four relays or more that lose the date together, and have only a faint link to any that kept it, learn the true date only when they happen to hear a frame across that link. That can take over six hours, and meanwhile little crosses it.
`and_so_do_five`, in `dates.rs`, is expected to fail, as it does on one seed of 40. One rule was not tried: such relays could go on asking, if none answered another whose date it already shares.
