# 173. After the relays' date had gone back, a handset that held 20 notices dropped every new one
**State:** fixed.

## How it showed
A tester found it on real processes, after every relay had lost the date. The desk listed a new notice as sent, and no handset kept it.

## Cause
A handset keeps the 20 notices with the latest dates, and the desk 50. A new notice then had the earliest date of all.

## Fix
A notice that is dated ahead of the relays' date makes room first (`first_to_go` in `steward/src/notice.rs`).

## Tests
`a_notice_is_kept_though_the_date_has_gone_back_behind_all_that_are`, in `sim/tests/steward.rs`, fails without the fix.

## Cost
A recording of a very old notice now costs a full handset one check of its signature. While the date is lost, the home page also shows the last two notices from before, with their dates, since it cannot tell their age.
