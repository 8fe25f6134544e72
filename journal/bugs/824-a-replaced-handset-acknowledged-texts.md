# 824. A replaced handset that was left on acknowledged texts that the member never got
**State:** fixed for a handset that its replacement or its ward can reach. Behind a cut, and on a market day for one that has missed its notices, the sender repairs it: [964](964-texts-taken-behind-a-cut.md).

It was recorded as a limit, and a model then showed it on real processes and in 14 storms.

## How it showed
Ann's new handset had taken the account over, and was off for half an hour. Bob wrote, the old handset acknowledged the text, and it never reached Ann.

## Cause
Nothing told an idle handset that it had been replaced. One that was found and switched on did ask, but took texts while it waited.

## Fix
- The replacement sends notices to [their common address](../shared-addresses.md), which the mesh takes to the other handset. A notice is an existing message, and only has the history read.
- A handset that may have missed them, since it was off or heard no relay, asks one witness when a text comes.
- Either way its texts wait unread in the node, so the post is unchanged. If it then stands down they are dropped, and their senders' probes find the holder.

A flood with a hint on every last hop was the plan on paper: 70 frames, 7 bytes on those hops for a month, and a table on every relay. The notices cost nothing that grows with the network.

## Tests
In `sim/tests/replacements`, four `a_replaced_handset_…_acknowledges_no_text` and `a_replacement_goes_on_telling_the_old_handset_after_it_resumes` failed before. `a_restarted_handset_that_is_cut_off_from_its_ward_…` is the control.
`a_replaced_handset_that_is_cut_off_with_the_sender_…` is expected to fail.

## Cost
With the old handset gone, the first six notices cost the relays -0.4 to 8.9 s, 4 s on average, in six valleys of 18 relays. That is the difference between two builds over two days, in which the recovery itself cost 43 to 75 s.
A handset that has started, or been out of reach, sends one question when its first text comes, and that text waits for the answer, five minutes at most. None is asked on a market day.

## What is left
A replaced handset H acknowledges a text only if, when it read it, no notice had reached it and one of these held:

1. It had been in reach of some relay since its ward last answered. So it is within a minute or two of the takeover, or the notices were lost, or the valley is split between the two. They also end if the replacement is off, or restarts with no mark.
2. It had heard no relay for 45 minutes, or had asked for five minutes in vain.
3. It was market day, or the relays were jammed, and it had not asked.
4. The one witness that answered had yet to hear of the takeover, or lied.

**No rule on H prevents 1 or 2, unless every ack waits for the ward.** Take a run A in which H and a sender S are cut off from the rest at time t, S writes, and H acknowledges before the cut heals.
Let B be the same, but that the member's replacement takes over just after t. That needs only five witnesses, and must not wait for H, which may be destroyed. H and S hear the same in both, so H acknowledges in B too.
So either that happens, or H acknowledges no text without word from three witnesses, which any five meet, that is later than the text. That is at least six more parcels for each text, which now takes two, and no acks at all in a village that has lost its relay.
A lease moves the line and does not remove it: the texts that H takes until it runs out are the same loss. Nor would either save the texts that H stored between its loss and the takeover.

**3 and 4 are prices, and not proofs.** Every handset that was switched on that morning would ask on market day, and three witnesses cost three times what one does.

**The argument is about preventing the ack, and does not rule out a repair.** S keeps what it has sent. It could send again whatever an earlier tenure acknowledged after the takeover, once H has stood down and says so, or the holder's challenge does.
That needs the reader's tenure under each ack's tag, the date of each ack at the sender, and a reader that can tell a text that it passed over from one that it stored. It was not built, since the post's rules of order were being rewritten.
It would still leave a sender who never writes again, beside an H that dies behind the cut.

## Review

A model, attacking the fix, found that the five minutes bound only the question. Once one witness has said that the account has moved on, texts wait until three answer, however long that is. That stays: to read them then would risk acknowledging texts on a handset that has been replaced.

It found no way round the proof for a true cut. But that is all that the proof covers: notices that are lost, or a replacement that is off while the ward is in reach, are prices and not impossibilities.
