# 822. A handset that had stood down kept texts, payments and calls from its replacement
**State:** fixed.

Found by a model, testing the core on real processes.

## How it showed
A lost handset stayed on in another village, and stood down as it should. A text from that village had not come after 48 hours, and a payment stayed pending. Both came once it was switched off.

## Cause
The mesh knew nothing of tenancy. The old handset acked every hop for its household's address, and kept telling the relays that the household was there. The post and the wallet then dropped what it had taken.

## Fix
[A handset acks only what it can keep](../shared-addresses.md). One that holds no account also sends no word of its place. That covers a key that has been moved, once the handset has heard so.

## Tests
In `sim/tests/replacements`, the three `a_handset_that_has_stood_down_…`, `an_urgent_call_passes_a_wardens_handset_that_has_stood_down` and `a_stolen_handset_whose_key_has_been_moved_…`. Each plays six valleys, and fails with the rule switched off.

## Cost
No frame has another bit, and a handset that holds all its household's accounts does as before. A piece that is tried at the wrong handset costs four frames there, as for one that is switched off.
