# 207. A replaced relay that ran on its retired key said that it was well
**State:** fixed.

A model, testing the operator's tools, left the old machine running. It gave up its seats, and no trouble said so. Now one does, and `harrow status` fails. That costs nothing.

**Test.** `a_replaced_relay_that_runs_on_its_retired_key_says_so`.
