# 13. A recovered desk signed a second amendment under a used number, and the charter forked
**State:** partly fixed. Nothing that goes by radio can fork, in force or not. An amendment that left the desk only by hand still can.

## How it showed
The steward froze an account beyond a cut, lost the handset, and changed a limit from a blank one at home. The two sides kept different
amendments under one number for good, and the freeze left the log.

## Cause
After a start the desk asked only its own ward, and an amendment could spread from any one relay.

## Fix
Two majorities that must meet (`steward/src/desk/reports.rs`). The desk withholds a new amendment from the radio until four seats of some
ward have reserved its number on their disks. After a start it signs nothing until every ward has said that it knows of no number that the
desk lacks: five seats, or four once the other three have been asked in vain.

Asking every ward without the reservation misses an amendment that reached only one to three relays. Waiting for every relay lets one dead
relay close the desk.

## Tests
`sim/tests/steward.rs`: `a_blank_desk_signs_over_no_amendment_that_got_out_beyond_a_cut_whether_in_force_or_not`, with 0, 1, 2, 3, 4 and 7
relays beyond the cut. The last is the first case.

## Cost
An amendment leaves one round trip to the nearest ward later, and takes up to 14 more questions and answers. It does not leave while the desk
can reach only three relays. A desk that starts while most of any ward is cut off signs nothing until the cut heals, or the steward runs
`harrow steward proceed`. In the simulator a desk that restarts is ready after 9 to 11 minutes with one ward, and after 29 or 30 with 70 relays (three seeds each), since it has little
airtime then. It now puts only the questions that it can afford, as their repeats had starved it. A question and a field of the report are new on the air, so upgrade the desk and the
relays together. There is one new row on a relay and one on the desk.

## What is left
A saved charter or a welcome code holds a withheld amendment too, because a new relay or member needs it at once, even where no four relays
answer. If the desk is lost before the number is reserved, and that node stays out of reach until a new desk has signed, the node forks and
must be wiped. After losing a desk, first switch on whatever was given a charter by hand.
`a_blank_desk_signs_over_no_amendment_that_left_only_by_hand` shows it. A cure needs nodes that can take an amendment back.

A backup that was taken while an amendment was withheld brings that amendment back. If its number has been used since, the desk never becomes ready and shows
every relay as differing: start it blank again, without that backup.

The rule also assumes that only one desk is at work, that at most one seat of the ward hides a reservation (none, with three dead), and that
`proceed` is used truthfully.
