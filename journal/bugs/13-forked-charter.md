# 13. A recovered desk signed a second amendment under a used number, and the charter forked
**State:** partly fixed. A lost or recovered desk forks nothing, whether the amendment left by radio or by hand. Two desks that are at work at once on either side of a cut still can.

## How it showed
The steward froze an account beyond a cut, lost the handset, and changed a limit from a blank one at home. The two sides kept different
amendments under one number for good, and the freeze left the log.

## Cause
After a start the desk asked only its own ward, and an amendment could spread from any one relay.

## Fix
Two majorities that must meet (`steward/src/desk/reports.rs`). The desk withholds a new amendment from the radio until four seats of some
ward have reserved its number on their disks. After a start it signs nothing until every ward has said that it knows of no number that the
desk lacks: five seats, or four once the other three have been asked in vain. A saved charter and a welcome code wait for the
reservation too (`daemon/src/api/steward/mod.rs`).

Asking every ward without the reservation misses an amendment that reached only one to three relays. Waiting for every relay lets one dead
relay close the desk.

## Tests
`sim/tests/steward.rs`: `a_blank_desk_signs_over_no_amendment_that_got_out_beyond_a_cut_whether_in_force_or_not`, with 0, 1, 2, 3, 4 and 7
relays beyond the cut. The last is the first case. `tests/browser/steward.test.js` has
`no file or code carries an amendment off…`, which takes the place of a simulated test that was expected to fail.

## Cost
In a storm of 1,000 real processes and six wards, on a machine that lagged and before bug 68 was fixed, the desk was not ready until 8.7 hours after its start. That was not traced.
An amendment leaves one round trip to the nearest ward later, and takes up to 14 more questions and answers. It does not leave while the desk
can reach only three relays. A desk that starts while most of any ward is cut off signs nothing until the cut heals, or the steward runs
`harrow steward proceed`. In the simulator a desk that restarts is ready after 9 to 11 minutes with one ward, and after 29 or 30 with 70 relays (three seeds each), since it has little
airtime then. It now puts only the questions that it can afford, as their repeats had starved it. A question and a field of the report are new on the air, so upgrade the desk and the
relays together. There is one new row on a relay and one on the desk. `GET /v1/charter` and the welcome code wait while an amendment is withheld, and can now answer 409.

## What is left
**Two desks at once.** If a handset that was given up for lost is never switched off, and it and its successor each reach only a different ward, both can
reserve one number. Reserving in one fixed ward would cure it, but then no steward could freeze an account from beyond a cut. Switch a lost handset off if it
turns up: after a start it is safe. `two_desks_that_are_at_work_on_either_side_of_a_cut…` shows it.

**A backup that was taken while an amendment was withheld** brings that amendment back. If its number has been used since, no relay forks, but the desk never becomes ready and shows
every relay as differing. Do not `proceed`: start it blank again, without that backup. Leaving the amendment out of the backup was not done, since other rows can name a member whom it admits.
`a_desk_from_a_backup_with_a_withheld_amendment…` shows it.

The rule also assumes that at most one seat of the ward hides a reservation or has lost its disk (none, with three dead), and that `proceed` is used truthfully.

## Review
A second reader closed the way by hand, and found five more holes. Each has a test in `sim/tests/steward.rs` or `steward/two_desks.rs`.
- A second desk that signed two amendments wrote its longer log over the first desk's reservation, with no cut at all. A seat now takes a reservation only on top of what the asker knows it to hold.
- One `proceed` switched reservations off until the next start, which may be months away. It now ends once four seats of a ward have taken a new amendment.
- A desk whose handover was withheld was out of office, and so could not `proceed`.
- An old backup that was added to a live disk marked amendments as withheld again.
- A freeze waited out a jam, since the desk asked for reservations only with airtime in hand, and its own payments left it none. It now asks its own ward in any case.
  With 120 members making 1,200 payments and 1,500 texts in an hour (six seeds), five witnesses had a freeze after 22 to 84 minutes before, and after 7 to 23 now.
  With no reservation it takes 1 to 21.

The browser test `the command line does the same…` took up to four minutes. A trace showed that it waits for airtime and not for the processor: for an hour after a start
the duty cycle allows about one question each half minute, and it needs some 30. A run of amendments now shares its questions, a seat that has reserved everything is not asked again, and the test waits for each
step by itself.
