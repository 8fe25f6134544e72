# 25. The desk could never sign again, and so could not replace a dead relay
**State:** fixed

## How it showed
In three ways: after one start with the desk's clock ahead; after a start with three relays of its own ward dead; and on a blank desk, when
two relays of a ward that had both been replaced before had died.

## Cause
A question's serial came from the date, and a relay answers only higher ones. The desk needed five of its own ward. And a replacement waited
for every earlier one in the ward to be seen awake, which a dead relay never is.

## Fix
Serials count up from a number drawn at each start, and a relay keeps the last of each such session. The desk takes only answers to its own
session's questions. Four seats are enough once the rest have been asked in vain ([13](13-forked-charter.md)). With fewer, the desk cannot tell
the dead from the cut off, so the steward says which it is, with `harrow steward proceed`. Only a ward's last replacement holds up the
next, and that relay can always be replaced again.

## Tests
`sim/tests/steward.rs`: `a_desk_whose_clock_was_once_ahead…` and `a_desk_that_has_restarted_can_replace…`, which are the first cases, and
`two_new_relays_that_have_both_died…`.

## Cost
A serial takes about three more bytes. A member who has recorded questions from more than 64 of the desk's starts can make a relay answer them
again, which wastes its airtime. `proceed` is a new command and `POST /v1/steward/proceed`. It is not on the pages.

## Review
A second reader found that `proceed` lasted too long, and could not be given during a handover. Both are mended: see [13](13-forked-charter.md).
