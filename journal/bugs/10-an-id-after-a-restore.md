# 10. A client that repeated a payment's id after a restore paid twice
**State:** fixed since by [marks that are worked out from the id](222-a-repeated-id.md). What follows is how it stood before.

## How it showed
It was found by reading. The test of bug 9 shows it: with the disk from before the first try, the same id was keyed in as a new payment.

## Cause
Only the disk knew the id, and a handset cannot tell that its disk is old.

## Fix
The status has a `start`, drawn at random by each process, and again if its database comes back with a shorter feed.
A payment may name the `start` from before its first try. If that is not the present one and the id is unknown, the answer is 409, "cannot tell".
The pay page remembers it in the browser, and `harrow pay` prints it with its advice.

## Tests
`commands.rs`, as for bug 9. `tests/browser/paying.test.js`: "a second try on a handset that has lost the first…".

## Cost
A new optional field. If the power fails before a first try is saved, the second is answered "cannot tell", where it used to be paid.

## What is left
A client that sends no `start` is paid again, as is `harrow pay --id` with no `--start`. No rule on the handset can mend that. Take a payment under id 1, a restore from before it,
and then the same sum to the same payee, under id 1 in one history and id 2 in the other. The first must not be paid and the second must, yet nothing that survived holds the first id.

The handset could say that it cannot tell, and three ways to do so were worked through. None was built.

- To refuse every unknown id that names no `start` stops such clients altogether, since any start may be from an old disk.
- To refuse them only until the balance is checked changes nothing, since the client tries again afterwards.
- To hold or release a request that matches a payment which the handset finds that it had forgotten stops the second history too, and a client that knows nothing of `start` knows nothing of confirming.
  `a_restored_handset_pays_again_for_a_new_purchase_of_the_same_sum` and the swarm demand that this is paid. The same rule for a guest's payments was built for [bug 5](05-old-disk-pays-again.md), and undone for that reason.

Whoever writes a client should send `start`, as `docs/api.md` says.
`an_id_with_no_start_is_not_paid_again_on_an_old_disk` in `commands.rs` is expected to fail.

## Review
A second reader worked through one other cure, and did not build it: to derive an order's mark from its id, and mark every payment that names no `start`.
Each of those would take two laps of the witnesses, and two devices could sign the same mark, which the rule for unmarked orders forbids. It would also miss a blank handset, which skips the
account's past, and any payment in closed books. Refusing a sum that matches a forgotten payment would refuse a true second purchase.

The page keeps `start` for each origin. So does the address that holds the payment's id, so the two part only if that address is copied to another browser, or the browser's storage is cleared.
The browser test once timed out for that very reason, and not by chance: a test handset has a new port at each start. It now carries the storage over.

A third reader agrees, and notes what the argument rests on: no id goes on the air, and the whole folder may be lost. A list of ids beside `node.redb` would pass the test above, which puts back that one file, and would do nothing for a lost handset
or a backup, which are the usual cases. It was not built.
