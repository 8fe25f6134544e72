# 206. The desk said *Ready for market* for half an hour after a ward had halted
**State:** fixed.

A model, testing the operator's tools, moved five relays to new cards without `moved-here`.

**Cause.** A relay raised its alarm only half an hour after its start, even once it knew that it could not wake.

**Fix.** It does so as soon as it has heard all six peers in vain. That costs nothing.

**Test.** `it_does_not_wait_half_an_hour_to_say_so_once_it_has_heard_all_its_peers`.
