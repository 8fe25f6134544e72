# 167. A member who had been brought back never got a later payment whose payer's handset had died
**State:** fixed.

## How it showed
A tester of the core found it on real processes, in 4 runs of 12. A member who had spent takings from another ward left, and was brought back. A later payer's handset died, and the member showed the old balance as checked for the 48 hours that were watched. The fix of [bug 130](130-a-leaver-who-is-brought-back.md) had brought it.

## Cause
A witness keeps a copy of each payment to a member who has left. It also kept other wards' payments, which it held as proof of takings, and named them as its own ward's. The till never found them under that ward, so it was shown the same three for ever, and never the one that it lacked.

## Fix
A witness keeps only its own ward's payments, and drops any other that it has kept (`keep_for_leavers` in `witness/reminders.rs`).

## Tests
`copies_of_another_wards_payments_do_not_crowd_out_a_reminder`, in `ledger/tests/stories/reminders.rs`, fails without the fix.

## Cost
None.
