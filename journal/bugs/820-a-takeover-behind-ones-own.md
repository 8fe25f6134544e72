# 820. A lost handset missed its replacement's takeover, took the account and paid unasked
**State:** fixed.

Found by a model, testing the core on real processes.

## How it showed
A recovered handset died after the witnesses had signed its fence, and before it heard so. A payment was keyed in on it out of reach, and it was lost. Its replacement made three payments.
A week later the lost one was switched on. It took the account, paid the forgotten 7.00, and the member's real handset stood down.

## Cause
The certificates had been dropped, so it read the history. A page listed only its first takeover, which was the handset's own fence. It skipped its replacement's, met an ordinary payment, and took itself for an old image.
The model had every device pass every number, so it could not see this.

## Fix
A page lists every takeover. The model now lets a device skip what a page may skip.

The page's other two firsts can also be spent on the device's own order. That hides nothing: the holder's last order is always listed, since no later one calls it receipted.

## Tests
`a_lost_handset_stands_down_though_its_own_takeover_comes_first_in_the_history` failed before, and catches the planted bug. The model finds `ATakeoverIsNotListed`.

## Cost
About 10 bytes in three answers for each further takeover that a device passes. A blank handset reads one more page for each 14 earlier recoveries.
