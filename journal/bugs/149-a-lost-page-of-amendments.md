# 149. A ruined page of amendments made a handset's repair drop its sound texts, takings and payments
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes. One page with six amendments was zeroed, on a handset that had dealt with a member whom a later amendment had admitted. The repair left no inbox, no takings, no payments and no sales, though all of those rows were sound.

## Cause
The repair dropped every table that the handset could not load. With an amendment lost, a table that named a later member could not be loaded.

## Fix
If amendments may have been lost, the repair drops no sound table. A handset that cannot load its rows then runs a `Fetcher` (`node/src/fetcher.rs`), which asks the relays for amendments and has no wallet and no post. It keeps the amendments behind the gap, so only the lost ones travel. After each one the driver tries the handset again, and until then it tells every client why it waits.

## Tests
"a handset that has lost a page of amendments…" in `tests/browser/restoring.test.js`. The first case was run again: the handset was back six minutes later with everything, and its waiting text was delivered.

## Cost
Such a handset can do nothing until a relay has answered, where it used to start at once without its records. Out of reach it needs today's charter from the steward.

## Review
The first mend spared sound tables only if that same repair had lost amendments. A tester showed on real processes that any second damage, before they were back, still dropped them. They are now also spared while the notice of an earlier loss stands, which nobody can dismiss on a handset that waits. `a_second_repair_keeps_the_rows_that_still_wait…`, in `daemon/tests/upgrade.rs`, failed first.
