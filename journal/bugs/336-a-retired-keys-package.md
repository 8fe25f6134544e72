# 336. A handset that missed a handover takes the retired key's package
**State:** fixed, but for the cases under *Cost*. Found by a model, reading the daemon.

## How it showed
A handset that has heard no relay takes a file from the steward of its old charter.

## Cause
It judges by the charter that it has, as in [bug 54](54-admitted-weaknesses.md).

## Fix
Before it takes a file, the handset has five of its witnesses say that they know of no later amendment. Their views are tagged for the member and a nonce, so the holder of the network key cannot forge them, as it could a relay's edition.

That was once turned down, because a handset whose relays were upgraded first hears none, and sees just what one sees that was out of reach at a handover. So it does not guess. It refuses,
and asks its member for the name of the present steward, who must have given them the file. It takes the file only if that is the steward of its charter. No name helps while it knows that it lags.

## Tests
`a_handset_that_missed_a_handover…` was expected to fail. `a handset that was off at a handover…` in `upgrade.test.js` failed on the earlier program. `a handset that hears no relay…` has the page.
`only_the_stewards_package…` has no relays, and now names the steward. So does `tests/packages/inside`, which was not run.

## Cost
One or two checks on the air for each member of the handset, and up to 20 seconds. An answer counts for ten minutes. A handover goes unseen until three honest witnesses of the ward have it.
With no relay in reach, a member who names the former steward gets that steward's file. Nor does a name tell two keys of one steward apart. Refusing outright would leave every late handset to be upgraded by hand.
A handset that the retired key has first given rival amendments ([54](54-admitted-weaknesses.md)) can still take its file. Views give only a count, and rivals could name other witnesses anyway.
