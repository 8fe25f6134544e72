# 160. After a disk had lost amendments, an audit crashed the desk, and the till's page failed
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes. One ruined page took the amendments that had made room for a member and admitted them. An audit then panicked on the steward's handset, and so did `GET /v1/till` on a handset with a sale to that member.

## Cause
A handset whose rows name a member beyond its charter must not start, but wait for the amendments ([149](149-a-lost-page-of-amendments.md)). Several tables were loaded without that check. Others passed it if the number was a vacancy, and showed a member with no name.

## Fix
Every table of a handset was gone through. Wards, relays and spots have the same numbers in every edition, so only members matter.

| row | the start fails unless |
|---|---|
| A sale's customer, a taking's or an archive's payer, anyone with whom texts have passed | It is a member |
| On a desk: the payer of a certified order or of a bypass, and each closed account | It is a member |
| On a desk: a payee. In a wallet: anyone in a certificate or a bypass that it may show again | The charter has the number. A neighbour in the same batch may be a newcomer whom the handset has never needed to know |

A sale link from someone who is not a member is left out, since its payer sends it again. A charter's file is now refused if it undoes the admission of someone whose texts have all been deleted, as it was if some were left.

## Tests
`a_handset_does_not_start_from_a_row_that_names_a_member_whom_its_charter_lacks`, in `daemon/tests/upgrade.rs`, fails without the fix. It does not cover archives, bypasses or links. The desk's first case was run again on real processes: the handset waited for its amendments, and the audit then finished. The till's was not.

## Cost
A handset that took a newcomer's payment under `c985e28`, and never heard of the admission, waits for a relay at its first start. So does a desk that restarts after an audit has run ahead of its charter.
