# 148. Reviving one ward with a survivor's database let a neighbouring ward certify a number twice
**State:** fixed.

## How it showed
A tester of the operator's tools found it on real processes, by following *A ward that has lost its records* in `docs/relay-setup.md`. Five of nine relays had lost their disks, and a survivor's was copied to two of them for the west ward. All three also sat in the east ward, whose only two relays that held a completed payment were off. The east ward woke, the payer spent the same money again, and the audit summed to 10,000.

## Cause
A disk said for each ward whether it held its seat's whole past, but not whose disk it was. So each copy claimed to remember every ward of the survivor's. The fix of [bug 1](01-forgetful-wards.md) had covered only a survivor that does not sit in the other ward.

## Fix
A relay writes its number into its database (`daemon/src/copied.rs`). It does not use one that bears another's, and says so. Only the keeper knows which ward a copy is for, and names a member of that ward in the file `copied-for`. The relay then keeps that ward's rows, and drops its rows of every other ward, votes included, so that it counts as wiped there.

## Tests
`another_relays_database_counts_only_in_the_ward_that_it_was_copied_for` in `daemon/tests/upgrade.rs`. The first case was run again with the guide's new step: the west ward paid, the east ward waited, and the second payment was refused once the two relays were back.

## Cost
One more step for the keeper, and one more row on a relay's disk. A database that no relay of this version has opened bears no number, so the guide's step of restarting the survivor first must be kept.
