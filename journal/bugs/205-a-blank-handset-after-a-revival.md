# 205. After a revival, a blank handset spent a number that the ward knew to be used
**State:** fixed where the ward holds a later certificate of the account's.

## How it showed
A model found the guide's warning against recovering too soon. In a story, a payee who was away lost a completed payment.

## Cause
A witness voted at an account's first missing number, though it held certificates for later ones.

## Fix
It backs no order there (`witness/lost_numbers.rs`), and tells the payer the number, who asks around for it. A move to a new key, made after the gap was found, is the steward's word to give it up.

## Tests
`under_the_same_key_it_waits_for_a_payee_who_is_away` failed first. `a_blank_handset_goes_on_past_it_under_a_new_key` has the way on.

## What is left
If the payer's handset is lost with the five disks, only the payee knows that the number was used, and the ward cannot know whom to wait for. `and_though_her_handset_was_lost_with_the_five_disks` is expected to fail.

## Cost
A row for each account that has had a gap. A member whose certificate is lost for good now needs the steward.
