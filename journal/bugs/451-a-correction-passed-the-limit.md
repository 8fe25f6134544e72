# 451. Correcting an opening balance took a member below their limit
**State:** fixed. Models found it on real processes. It was left over from [bug 296](296-a-reassignment-that-others-miss.md).

## How it showed
Pat had no credit, spent 80.00 that was Trish's, and stood at -80.00 once the steward gave it to Trish. And a balance that was made to wait a second time lost its listed village and limit.

## Cause
The desk signed without knowing the balance. The second part took the last holder's village, and dropped the list's row once anyone had borne its name.

## Fix
The desk signs only while the member whose balance falls is frozen, and six seats of every ward have given a balance that their limit still covers. That is the question which it asks before a member leaves. A frozen balance can only rise.
A refusal has the wards asked again, in case the member has been paid since. A balance waits in its first account's village, with the listed limit.

Not built: going by the last audit, since the member can spend after it. Nor does the desk freeze and thaw by itself, which would need saved state that a handover carries.

## Tests
`a_correction_takes_nobody_below_their_limit` moved to the simulator's `growth.rs`, since the story of that name signed the amendment with no desk. It failed before, as did `a_balance_that_waits_again_has_its_listed_limit`.
`no_balance_is_lowered_until_its_member_is_frozen…` has the API's refusals. Those tests have no relays, so the one about a nickname now gives a credit, and the exchange of two balances is signed outside the desk.
`real_processes/openings.rs` has both as they were, through the API. `nor_one_who_spends_while_the_desk_asks…` holds her balance against her limit.

## Cost
The steward freezes, waits some minutes, and thaws. The owner waits for their balance until it is earned back or the limit is raised. Freezing a member who joined later costs a question to each seat, in an exchange that kept opening balances.
