# 90. One liar that forged senders could pass an old backup as current
**State:** fixed.
## How it showed
In a review of [bug 20](20-abandoned-payments.md). One device answered all five of a handset's questions, each in the name of the witness that was asked. An old disk then showed 0 as checked, where the balance was 700.
It could do the same by answering the witnesses' questions to another ward.
## Cause
An answer only echoed its question's nonce, which anyone on the way can read, and past the first relay a parcel's sender is only a claim. So five opinions could all be one liar's.
## Fix
`Summary` and `Paid` carry a tag in the nonce's place, under a key that only the two who speak share (`Summary::tag`, and `paid_tag` in `witness/summaries.rs`).
It covers the question too, or a liar could alter that on its way, and have a witness answer from old totals. A replacement's lease ([bug 33](33-stale-balances.md)) is renewed only by the seat that it asked.
A handset that knows that its key has been moved could not check the tags, so it no longer asks.
## Tests
`one_liar_that_forges_senders_does_not_pass_an_old_backup_as_current` in `stories/restarting_handsets.rs` tries all three ways.
Two tests there forged summaries with no key. They now make them with the lying witnesses' own keys, and demand the same as before.
## Cost
The two messages are as long as before, but do not work with older builds. Each takes one X25519 at either end.
A handset that has missed the replacement of a witness gets no summary from that seat until it has the amendment.
On `market-day`, stopped at 07:00, with seeds 1 and 2, the relays sent for 4,774 and 4,696 s, against 4,694 and 4,748 s without tags. Balances still unchecked were 386 and 234, against 272 and 303.
## Review
A second reader went through the code, and found no way to replay an answer, alter a question, or answer for another seat or ward.
A liar on the way can still swallow questions, which leaves a balance unchecked and not wrong.
A second reader found the two changed tests as strict as before. Their forgeries now pass the tag, so they still reach what they test.
