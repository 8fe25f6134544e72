# 13. A recovered desk signed a second amendment under a used number, and the charter forked
**State:** fixed. The design below was replaced by [one ward deciding the log](../one-ward-decides.md). The next desk now finishes a change that was lost in mid-decision, and two seats may be faulty.
It still waits if the lost change was an admission or a sheet that the seats hold only by digest, and no copy is left.

## How it showed
The steward froze an account beyond a cut, lost the handset, and changed a limit from a blank one at home. The two sides kept different
amendments under one number for good, and the freeze left the log. A handset that was given up for lost and stayed at work could do the same.

The first fix brought a bug of its own: in a storm of 1,000 real processes, a desk that had just started signed nothing for 8.7 hours.

## Cause
After a start the desk asked only its own ward, an amendment could spread from any one relay, and nothing stopped an earlier desk.

The long wait was a wait for a jam to end. The desk asked the wards only with a second of airtime in hand, and a handset whose own payments are
being retried has none. The answers then queued among the texts. Also, each request for reports began the count of a dead relay's silence again.
A desk that was not ready half an hour after a cold start on one channel was [bug 108](108-replays-and-the-time.md).

## Fix
The two phases of Flexible Paxos (`steward/src/desk/reports.rs`, `answers.rs`).
1. After a start or a change of key the desk takes a new *term*, and signs nothing until every ward has promised to reserve nothing for an earlier one, and knows of no number that the desk lacks.
   That takes five seats of each, or four once the other three have been asked in vain. A desk that is outbid takes a later term and asks every ward again. One liar cannot make it do so, unless two more seats of its ward are silent.
2. It withholds a new amendment until four seats of any one ward have reserved its number on their disks. A saved charter, a welcome code and a lodger's entry wait for that too.

The questions of both phases, and their answers, go as payments do. The desk puts them with no airtime in hand, but keeps only one queued for each seat, and stops pressing a ward that has five answers in.

A withheld amendment does not count in gossip, so the desk fetches whatever the relays hold under its number. If that is another desk's, it drops all that it withholds and restarts from its disk (`gossip.rs`).
So that nothing rests on what may be taken back, the handset neither pays nor writes to someone whose admission is withheld.

Other rules were weighed. Asking every ward without the reservation misses an amendment that reached only one to three relays. Waiting for every relay lets one dead relay close the desk.
Reserving in one fixed ward would make a start quicker. But the freeze of the first case could then leave only by `proceed`, and would fork as before.
Promises without terms fail when two desks start on either side of a cut, and each is the last to be heard on one side.

## Tests
`sim/tests/steward.rs`: `a_blank_desk_signs_over_no_amendment_that_got_out_beyond_a_cut_whether_in_force_or_not`, with 0, 1, 2, 3, 4 and 7
relays beyond the cut. The last is the first case. Also `a_desk_that_starts_in_a_jam…`, `a_steward_who_keeps_asking_for_reports…`, `a_desk_from_a_backup_with_a_withheld_amendment…`,
and `no file or code carries an amendment off…` in `tests/browser/steward.test.js`.

`sim/tests/steward/two_desks.rs` has two desks at once. Its `two_desks_that_are_at_work_on_either_side_of_a_cut…` was expected to fail, and was rewritten.
It had started both desks as founders, which ask nobody, and only one start of an exchange is that. The successor now starts as a real one does.

## Cost
Minutes from a desk's start until it signs a freeze, and until five witnesses hold that. Each is one run in the simulator, with every node started cold and a steward who tries each minute.

| valley | when the desk waited for airtime | now |
|---|---|---|
| 9 relays, quiet | 8, 9 | 3, 8 |
| 70 relays, quiet | 47, 49 | 20, 25 |
| the same, with three seats of one ward dead | 63, 65 | 27, 29 |
| 69 relays and 1,030 members, all just started, like the storm of real processes | 468, 486 | 80, 115 |
| `market-hour`, 20 minutes in | 586, 587 | 43, 70 |
| `market-day`, at ten in the morning, on a handset with 200 pieces of its own queued | not measured | 65, 106 |
| 18 relays and 120 members who make 1,200 payments in an hour | 452, 470 | 16, 56 |
| the same with 40 relays | 415, 424 | 95, 155 |
| the same, on another seed, with three seats of one ward dead | not in 700 | 152, 187 |

