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

We first chose 120 s, with the first probe at 200 s so that a lost text would be repaired within five minutes. **That was
wrong.** The mesh loses about one text in 2,000, far too few to matter at p99, while each lone ack and probe costs a
frame on every hop. And a probe that crosses a slow ack draws a report, which slows the next ack. The whole `ordinary-day` had a
p99 of 845 s, and nearly half of the relays' airtime went on acks.

Three hours of its evening (17:00 to 20:00, 22,214 texts) under `harrow sim`, with the first mesh that worked (edc0cca and
the minutes after). One run each. These are settings of `src/pace.rs`; the first row is the code of 4740b78.

| hold, first probe | lone acks | probes | relay airtime | text p99 | acknowledged p50, p90 |
|---|---|---|---|---|---|
| 120 s, 200 s | 15,964 | 9,262 | 6,885 s | 1,086 s | 121 s, 899 s |
| 120 s, 600 s | 16,053 | 2,943 | 5,678 s | 638 s | 121 s, 444 s |
| 300 s, 900 s | 11,868 | 1,615 | 5,048 s | 461 s | 300 s, 459 s |
| 600 s, 1,800 s | 9,543 | 429 | 4,510 s | 301 s | 484 s, 696 s |
| 1,800 s, 3,600 s | 8,259 | 9 | 4,198 s | 190 s | 555 s, 1,866 s |
| the same, but 120 s and 840 s within a village | 13,106 | 36 | 4,291 s | 214 s | 121 s, 1,869 s |
| **by scarcity: from 30 s and 200 s, up to 180 s and 1,200 s within a village, and 1,200 s and 3,000 s farther** | | | 4,353 s | 219 s | 180 s, 1,264 s |

We chose the last. It gives up 4% of airtime against the cheapest row, so that a quiet valley shows "delivered" in half a minute
and a busy one still repairs a loss within the hour. Such losses make the worst wait: 3,116 s in that run.

## When the mesh is overloaded

`market-day` without payments, its texts from 07:00, stopped at noon (25,093 texts). The mesh of that hour (8fa399e) could not
carry them, so this shows only how the post behaves in a jam. About 8% of texts were reported missing and sent again, which
looked like waste. No cure helped:

| change | sent again | undelivered at noon | relay airtime |
|---|---|---|---|
| none: a gap is reported after 60 s | 2,092 | 3,796 | 6,800 s |
| wait up to 20 minutes before reporting a gap (77fd5f9) | 1,479 | 4,233 | 6,806 s |
| report a gap again when a further text comes | 2,166 | 3,860 | 6,818 s |
| pad a second copy, so that relays do not take it for the first | 2,027 | 3,861 | 6,825 s |

The last two were a line each, and were not committed. A second copy evidently often arrives before a first that is stuck or
dropped, and frees the texts behind it. The same run sent 8,900 probes, as errands that mostly just waited.

## Errands can starve

In `hamlet-rush` of that hour payments spent the relays to the end of the run, and no errand got through. Seeds 1 to 8 together:

| | stored but unacknowledged | undelivered | undelivered at noon in the jam above |
|---|---|---|---|
| acks and probes stay errands | 237 | 20 | 3,867 |
| every lone ack travels as a text | 110 | 22 | not run |
| every probe does | 12 | 12 | not run |
| **probes do once a text is 90 minutes old** | 58 | 18 | 4,094 |

We chose the last, so that the promise does not rest on spare airtime, and pay 6% more backlog in a jam for it. **Open:** six of
those eight runs still ended with texts unacknowledged or undelivered, five of them with payments unpaid too. Measure again once
payments no longer exhaust a hamlet's relays.

## One timeout

**Problem.** By the time of real starts the post had a dozen rules for putting probes off, and they still went too early. On a market day,
to 22:00, 10,261 probes drew 10,195 reports and 6,041 second copies. Probes and reports that travelled as texts took 1,624 s of the relays' airtime,
and pieces that their reader already had took 5,200 s of the 21,000 s that the post used.

Every wait is now a share of one timeout that doubles with the load, as it was in [the second design](second-texts.md). `market-day` from a real
start, stopped at 22:00, one run each. Texts are those sent while trading, and each row adds to the one above.

| | texts p50 / p90 | undelivered | unacknowledged | payments p50 / p99 |
|---|---|---|---|---|
| The old rules | 2,050 / 16,953 | 3,576 | 9,315 | 61 / 400 |
| One timeout, doubling with each 8% of load. An acknowledged text is taken back | 1,578 / 15,652 | 1,259 | 5,682 | 60 / 165 |
| In the square, only a text's last try waits for the common channel | 1,332 / 15,381 | 989 | 5,008 | 61 / 270 |
| Not kept: one blind try before a hand-out, which never reaches a stallholder | 1,204 / 14,626 | 968 | 4,789 | 61 / 168 |

Probes fell to 3,596 and second copies to 3,822. On one channel, 23,698 texts were undelivered at 22:00, against 26,780.

A relay's scarcity lags its queue by up to an hour, which is long for `hamlet-rush`. At 8%, 6 of 40 runs ended with a text undelivered or unacknowledged, and at 14%
3 did. The old rules left 3 of 20. We chose 14%.

Whole days at `bf1c0f8`, from a real start, one run each:

| | texts p50 / p90 / p99 | at the end |
|---|---|---|
| `market-day`, those sent while trading | 1,481 / 15,974 / 33,947 | Clean |
| The same, on a second draw | 1,261 / 18,632 / 39,057 | Clean |
| `market-day-outage`, those sent while trading | 2,009 / 31,291 / never | 3,404 undelivered, and 2,160 more unacknowledged |
| `ordinary-day`, with the old rules | 3 / 89 / 492 | Clean |
| `ordinary-day`, with one timeout | 3 / 91 / 460 | Clean |

After the outage four neighbouring relays at one end of the valley were still at 92% in the run's last four hours, and about 400 texts an hour were arriving. The cause was not found.

These did not help, before fences were shared, when the old rules gave a p90 of 17,793 s:

| change | texts' p90 | |
|---|---|---|
| Relays send short pieces, such as proofs, first | 16,798 | As many were undelivered at 20:00 |
| A gap waits up to 40 minutes before it is reported | 18,390 | |
| A busy common channel does not close the corners, with the new timeout | 16,647 | Payments' p90 was over 220 s in four runs of five, against 105 to 159 s |
| No handshakes at all, as a bound | 9,639 | |

**What binds.** Handshakes nearly double the p90, since a first text crosses the valley three times. They [cannot be skipped](second-texts.md#the-handshake-cannot-be-skipped).
Texts between villages wait for relays that keep their airtime for a rush. And the corners are overloaded: a traveller's first try there is new to its reader one time in ten.
