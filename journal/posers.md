# Members who pose as relays

**Problem.** Every member has the network key. Shares were charged only to frames that said they came from a handset, so altered firmware
could speak as a relay and have all that it sent carried across the valley. Relay airtime is what the exchange runs out of, so a cure must cost next to nothing when nobody cheats.

| option | cost with no cheat | verdict |
|---|---|---|
| A handset's 16-bit proof, for each relay that a relay names | About 4 bytes a frame | Too dear |
| Four bits for each | About 1 byte | Leaves out what is said aloud, and a witness answers that with whole certificates |
| A bound on what is taken in one relay's name | None | The bound is a whole relay's airtime for each name, and the poser can use up the true relay's |
| A proof in one frame of 64, picked by a shared key | 2 bits | A full frame has no room for it, and a poser sends only full ones |
| The true relay *avoids* one code in 32, by stamping its frame a tick later | 1 bit, to say that a relay is wary | Built |

Only the last was built. A true relay tries about two stamps a frame, at one hash for each hearer. Once a hearer is wary its neighbours
spend a byte a frame on it for a day, which is the most that a poser can add to honest traffic.

A wary relay does not refuse frames without a code outright, but gives them one member's share between them. Otherwise a relay that had
yet to hear of its neighbour's new key could never be told of it.

In the story (`mesh/tests/mesh/faults.rs`) the poser is held under a member's share plus thirty frames on ten draws of luck, and the true relay's texts all arrive.
Without the check it gets 154 frames through on the first.

**Not cured.** Frames with only acks in them are not checked. Handsets cannot tell a poser. A relay forgets that it was wary when it restarts.
A stolen relay is no poser, and has no share.
