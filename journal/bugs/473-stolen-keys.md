# 473. An upgrade was signed with no PIN, and what stolen keys can still do (K27 to K30)
**State:** the command is fixed. The rest is outside the design, as `docs/threats.md` says, and no fix was tried. **Found by** a model, reading the documents.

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

## Review
A second reader checked the four arguments, by reading alone. None is a proof that nothing could be done. Each remedy is a new protocol or new hardware.
- **K27** stands. The argument leaves out that a thief also goes on reading payers, payees and sums.
- **K28** stands for a PIN. The steward's key could be sealed under the recovery words, but the same key tags every question to a relay. So after a power cut no alarm would be heard, and no audit kept, until the words were typed. It would take a second key in the charter.
- **K29** stands. A relay could erase its key on hearing that it has been replaced, but relays are replaced because they are dead or stolen, and a retired steward's key could then destroy a sound one.
- **K30** stands for delay. Backdating can do more than delay, and that stays a known issue ([450](450-a-young-request-was-not-held.md)).
- **A false access point** serves the page itself, so no code of the handset's runs, and no test of it could ever pass. It is now listed with these.
