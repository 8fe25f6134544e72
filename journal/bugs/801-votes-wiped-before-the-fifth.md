# 801. A number is certified twice if a vote is wiped before the fifth is cast

**State:** fixed for wipes, and for old images that a mark shows. Open for old images with no mark, and for a first voter with a false date.

**Found by** the models that wrote the two expected failures of bug [430](430-a-restored-witness-kept-no-doubts.md). Another found that both still spent twice with wipes in place of old images.

**How it showed.** A cheat has one seat vote, which is then wiped and wakes on peers that have heard nothing. Four more vote on the same batch, each alone. Two of those are wiped and two die, and the five in reach certify a rival.

**Cause.** It took three wipes to bar an old batch, since one liar could otherwise have barred them all.

**Fix.** One wipe bars every older batch, and what made that unsafe for the ward is rationed.
- A wiped seat repeats its question for minutes or hours, and each used to move the fence. It now names its loss with 32 bits, and a peer fences once for each name.
- A peer believes three losses of a seat in a row, and then one in six hours. It gives no answer to a loss that it has not fenced. One in six hours, with no burst, would have kept a relay asleep for one restart during its repair.
- The seat goes on naming the loss while it has doubts from it. Else a peer that had missed the waking could deny the vote, end the doubt, and then cast it.
- It fences its own votes as it wakes, since it has forgotten its peers' losses.
- A seat with no date by radio casts no vote. It could judge no fence, as a first voter or a later one.

**Tests.** `forgotten_votes/fences.rs`, and three planted bugs.

**Cost.** A ward pauses for two minutes at each wipe, and its queued batches go back for new stamps. Four bytes in each question of a wiped seat, and one bit in that of any waking one.

**Left.** Three tests are expected to fail. Two put three seats back with no mark, which looks like three restarts: to ration those would stall a ward after a few power cuts.
In the third the first voter's date is hours ahead, so the stamp lies after the wipe. A seat's address is only a claim, so a member with altered firmware can use up a seat's ration, as they could already claim three starts.

**Review.** A model, attacking the fix on real processes, wiped one relay and restarted it three times before it could wake. That spent its ration, and it did not vote for six hours. That is [961](961-restarts-counted-as-wipes.md).
The same model saw a market with ten wipes certify 17 and 37 payments in two runs, where 0.6.0 certified 54. The machine was busy, and both wiped relays had passed their ration.