An amendment leaves one round trip to the nearest ward later than with no reservation, and takes up to 14 more questions and answers. It does not leave while the desk
can reach only three relays. A desk that starts while most of any ward is cut off signs nothing until the cut heals, or the steward runs `harrow steward proceed`.
Two questions and two fields of the report are new on the air, so upgrade the desk and the relays together. There are two new rows on a relay and two on the desk.
`GET /v1/charter`, the welcome code and a lodger's entry on the steward's own handset wait while an amendment is withheld, and can answer 409.
So does a payment or a text from that handset to the newcomer, which can answer 422.

## What is left
A desk that is lost in the seconds between a reservation and the amendment's leaving keeps its successor waiting. No fix is possible: the seats would say the same if the amendment had gone out in a file,
and then its number must not be used. Check the log, and `proceed`. `a_blank_desk_signs_though_the_last_one_was_lost…` shows it.

The rule also assumes that at most one seat of a ward hides a reservation or a promise, or has lost its disk (none, with three dead), and that `proceed` is used truthfully.

## Review
A second reader closed the way by hand, and found five more holes. Each has a test in `sim/tests/steward.rs` or `steward/two_desks.rs`.
- A second desk that signed two amendments wrote its longer log over the first desk's reservation, with no cut at all. A seat now takes a reservation only on top of what the asker knows it to hold.
- One `proceed` switched reservations off until the next start, which may be months away. It now ends once four seats of a ward have taken a new amendment.
- A desk whose handover was withheld was out of office, and so could not `proceed`.
- An old backup that was added to a live disk marked amendments as withheld again.
- A freeze waited out a jam, since the desk asked for reservations only with airtime in hand.
  With 120 members making 1,200 payments and 1,500 texts in an hour (six seeds), five witnesses had a freeze after 22 to 84 minutes before, and after 7 to 23 then.
  With no reservation it takes 1 to 21.

A later reading, of the terms and the taking back, mended two more.
- A desk could not take back the admission of someone whom its handset had paid or written to, and never became ready. The handset now turns such a request away.
  `a_desk_neither_pays_nor_writes…` replaces the expected failure, and demands as much: the desk signs again, and no relay forks.
- A lost desk that reached only two seats with a later term was never outbid. When two other seats died, no amendment could leave until a restart. See `a_desk_outbids_a_lost_one…`.

Two desks that both had an amendment waiting did not outbid each other for ever, since a reservation in any ward will do (`one_of_two_desks…`). A liar's huge term raises the desk's by 4,096 at most.
The rewritten `two_desks_that_are_at_work…` is stricter than before: it says which desk must win. `a_second_desk_cannot_take…` and `a_desk_from_a_backup_with_a_withheld…` keep their demands, and try more cases.

A third reading broke the wait. A payment or a text that was waiting for a newcomer's admission kept the newcomer's number. If the admission was taken back meanwhile and the number went to another, that member was paid.
The name is now looked up again as the request is keyed in: `a_payment_and_a_text_that_wait_for_an_admission…` in `crates/daemon/tests/upgrade.rs`.
`a_desk_neither_pays_nor_writes…` is as strict as the expected failure that it replaced. It demands that both requests are turned away, that nothing else is, and that every relay holds the rival and then the desk's next amendment.

A fourth reading broke the other waits. They took "no longer withheld" for "released", which is also true of an amendment that has been taken back. A charter's file or a welcome code that was waiting then carried that amendment off,
and a lodger's entry put it back in the rival's place on the desk itself. `harrow steward charter` is nearly always in such a wait while an amendment is withheld.
The wait now fails unless the desk still holds the very amendments that were waited for: `no_file_or_lodger_that_waits_for_an_amendment…` in `upgrade.rs`. `nor_does_a_welcome_code`, beside it, gets a code for the admission if the welcome waits in the old way.
The same reading found [bug 97](97-a-limit-taken-back.md).

A fifth reading tried what is left: a reservation that carries the amendment, so that a successor could finish it, as in Paxos. That would end the wait, and so "no fix is possible" holds only for today's reservations, which carry a hash.
One reservation covers a whole sheet of admissions, so seats would have to store, and give back, any number of amendments that are not yet in force. That was not built. The wait is safe, and `proceed` ends it.
