# 460. Two idle handsets with one key keep taking over from each other
**State:** open. Found by a model, testing the API on real processes.

## How it showed
Ann recovered on a second handset and left the first on. With nobody paying, they used 5 and 9 of the account's numbers in two runs of 2.5 hours. In other runs their balances were unchecked for up to 42% of a 25-minute spell, and the relays spent three times the airtime. No money moved wrongly.

## Cause
By reading: `Payer::meet_rival` marks a handset as behind for any order of the other, even a bare fence. It then owes a fence, and is [unchecked until that is certified](383-ready-before-the-fence.md). The other meets that fence at its next check, and does the same.

## Fix to try
A handset that has merely met a rival's order should take over with its next payment, and owe no fence. Only a blank or restored disk needs one at once. The stories of bug 383 must still pass. It has not been tried: it was found too late to check a change.

## Tests
`two_idle_handsets_with_one_key_come_to_rest` is expected to fail.
