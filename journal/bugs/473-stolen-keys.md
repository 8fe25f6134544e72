# 473. An upgrade was signed with no PIN, and what stolen keys can still do (K27 to K30)
**State:** the command is fixed. The rest is argued to be outside the design, and no fix was tried. **Found by** a model, reading the documents.

## How it showed
`harrow sign-release` read `steward.key` and signed. Every route of the API already took the steward's PIN, as `daemon/tests/nodes/doors.rs` now shows.

## Fix
On a handset with any PIN the command first opens the desk, through the running node, which counts wrong guesses.

## Tests
`signing an upgrade takes the steward's PIN` in `upgrade.test.js` failed before the fix.

## Cost
The handset must be running.

## What is left
**K28, the disk.** Whoever can read the folder has the key. Sealing it under the PIN leaves 10,000 guesses to one who holds the card, with nothing to count them, since the board has no secure element.
A locked handset must also sign and decrypt after a power cut. Recorded texts open because their keys are static, which is what lets the words alone recover a conversation.

**K27, the network key.** A new key would go to every member, and any member may be the forger. So changing it shuts out a known thief only, and strands each handset that was off. No promise rests on it.

**K29, five retired keys of one bench.** Their signatures are the very bytes that they could have made in office. A verifier that refuses them refuses a payment that was completed then, whose payee has been away since.
A cut-off that the next bench signs could narrow this for verifiers who have heard it. That is a new protocol, for five faults in a ward that bears two.

**K30, aggregators and acks.** A node that takes an order or a frame and drops it looks like one whose onward link is bad. A proof in the ack would not stop that, though it would stop acks in another's name.
