# 460. Two idle handsets with one key keep taking over from each other
**State:** fixed. Found by a model, testing the API on real processes.

## How it showed
Ann recovered on a second handset and left the first on. With nobody paying, they used 5 and 9 of the account's numbers in two runs of 2.5 hours. In other runs their balances were unchecked for up to 42% of a 25-minute spell, and the relays spent three times the airtime. No money moved wrongly.

## Cause
By reading: `Payer::meet_rival` marks a handset as behind for any order of the other, even a bare fence. It then owes a fence, and is [unchecked until that is certified](383-ready-before-the-fence.md). The other meets that fence at its next check, and does the same.

## Fix
A fence that directly follows this run's own fence is its answer: the other handset has met the takeover, and has nothing in line. It is not answered again. So two idle handsets rest after two fences, and each payment costs two more.

Not built: owing no fence for any order that is merely met. An old disk that comes back unnoticed would then call its balance checked, while the lost handset could still pay what it had pending.

## Tests
`two_idle_handsets_with_one_key_come_to_rest` was expected to fail, and passes.

## Cost
A handset that has stayed on since its own fence, and has paid nothing, does not answer another's fence. So it holds nothing that the other has keyed in since, until it next pays.
