# Time by radio

**The problem.** A frame's nonce was its speaker's clock, which the hearer rebuilt from a 12-bit stamp. So a handset that was 64 s out
could neither hear nor be heard, and said nothing of it. With handsets' clocks up to two minutes out, 11,212 payments were still unpaid at 15:00 on market day.
A clock that was set back also repeated nonces.

It was built twice: for the second design (`303cc59`), and then for the first, which stayed in service (`crates/mesh/src/clock.rs`).

## The seal

| option | why, or why not |
|---|---|
| AES-CCM with the radio's time as the nonce | Whoever sets the time could make a nonce repeat |
| No time in the frame at all | The second design. No clock can silence a node, but a recorded frame opens for ever |
| **SIV with keyed BLAKE3, and the date under the tag** | Chosen for the first design. There is no nonce, the frame is no longer, and a late replay still fails |

## Learning the time

| option | why, or why not |
|---|---|
| The whole time in each relay's report | The second design, at 33 bits a report. The first has no reports, and a recorded one would set the time back |
| **Each frame's stamp is a vote, and a node takes the median** | Chosen. It costs nothing, but serves only a node that is within a minute |
| **Try a frame at four cycles of the stamp either way** | Chosen for handsets that have heard no relay. On a rough day 28% are over a minute out, and would all ask at once |
| **A question with a challenge, which every relay in earshot answers** | Chosen for the rest. The answers come together, so one liar among them is outvoted at once |
| Run the whole node on the radio's time | Not built. A step back would stop every timer, and a step forward would refill the duty budget |

So the ledger has two times: `Turn::now` for timers, and `Turn::date` for whatever is compared with a batch's stamp.

## What failed

- **Relays repeat each other, so a bias adds up.** A relay therefore stops a second short of the median. In the second design a relay that had lost the date did so too,
  and eleven such dragged the one good clock more than 15 s towards zero in an hour. Only a relay with a date of its own stops short now.
- **A relay with a wrong clock stayed cut off,** since most relays send no beacons and it heard nothing that it could fail to open. One that has read no other for two minutes after a restart now asks,
  and goes on asking until another agrees with it.

## Figures

The reference market day, played to noon, one run each, before links were measured. Waits are payments' p50 and p90, in seconds.

| | p50 | p90 |
|---|---|---|
| true clocks | 62 | 103 |
| the clocks of `--rough`, with half of the handsets off overnight and a true survey | 67 | 145 |
| of those, payers who were on all night and whose clock was within 64 s | 65 | 130 |
| the same, over 64 s behind; over 64 s ahead; with the date lost | 69; 68; 69 | 132; 126; 151 |

`crates/mesh/tests/mesh/clock.rs` has the two minutes, the liar and the recordings. The swarm starts nodes with dates that are decades out, and has a relay lie in its answers.

## Limits

- Votes are not proven. A member who poses as several relays, or an outsider who replays several relays' frames up to a minute late where they were not heard, can move a node's date.
- A handset that hears only a liar and one honest relay may side with the liar.
- Times that a handset shows are by its own clock. Its home page says so when that is over two minutes out.
- The first design's frame has no version. The second's has one, with a rule for upgrades, in network.md (`docs/network.md` at `d44d5b49`).
