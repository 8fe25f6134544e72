# Reading the code as an attacker

**Problem.** The storms play honest nodes that fail, and one scripted liar. Nobody had asked what a member with altered
firmware, a hostile clerk or a stolen relay would *choose* to say. A reader who wrote none of it went through the ledger,
the node and the hearing side of the mesh, up to `9828d5a`. Of the steward's crate only the charter's amendments and the
audit were read, and of the post only the seal. [docs/threats.md](../docs/threats.md) is what came out.

**No way was found to certify two orders at one number, pass a limit, change an outcome or cause a panic.**

## Found and fixed (`0107786`)

Each has a story in `crates/ledger/tests/stories/impostors.rs`, which was seen to fail first.

| what could be done | harm | cure |
|---|---|---|
| Repeat a waking witness's question with "I am waking" turned off. Peers then list no locks, and their tag did not cover that bit | Any member could make an emptied witness wake without its locks | The tag covers the question as it was heard |
| Get one order certified in two batches, and keep the later from the ward. Witnesses remembered its stamp only in memory, so after a restart their statement did not cover it | A blank payee **showed the payment twice** (1000 for 500). The ward would not have let it be spent | The stamp is saved when the lock is released |
| Replay a chain whose first order had lost its number, after the payer had signed the second again | Five locks on the third, which unlocking would force the payer to finish, even after a fence | A chain with any lapsed order gets no votes |
| Send junk in a member's name to their witnesses | The member's own allowance was used up, and they could not pay alone | A second allowance that takes the payer's signature. Evidence is always entered |
| Show a clerk a false certificate in a relay's name | It dropped its batch, ignored the true seal, and called the false one out | It verifies first |
| As a stolen relay, swallow each inquiry. They all visited all seven seats, and one false "locked" starts one | An account stayed locked for good | Two in five repeated inquiries leave two seats out |

A wrong guess: a vacancy's key is the point at infinity, which looked like a way to sign for it inside an aggregate.
The library refuses it. That now has a story too.

## Found and not fixed

| what can be done | why it stands |
|---|---|
| **Pose as a relay, and escape the airtime share.** Or pose as many devices, and draw long answers with short questions | Relays' frames and parcels' senders carry no proof. One for each hop would cost about two bytes a taker, which was not built or measured. So "a flooder gets no more than their share" holds only for one who floods under their own name |
| Forge an ack, a move, a seal, a nudge or "spoiled" | The same. Each costs a retry, or a few signature checks |
| As a stolen relay, swallow tours or widen every statement | Retries go another way only by chance. The steward replaces it |
| Grind a batch's 24-bit reference to match another's, since the clerk picks the stamp | It costs the other batch a try. It can also make an emptied witness take up the wrong lock, which the envelope already counts as a fault |
| Stamp a batch in the far future | The steward's audit fetches few of those, so it may report a gap that is not there. Refusing such stamps would make voting depend on clocks |
| Collect five keys of one old bench | Old certificates must verify for ever |

These were reasoned from the code and not played.
