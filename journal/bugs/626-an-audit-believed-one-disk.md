# 626. `harrow audit` accused an honest member if a few of their ward's folders were copied late (511)
**State:** fixed. **Found by** a model, testing the operator's tools on real processes.

## How it showed
Bob spent a taking from a ward that had been copied earlier. With three or four of his own ward copied late, he stood at -21.90, below his limit.

## Cause
One signer's disk had his order judged, but the other ward's sum behind it counted only if three disks had it.

## Fix
The sums on the disk of a signer that holds one of the member's certificates count too.
Wanting three signers' disks for the order was weighed. A forged certificate that only one relay holds would then never be judged.

## Tests
`whichever_of_their_own_witnesses_were_copied_earlier_too` tries all 128 sets. It failed before the fix. The finder's script passes.

## Cost
A signer that plants a sum on its disk can turn a passed limit into *copy them again*, though never into *in order*. A passed limit takes five faulty signers, who could already do that.
