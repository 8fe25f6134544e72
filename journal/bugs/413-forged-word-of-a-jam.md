# 413. One forged frame every 45 minutes made the whole valley wait (K26, K34, bug 58)
**State:** fixed beyond the forger's earshot. The fix was undone for a while, since two tests failed with it. Those were [655](655-texts-by-hand-left-to-chance.md) and [656](656-three-doubters-halt-an-account.md). **Found by** a model reading the journal.

## How it showed
`forged_word_holds_up_the_rest_of_the_valley…` has a member in the west claim both jams and a market. The east believed it for all 1,440 minutes of a day.

## Cause
Relays passed on any word in a frame that had the network key's seal.

## Fix
[Attestation](../../docs/congestion.md#jams): the word also travels under each two relays' shared key, less often and with a longer life. A relay believes word without that for two hours in a day.
The word itself spreads as before, so a market's timing does not rest on the codes.

Considered, and not built:
- **A code on every telling** costs three bytes for each hearer in most frames.
- **The posers' forbidden code** finds a forger only after some thirty frames, which at this pace is a day.
- **A signed flood** needs repair, and a pairing on every handset. One that had missed it would send its repeats into a true jam.

At first a new word waited for each neighbour's next turn. On five whole days a true word was then unattested for up to 85 minutes of its 120. Attested at once, it took up to 18 minutes in seven market mornings.

## Tests
`mesh/tests/mesh/false_jams.rs`. Its first test failed on all 40 seeds. The others hold that a true jam is believed throughout, and that recorded codes attest nothing.

K34's two tests were renamed in d949a2bd, when they began to pass. `a_false_claim_of_a_jam_holds_a_backlogged_payer_for_one_slot_at_most` has the first one's very assertion.
`a_forged_line_holds_no_payment_for_over_an_hour…` is back under its name, with strained relays too, and passes.

## Cost
Frames with word of a jam have changed. By calculation, the codes take 0.4% of the budget of a relay with seven neighbours, while there is a market or a jam.

## What is left
A handset in the forger's earshot still believes it, where that radio could as well jam it. `a_false_claim_of_a_jam_does_not_hold_up_a_link` stays expected to fail.
A forger can stretch a true word by up to five hours, and call a true market large. A stolen relay's word is attested.
