# Texts that survive restores

**Problem.** A text must arrive once and in order although either handset may be put back to an old disk, or go blank,
without knowing it. Every byte of the cure is paid on about four hops, 100,000 times a day. The rules that came out are
in `docs/texts.md`.

## Designs set aside

These fell to a counterexample on paper, and were not built.

| design | what breaks it |
|---|---|
| A counter for each pair, saved on disk | A restored sender's new text reuses a number, is dropped as a repeat, and is acknowledged |
| A hash chain over the texts, saved on disk | It catches that fork. But a member who says "ok" again after a restore makes the same link, and loses the text |
| An epoch from the clock at each start | Safety would rest on the clock, and the epoch costs bytes on every text |
| Trusting the recipient's disk for which life it was listening to | Restore it, replay a parcel of an older life that never arrived, and that is stored after a newer text that the member has already read |
| Remembering only the texts in the inbox | A blank recipient stores text 2. The sender goes back to a backup with text 1 unacknowledged, and 1 lands behind 2. Hence lineages |

What we built (4740b78) keeps no session on disk at all. It costs a challenge (9 bytes) and a proof (10 to 14, and 5 for each
further life) for each direction of each conversation after a restart, and nothing between founding handsets. The text that
set off the challenge is held, not sent twice.

## Evidence

`tests/hostile.rs` plays 400 random steps a seed, with the promise checked at every text stored and every ack. It runs
3,000 seeds in about 10 s. Seeds 0 to 100,000 were clean at fa3a9e0. It passed at its first run, which proves little, so we
planted bugs in turn. It caught all twelve:

| bug | first seed to fail |
|---|---|
| A restarted recipient listens to the founding life unasked | 2 |
| The nonce is kept after a proof | 24 |
| A restart keeps the founding life | 1 |
| What was reached is not saved | 0 |
| What was reached is noted for the text's own life only | 33 |
| Marks name no life | 1 |
| A probe does not pass over acknowledged texts | 1 |
| A probe passes over unacknowledged ones | 0 |
| An ack covers texts that came early | 0 |
| The tag is not checked | 0 |
| One key serves both directions | 2 |
| Probing stops after one probe | 17 |

It never restores a backup from before a handset was lost, which is the case that `docs/texts.md` lists as beyond reach.

## How long an ack waits

Lone acks for each text, from replaying the times of `ordinary-day`'s texts with instant delivery:

| hold | 0 | 30 s | 60 s | 120 s | 180 s | 300 s | 600 s |
|---|---|---|---|---|---|---|---|
| lone acks | 1.00 | 0.93 | 0.85 | 0.72 | 0.63 | 0.52 | 0.41 |

Longer is cheaper, but the first probe has to come after the hold, and a lost text should be repaired within five minutes.
That leaves 120 s, with the probe at 200 s.
