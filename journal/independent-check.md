# The independent check

By a reviewer who wrote none of the system. [docs/promises.md](../docs/promises.md) lists the promises and says how to run this.

**No run broke a rule of safety for money or texts, but in [the last round](#round-six) the ordeal's second seed failed, as did 5 of the swarm's 14,512 seeds. When it was repeated, the third seed failed too.** A ward under
moderate load and faults can stay jammed for so long that texts are still on their way six hours after the last fault. The load, faults and deadline were not eased for that.
[dry-wards.md](dry-wards.md) has what was done. A full market day in a storm [is not clean](market-storms.md).

## The ordeal

`tests/ordeal` drives 54 or 58 real processes at 50 times life: 40 members, two of whom also pay from a second device. Each run has
60 drawn faults (kill, pause, wipe, restore), one ward losing power all at once, and a cut through a ward every 25 minutes.
One relay of each ward may forget. Half of the payments fall in a rush. Six hours after the last fault, all must be over.

| run | options | wards |
|---|---|---|
| A | `--seed 1`: 400 payments and 300 texts in 90 minutes | 1 |
| B | `--seed 2` | 1 |
| C | `--seed 3 --relays 24 --payments 120 --texts 150` | 2 |
| D | `--seed 4 --relays 24 --payments 200 --texts 150 --minutes 180` | 2 |

C and D were added once A and B had jammed, to see more payments through and across wards. *Unfinished* counts payments
still pending and certificates that never reached their payee. Wherever there are some, the final balances disagree as well.

| commit | run | answers | certificates (with a chain) | payments certified | safety broken | stale balances | unfinished | texts not acked |
|---|---|---|---|---|---|---|---|---|
| 685bb2f | A | 269,027 | 41 (18) | 126 | 0 | **23** | **139** | **10** |
| 685bb2f | B | 270,906 | 28 (9) | 76 | 0 | **6** | **252** | **31** |
| 08d4cec | C | 260,255 | 44 (13) | 81 | 0 | **31** | 0 | 0 |
| 08d4cec | D | 325,578 | 60 (20) | 99 | 0 | **7** | **85** | **4** |
| eb78479 | C | 151,522 | 50 (14) | 85 | 0 | 0 | 0 | 0 |
| **7c279b7** | A | 187,975 | 67 (36) | 213 | 0 | 0 | 0 | 0 |
| **7c279b7** | B | 271,947 | 62 (31) | 194 | 0 | 0 | **91** | **29** |
| **7c279b7** | C | 120,031 | 44 (14) | 84 | 0 | 0 | 0 | 0 |
| **7c279b7** | D | 229,779 | 83 (28) | 166 | 0 | 0 | 0 | 0 |

The first four rows are round one, and the last four round two, after the last fix. Each was run once. **B still failed.**
A, C and D settled 3.7, 1.8 and 3.3 hours after their last faults. At 7c279b7 the model check, the swarm and the stories pass too.

Every certificate passed `harrow-verifier`, which was written from `docs/protocol.md` before any of the ledger was read, on
`bls12_381`. It needed nothing that the document does not say.

**The checker can fail.** After each run its 18 checks are given a forged record each, and all noticed in every run above but the last B, where 16 did.
Two forgeries there were badly aimed. With those mended, all 18 notice on the same record.
A build with three planted bugs (a quorum of four, a taking not saved, a text acked and not stored) broke four of the checks.

## What it found

1. **A wiped or restored handset listed a wrong balance**, often 0, in `/v1/balances` and `harrow balance`, with no warning.
   It now answers `null` until the witnesses have borne the balance out (8ad4379).
2. **Jams that outlast six hours.** They replay in the simulator, and B's did at 08d4cec with its faults taken out. With them, at 4905315,
   three of seven witnesses woke in the six hours after their ward lost power: tours that could not get five votes took
   the airtime that catching up needed. The swarm has 4 to 14 payments a seed, and so cannot see this.
   Forbidding a waking seat to begin a trip was better in four scenarios of seven and worse in B's, and was not kept.
3. **An `id` is known only to the disk that took it**, so a request repeated after a restore is a new payment. The API's page now says so.
4. Three nodes died without a word in the first A and B. They were the three that were frozen when the shell that had started
   the runs ended. Later runs were detached from it, and none died. The cause was not proved.

From reading, and since mended: a guest's `/v1/account` called its balance checked though it may know of no takings, and a *lapsed* request showed as
pending for ever. Sparing younger ones still rests on clocks that are right to a day. Nothing else was seen in one reading of the closing of the books.

## The simulator

Nodes get only bytes, a tuning and an SNR from the medium. What they share is read-only, but for a cache of signature checks
that is keyed by the whole question. No leak of events, places or faults was found. It is kinder than a valley in that the
survey is the medium's own table, computing and syncing take no time, and clocks do not drift. [Its page](../docs/simulator.md) says so.

## Changes to fault tests

| change | as strict as before? |
|---|---|
| `release_after` rewritten (675ae61) | Stricter: it now asserts how many voted |
| The false-signature story waits for a roll call and 90 s (af80c53) | **No**: it had been 50 s from keying in. That deadline is back, and is met |
| Damage comes as power returns (f95bd00) | Yes for the relay, but no audit meets a damaged disk now. Nothing asserted that the damage was noticed, and now the simulator does |
| A certificate on disk stands for a lock (a8637f8) | A little less, and soundly: a witness that holds it can never vote at that number again |
| A chained vote counts as on disk (23b0b77) | **No**: it excused an unsaved vote in any round. Now only in the first. Rival chained votes still count only once they become locks |
| The curb's probe may arrive after the pardon (951bf41) | Less, and soundly: it is then lawful. A probe certified under the curb and delivered 1.5 hours late would pass |
| The wiped-witness story switches the fifth witness off (838749c) | **No.** Without that line it fails: after a key is moved, a wiped witness can wake without a lock that three peers hold. The fault envelope allows it. Not mended |

The three tightenings are e721e69, and have had no second reader. The last row has since been mended in the system, and the line is out of the story again.

The swarm's watch on waking witnesses (85d9ec8 to f8ec0e4) was read by someone who did not write it. It excuses a saved vote only if that
same first-round vote is already on the disk as part of a chain, and forgets the excuse on a wipe, a restore, a lapse or a settling. It counts new chained votes, which the old one
missed. It is weaker in one case: a waking witness that *repeats* a chained vote is not noticed, and a repeat breaks no lock. If a chain's
certificates arrive out of order it can raise a false alarm. One reading of `witness/closing.rs` and `copying.rs` found nothing.

## Round three: reading what has changed since

By another reviewer, who also wrote none of it, from 7c279b7 to 0052726. The ordeal was not run. Each finding was first shown by a test.

| finding | now |
|---|---|
| **A cheat could make a clerk panic.** Sixteen short offers filled its tray to 64 orders, and its owner's next payment made 65 | Mended: the batch is split |
| One `Cry` with a false signature made every relay in earshot drop a batch's true seal for 15 minutes | Mended: relays verify it |
| A waking witness with a short log was not told of a record that shared its 24-bit name with one that it held. By our sums, up to one such waking in 200 on a log of 2,000 | Mended |
| Each forged `Spoiled` made a clerk check every order again, a minute's work for a handset | Mended: once for a batch |
| A clerk that said `Delayed` was believed for as long as the ward seemed slow, which it can forge | Now an hour at most. It can then take the order again |
| **A forged `Departed` every 30 s kept a ward's batch waiting for all of four hours.** One every 120 s did not | **Open.** A limit on the wait would also empty a true queue onto dry relays, and `Departed` has no room for a proof |
| A hundred `Missed` drew a hundred certificates from a stallholder, and a hundred `WantReceipt` as many parcels for the relays | **Open** |
| A payer who hides a certificate, and signs that all were receipted, gets a receipt for it 40 days on that the till never counts | **Open**, and in the documents. The payer has paid all the same |

The open ones are in [the threat model](../docs/threats.md#in-a-market). With the mends, two market days gave the same figures as without, to an hour after the rush.
Nothing in the simulator's new threads or its cache tells a node more than before. No new table that strangers can fill was found to lack a bound.

**The mesh's stories on 400 seeds**, where they usually have 40: 14 failures, in seven stories.

| story | seeds | why |
|---|---|---|
| A clerk who has just arrived | 46, 389 | **A bug.** It chooses where to listen for its seal when it sends, before it knows that it is at the market. A cure passed both seeds. But five market days of five then had a longer tail (the 200th slowest wait 4% to 110% longer), perhaps by chance, so it was taken out |
| The same, and a guest away from home | 102; 86, 160, 341, 370, 372 | **A weakness.** After one hail that draws no answer it goes on trying its home relay. The parcel is handed back within about four minutes, or arrives late |
| A hollow, a handset that is off, a village without its relay | 123, 326; 362; 376 | A run of bad luck on the last hop. Three arrived 6 to 72 minutes late, and one was dropped, as the mesh may |
| The longest parcel; two visitors | 391; 397 | A parcel was lost, and a relay was used. Not traced |

| change to a fault test | as strict as before? |
|---|---|
| `with_an_open_vote` waits 15 s for 5 | Yes, and it is no longer needed, so it is 5 again |
| `nobody_can_wake_an_emptied_witness` keeps the tour held up | Yes. It fails if the tag does not cover `is_waking`, or if locks are not taken up |
| The wiped-witness story leaves the fifth witness on | Stricter. It fails if locks are not taken up |
| `make_trade_brisk`, and the story of a shared certificate | Yes: only the staging changed, and the false-signature story keeps its 50 s |
| The story of a chain | **No**: it no longer lengthened an order that was waiting for its batch. The old story passes, and is back beside the new |
| The `frames` fuzzer lets a node's own frame be a copy | Yes: only a copy that its frame asked for |
| The swarm's watch on waking witnesses | It does miss a repeated vote, since it sees only writes. A story now watches what is said |
| Texts by hand on 12 days of 20, for 14 | **No.** It is 14 again for the way to market (94 days of 100), and 140 of 200 for the way home (76 of 100) |

New stories hold the line, two clerks in a room, receipts, a batch sent again, supplies, spent seals, the gate for texts, its hang, and a lapsed payment.
Each failed when its mechanism was broken by hand. Echoes, takers and texts by hand were read and not attacked by a test.

## Round four: the final code

By a third reviewer, who wrote none of what was reviewed: 8dd46cc to 38e4901. The two mends below are the reviewer's own, and have had no second reader.

**The runs**, all at 38e4901, after the last fix, and each made once. E is `--seed 3`, with one ward and A's load.

| run | answers | certificates (with a chain; from a later round) | payments certified | checks kept, forgeries noticed | settled after the last fault |
|---|---|---|---|---|---|
| A | 179,776 | 71 (32; 10) | 227 | 18 of 18, 18 | 3.5 h |
| B | 236,177 | 81 (42; 3) | 227 | 18 of 18, 18 | **5.0 h** |
| C | 121,486 | 53 (12; 0) | 87 | 18 of 18, 18 | 1.8 h |
| D | 184,247 | 107 (30; 0) | 168 | 18 of 18, 18 | 2.1 h |
| E | 241,601 | 82 (53; 7) | 284 | 18 of 18, 18 | **5.2 h** |

Earlier in the round B passed at 6db9e93 (4.7 h) and A at b71f17a (2.8 h). The machine's timing is not fixed by the seed, so B or E may yet miss the six hours.

| also | result |
|---|---|
| The swarm, seeds 1 to 10,000 | All pass: 146,166 numbers, 1,174 split, 1,683 in a later round |
| With a steward, 1 to 500; for ten days, 1 to 20 | All pass. Books were closed 61 times |
| The model check, with both long checks | Safe, and always settles: 144,612,272 states (16 min), and 1,198,774,720 sets of votes (47 min of processor time) |
| `hamlet-storm` under `check_run.py`: 1 to 100 in `sim`, 1 to 3 in `cluster` at speed 25 | All clean, with no affordable payment unpaid |
| `market-hour` with 60 faults in its rush, in `sim` | Clean, and all paid: p50 306 s, p99 2,716 s |
| `.ci/run`, with the 21 tests in a browser | Passes |
| The fuzzers `frames`, `ledger`, `post` and `steward`, from the earlier corpora | Ten million inputs each, and nothing found. `ledger` is now sometimes in a crowd, and has 11,290 edges for 9,010. `client`, `compression` and `radios` were not run |

**From reading.** No way was found to lose a held payment or pay it twice, or to have a round-up give a receipt for what is not stored.

| finding | now |
|---|---|
| **A release waited behind an earlier payment that was held**, for an hour or up to two days | Mended, with a story |
| A held payment was shown as asking the witnesses for the balance | Mended: it waits for the `market` |
| The steward's fuzzer no longer compiled, which would have failed `.ci/run` | Mended |
| **A forged line holds a payment that is taken home** for an hour, five on a narrow band, and up to two days past pressed relays. A story shows the hour. By our sums one frame does it, if it is the last that the payer hears. For two days that handset then tries any silent payee only hourly, as it does after a true overload | **Open** |
| A relay denies only first-hand word that it is gone. Forged as older, the word goes round for up to six minutes | **Open**. Not tried |
| One who keeps asking a witness for a market's certificate keeps that witness from telling anyone else there | **Open**. Not tried |

The open ones only delay, and are in [the threat model](../docs/threats.md). A forged `Departed`, open in round three, now holds a batch for a quarter of an hour at most.

**The batch's new format** was put into the verifier by the one who designed it. Those lines follow from the document, and were left. As a check, a throwaway third parser
was written to the document, by someone who had by then seen both others. It agreed with the verifier on 343 certificates with 5,709 certified orders, which had every rung,
every scale and both values of `rare`. None had a `base`, or heeded a limit.

New stories hold a tour that is handed back, a round-up, a certificate sent back, and holds on a wide band. Each failed when its mechanism was broken by hand.

| change to a fault test | as strict as before? |
|---|---|
| `a_recording_is_not_echoed_again` picks its recording from two sendings | Yes: it now demands that those very bytes were echoed, and fails without the guard |
| The story of asides asks what reserve is left (359258b) | Stricter in that, and it fails without the reserve. But it sent one answer for four, so the old demands are back beside the new |
| A narrow market's story has both payers join one batch (42a3623) | Yes: only the staging changed |

## Round five

By a fourth reviewer, on what was added after e160578. The mends are the reviewer's own, and have had no second reader.
The ordeal now has sales and refunds (`--sales`), with four more checks and their forgeries. C here has 60 sales and A has 30, each beside a decoy at its price.

| commit | run | answers | payments certified | sales shown paid; refunds completed | checks kept | settled after the last fault |
|---|---|---|---|---|---|---|
| b4c582c | A | 242,792 | 249 | 11; 2 | 22 of 22 | 5.0 h |
| b4c582c | C | 179,609 | 146 | 35; 16 | 22 of 22 | 3.3 h |
| 229851b | A | 252,383 | 256 | 9; 5 | 22 of 22 | 5.2 h |
| 229851b | B | 268,365 | 220 | | **17 of 18** | **not in 6 h** |
| 229851b | C, from a real start | 198,484 | 126 | 26; 7 | 22 of 22 | 3.7 h |
| 48c4889 | A | 255,481 | 247 | 12; 3 | 22 of 22 | 5.3 h |
| 48c4889 | B | 268,237 | | | **27 texts unacknowledged, one balance unchecked** | **not in 6 h** |
| 48c4889 | C | 179,402 | | | 22 of 22 | 3.2 h |
| 39e4dd1, the round's last change | A | 243,845 | 260 | 9; 3 | 22 of 22 | 4.9 h |
| 39e4dd1 | B | 269,260 | 223 | | **16 of 18: three texts not delivered, one balance unchecked** | **not in 6 h** |
| 39e4dd1 | C, from a real start | 167,326 | 134 | 29; 11 | 22 of 22 | 2.9 h |

**B failed, and that is not mended.** Its ward was jammed for nearly five hours. One text was stored 5.7 hours after the last fault, and its ack had not come back at six.

| finding | now |
|---|---|
| **A restart could give a curbed payment its third vote**, so that it reached a member who had left, or beat a freeze | Mended: [three peers](growing-the-exchange.md#leaving) |
| **Two witnesses that had only been cut off passed an old backup as current.** It showed an old balance as checked | Mended: three summaries. On one run each of `market-day`, relays sent for 45,443 s against 44,221 s, and payments' p99 was 661 s against 573 s |
| A relay beside an added one took a wrong guess at their link for weather, and forwarded nothing for good | Mended for guessed links. A founding survey that is as far out on a relay's only strong link would do the same |
| With two dead witnesses, a statement was asked for about hourly and could take all night. A handset whose relays were never idle never checked its disk | Mended |
| With dead relays, parcels for a handset that has moved may never reach it (`--deaths`, seeds 2545 and 3988 at 229851b). The payment stays pending | **Open** |

| change to a fault test | as strict as before? |
|---|---|
| `witnesses_split_four_to_three` makes its split from a copied disk | Yes: it still demands an admitted split. A new guest racing the member's handset had lost its test, and has one again |
| `model/proofs.rs` checks round by round | Stricter: that implies the old claim |
| `a_machine_that_dies` excuses unchecked balances | Stricter: the old command succeeded whatever was broken |
| `no_count_of_texts_holds_up` for `a_full_inbox` | Yes: the old one demanded the stall. The new passes the old limit, and checks the order |
| A household's inbox is listed in order of arrival | Yes: as exact, and no order is promised between senders |
| The till's table pairs by link | Yes: the old one demanded the wrong sale. Its row for a long outage is back. A cancelled or lapsed sale can now be paid |
| A newcomer's first text, in the browser, stayed on one handset | **No**: it never went on the air. The text across the valley is back, and passed 15 runs of 15 |

## Round six

By a fifth reviewer, on 4ad6d6d to 9a334ba: shared fences, greetings, cached summaries, the time by radio, seals with no nonce and measured links.
Each mend was first shown by a failing story. They are the reviewer's own, and have had no second reader.

| finding | now |
|---|---|
| **A restored or blank till whose clock was behind, or had lost the date, refunded a taking twice.** It compared times from two clocks. Until the time came by radio, such a handset could not talk | Mended |
| **An old backup showed a stale balance as checked,** when it took a forgotten payment in the summaries for its own shared fence | Mended |
| **A false date by radio made a ward close its books early,** which the rule for lapsed requests cannot allow | Mended for a date that is set ahead, and after this round for one that is set back |
| A request that was keyed in under a clock days ahead looks that much younger after a restore, and so may be paid again where it should lapse | **Open**. From reading, and not tried |
| A sale that was opened before the till's clock went back is not shown as paid, though its payment is | **Open**. From reading, and not tried |

Nothing was found in greetings, the seal or measured links, which were only read.

**The ordeal**, at 9a334ba, after the last fix, side by side and once each. C is from a real start, and has the new `--wrong-clocks`.

| run | answers | payments certified | checks kept | settled after the last fault |
|---|---|---|---|---|
| A, with 30 sales | 244,919 | 246 | 22 of 22 | 5.0 h |
| B | 267,195 | 231 | **16 of 18: 24 texts not delivered, and one payer without a receipt** | **not in 6 h** |
| E | 260,343 | 276 | 18 of 18 | 5.8 h |
| C, with 60 sales | 182,789 | 127 | 22 of 22 | 3.4 h |

Every forgery was noticed. Earlier in the round, **A failed too**, at 4a4bec2 on a busy machine, with 36 texts and one sale's link undelivered. The jam is not new: of 16 simulated
runs with A's load, 4ad6d6d and b0dd128 both failed the same two (`harrow draw S --seed 2 --relays 20 --members 40 --minutes 90 --payments 400 --texts 300 --faults 60`, and seed 15).

**The swarm**, at 9a334ba. No failure is a wrong answer, and none is mended.

| seeds | passed | what failed |
|---|---|---|
| 1 to 10,000 | 9,999 | 5830: with a lying witness, a handset was still asking for statements |
| `--deaths`, 1 to 3,000 | 2,998 | 295: a coin took 35 minutes, so its payee, who has no credit, was refused the next. 728: a handset was still retrying, and why was not traced |
| `--growth`, 1 to 1,000 | 999 | 119: a handset that restarted two hours before the end was in the middle of a scrub. 4ad6d6d fails 2 of its first 300 |
| `--steward`, 1 to 500 | 499 | 192: a coin took 51 minutes, as in 295, and why was not traced |
| `--days 10`, 1 to 12 | 12 | |

**Shared fences** need a ward of 100, which neither has. So they were tried in scratch builds in which every ward shares one every five minutes. Those passed the ordeal's C,
2,300 seeds of the swarm, 700 with `--deaths`, 700 with `--steward`, and 199 of 200 with `--growth`, where one handset had not settled. With the true limits, at b0dd128,
30 simulated valleys of 120 members and 60 faults each kept every promise. None of these runs showed the three mended faults.

| change to a fault test | as strict as before? |
|---|---|
| The audit's story looks at the witness before the audit is finished (9be2f83) | **No**: nothing showed that a finished audit still names one. That is back, with a witness that stops before it is asked again |
| A payment beyond the disk's funds, in a market (b0fb29e, 6254377) | The rule changed: it is now refused within ten minutes. It still may cost no statement |
| The `frames` fuzzer does not open a node's own questions and answers about the time | Yes, for every other frame |
| The swarm has lost dates and a relay that lies about the time | Stricter |

**Repeated at ee88c15,** after two more changes (418c7be and 699d137), by a sixth reviewer. The runs were side by side and once each, on a machine that was overloaded for their first minutes.

| run | answers | payments certified | checks kept | settled after the last fault |
|---|---|---|---|---|
| A, with 30 sales | 247,170 | 267 | 22 of 22 | 5.1 h |
| B | 268,559 | 226 | **17 of 18: 12 texts not delivered** | **not in 6 h** |
| E | 268,332 | 291 | **17 of 18: one payer without a receipt** | **not in 6 h** |

Every forgery was noticed. The swarm passed 3,000 of 3,000 seeds, 998 of 1,000 with `--deaths` (295 and 728 again), and 399 of 400 with `--growth` (119 again).

Those two changes and this round's mends have now had a second reader. The story that replaced `in_a_market_such_a_payment_first_waits` is as strict, given the new rule:
the one `Submit` that it no longer forbids is the refusal itself. Two mends are incomplete, and each gap was shown by a scratch story:

| finding | now |
|---|---|
| **An old backup still shows a stale balance as checked,** if it has signed a new payment at a forgotten payment's number, and summaries get through while its batches do not. The mend covers only a fence. It showed 0 for -20 until the batches got through, and nothing was paid twice | **Open**. With `awaits_fence` true of any signed order, it is gone and the ledger's stories pass |
| **A blank till refunds a taking twice if the payer had it stamped ahead,** here by 20 hours, and shows it again, and the stallholder asks for the refund again. [The fault envelope](../docs/safety.md#the-fault-envelope) admits this for sales, and not for refunds | **Open** |

## Release 0.2.0

Two rounds of `tests/outside` and the ordeal, on a shared machine of 32 cores whose load was 17 to 91. [PROMISES.md](../tests/outside/PROMISES.md) has each promise's verdict.

| version | seed | outside | ordeal, with `--sales 30` |
|---|---|---|---|
| f365fbd3 | 13103 | New: M9. Known: M4, M6, M9, B1, B6, T3, T4 | 21 of 22 kept, at rest after 5.0 hours. A paused handset ended by SIGHUP, as the shell that began the run exited. The program has no code that sends that signal |
| a3299287 | 13217 | New: B6, B1, M9. Known: the same seven | All 22 kept, at rest after 5.9 of the 6 hours allowed. Earlier versions took 3.5 to 5.0, on other seeds |

In the first round one handset, whose files were put back, released nine waiting payments unasked. A later payment, which the copy lacked, had passed them and was taken for a rival's. a3299287 mends that, with a test. The storm was not played again on that seed.

**The upgrade from 0.1.0** kept every promise in both rounds: all nodes at once with payments half done, and node by node in a storm over two wards. 0.1.0's verifier accepted 4 of one storm's 54 new certificates.

**Other routes to 0.1.0's faults.** Behind 100 admissions, payments were stopped five minutes after a freeze, after a freeze, thaw and freeze, after a lower limit, and after every relay had restarted.
At 27387b97 a payment over a limit that had been raised and then lowered was neither paid nor refused in the hour that it was watched. A desk that was cut off called nothing in force, and restored tills refunded no more than the taking.

### The third round

At e7a030a4, with seed 13331, the dropped check (B6) did not recur. Three breaches were not in `known.py`:

| promise | play | what the record shows |
|---|---|---|
| B1 | `payee_restarts_while_the_paying_ward_is_down` | As before: a stale balance is called checked, under a true date |
| R1 | `lost_handset_comes_back_with_a_pending_payment` | The payee had both the lost handset's payment and the second one. The replacement had finished the first, at number 1, before it made the second, at number 3. The first certificate reached the payee 107 s after the second, so the story took it for unpaid. A member who goes by the till would do the same |
| M6 | `storm_with_an_upgrade` | The audit was refused, as 0.1.0's program met a database in format 13. That looks like a race in the check, and was not confirmed |

### Where the check itself had gone blind

- Nodes now notice files that were put back, so every old copy had become an easier fault. Copies now come back as images, with the file `commit-N` as it was: always in the ordeal, every other time in a storm, and in all stories but the two about files.
- The three stories of T3 paused the reader, who now stores the first text from its buffer on waking. They passed with nothing to put in order. The reader is now switched off, and each story makes sure that the text was missed.
- The storms of five villages have one ward, and so had the ordeal's first valley, so they try no running totals. Two new storms have two wards, and so do two stories, which found the breaches of B1 and B6.
- Four plays of the first round were void, and were played again on the same seed. One storm had seven relays' ports taken by another run. Both upgrades ran behind 0.1.0's simulated modem, which does not confirm its power.
  The ordeal emptied its folders and left `commit-N`, so all its relays counted as restored.

### Restated tests

These are less strict than what they replaced. The other changes to tests in a5fd6ff0, d949a2bd, 28a1bca3, and from 2cf942a3 to a3299287, were read and are as strict. So are those to forged and faded links in fc22c4e4.

| test | what is lost |
|---|---|
| The swarm, with no clone that signs without reading | Split votes in 60 seeds, at 0.1.0 and at 27387b97: plain 4 and 1, `--liars` 60 and 30, `--deaths --rivals` 6 and 1. The old count took in prevotes too. No test asks for a split without liars. Such a clone would need a new key to go on, but safety could be checked without that |
| `one_liar_that_forges_senders…` | It allows an old balance as checked, if that is dated. The old demand is now expected to fail |
| `a_seat_that_was_off_during_the_leaving…` | That the till lists the payment is now expected to fail. Its helper allows six messages to a leaver, and allowed none |
| `two_blank_handsets_in_turn…` | The two witnesses that were away get three hours to catch up |
| `notices_wait_for_busy_relays…`, `a_payee_is_told_of_all…` | Silence for 3 hours, and it was 24. A stall is left alone between payments 150 s apart, and it was 1,200 |
| `a_certificate_that_its_payer_hid_for_forty_days…` | That the balance is unchecked meanwhile |
| `such_a_certificate_waits_its_turn_in_a_jam…` | Two messages, and it was one |
| `a_release_does_not_wait_behind…` | The hold ends as the release is asked for, so nothing is held |
| `a_second_traveller_leaves_out…` | The relays are no longer cut, and there is one text for six |
| `one_who_goes_home_brings…` | 10 days for 200, which cannot tell seven in ten from six |
| `the_relays_carry_it…`, and the other tests of texts by hand | Arrival is demanded only after the close. It was demanded on every day of every test, while the relays stayed busy |

This is what has become of them since. None of these changes has had a second reader.

| test | now |
|---|---|
| The swarm | `--splits` has cheats that sign without a claim among honest witnesses. Votes were split 417 times in 500 seeds. Where that deadlocks an account, only safety is checked |
| `one_liar_that_forges_senders…`, `a_seat_that_was_off…`, `notices_wait…`, `a_payee_is_told_of_all…` | The system was mended, and they demand what they did. The last allows one or two notices, where it demanded three reminders |
| `two_blank_handsets_in_turn…` | It is also played with no time to catch up. The two witnesses may then refuse the order, since they lack its claim |
| `a_certificate_that_its_payer_hid…` | In each second after the receipt, the balance is unchecked or true |
| `a_release_does_not_wait_behind…` | A second story shows that the payment is held when the release is asked for |
| `such_a_certificate_waits_its_turn…` | **Still two messages.** The certificate now goes as a payment, which is dropped and not queued, so one short question follows it |

Two more were put right after the reading: the audit's test, which had come to try four starting times, and `witnesses_that_keep_restarting_tell…`, which had been deleted.

## Release 0.3.0

One round at e4c34fce, with seed 69614, on a shared machine of 32 cores whose load was 15 to 40. [outside-runs.md](outside-runs.md#what-the-breaches-were-at-e4c34fce) has each breach.
Two product changes came later, 67c043f0 and 2e4b2fb5. On them only four stories were played, `lost_handset_comes_back_with_a_pending_payment` among them, and they broke nothing.

| run | result |
|---|---|
| `tests/outside`, with upgrades from 0.1.0 | Exit 1. 76 kept, 6 not checked. New: S3 and A6. Known: M4, M6, M9, B1, B6, T3, T4. The storms came to rest in 1.5 to 4.8 hours |
| Seven new stories, in `later_stories.py` | R14, S9, B7, A14 and W16 kept. **A13 broken** when a whole ward has just restarted. 0.2.0 fails the story of B7 |
| Upgrades from 0.2.0: all at once, in a storm, and with a till left behind | Nothing was lost. The till that was left behind said that a relay runs a newer version |
| The till left behind, from 0.1.0 | Its first play demanded that sales show as they had. 0.3.0 rightly calls paid three that 0.1.0 left waiting, which were paid in parts or with a tip. The story now holds them against what was paid |
| A client's copies by `/changes`, through 500 random steps with moves, restarts and added backups | All 2,080 comparisons agreed. The story was not kept |
| The ordeal, `--sales 30 --real-start --wrong-clocks` | **Exit 1.** 22 of 22 kept, at rest after 4.5 hours. No payment arrived in the 100 minutes in which refunds are asked for, so none was, and the forger crashed for want of one |
| The same on 0.2.0 | The same exit and crash. Two payments arrived in those minutes, and it was at rest after 5.9 hours |
| The ordeal, `--sales 30`, played after that to cover refunds | Exit 0. 22 of 22 kept and 22 forgeries caught, at rest after 4.7 hours |

### The second reading

Of every changed test from f679b962 to 2e4b2fb5. Figures are from e4c34fce.

| test | as strict as before? |
|---|---|
| `and_does_so_over_a_faint_link_whenever_it_starts` | It demands more, but **passes by luck, and the bug is not mended.** None of its 180 starts is late. Of the next 180, 7 are, and with the added relay 100 m further west, 19 of its own. The known issue now has no failing test |
| `and_the_true_one_though_a_relay…` | **No**, though it is truer. Of 30 seeds, 0.2.0 fails 13 and this build 2. A test that is expected to fail demands nothing of the other seeds, and this one rests on a single case of seed 14. Keep the old demand for seed 1 beside it |
| `batches_soon_leave_by_links_that_exist…` | Yes. It was and is expected to fail. Six of its eight seeds do, and seed 1 now passes |
| `an_audit_adds_up_and_shows_the_witness…` | **Slightly less.** It takes the first of six waking times that shows the witness as behind, and stops it a second later, where both times were fixed. Today the first, which is the old one, does |
| `batches_that_are_ready_together…` | Yes. The window is as wide, and moved by 2 s as `GAP_MIN` rose by 2.1 s. The gaps are 17, 14 and 13 s |
| The texts by hand (555ccce1) | Stricter than 0.2.0's, and the counts are 0.1.0's again. **Less than 0.1.0's in one way:** a text may arrive 75 minutes after the close, where it had an hour among busy relays |
| `two_blank_handsets_in_turn…`, `a_certificate_that_its_payer_hid…`, `a_release_does_not_wait…` | Stricter than 0.2.0's. With no time to catch up, the first does not demand the two votes, so that case may stage less |
| The notices, `one_liar_that_forges_senders…`, `with_the_other_ward_out_of_reach…`, the lodger's storm | Stricter |
| `an_old_disk_catches_up…`, `a_member_with_little_credit_left…` | Yes. They now lose the first questions, since a first try no longer waits. The case with no loss is demanded by other stories |
| `the_payee_has_the_lost_handsets_payment_before…` (2e4b2fb5) | **In part.** It adds a lost first try, but one of its two cases now has 180 s for 60, and neither is played without the loss. Keep the old case beside it |
| The swarm's `--splits` | New, and it demands splits and unlockings. One deadlocked account excuses failures of progress of every account in that storm, which is wider than it need be |
| The backups of each release (cf4a2352) | **Slightly less.** `may_be_incomplete` may turn true, in every archive. That is only ever a doubt. Format 13 is added |
| The repeated audit in `tests/outside/valley.py` | Yes. It repeats only when the program changed meanwhile, which happens once. It drops the first answer even if that was an audit, and could keep it |
| `lost.test.js` at f679b962 | Stricter: the payment must be listed with its payee. The other edit follows the page's words |
| `paying.test.js` at f679b962 | Yes for its case, since the second of waiting comes out of the same 4 s margin. It no longer lets the listing overtake the request, and it rests on a sleep |
| The pairing, driver, wire and post tests, and the other browser tests | Yes. They follow changed interfaces, or add demands |

### After that check

S3's breach was mended: a till names its start when it asks for a reissue, and the ward does not mix payments from either side of it. `a_new_payment_that_is_reissued_with_an_old_one…` fails without that.
The faint link's test has the wider range that its second reader asked for, and is expected to fail again. A13 is in the known issues. A6's excuse and the excuse for deadlocks under `--splits` are unchanged. The wider checks of S1 and A1 were read a second time: they allow parts and tips, and are as strict for a sale that is paid at its price.

## Why the ordeal pays so little after a real start

Its record was turned into a scenario, and the simulator did much the same: 64 payments in the first 105 minutes, or 207 without the faults, and with true clocks.
The one ward's seats restart some 25 times in 90 minutes, and each start empties their airtime. They earn 38 s in a quarter of an hour between them. For half an hour after the blackout about 30% of that went on lone acks, and 40% on comparing logs.
No rule can give a restarted radio much more, since it cannot know what it sent before. A cheaper waking would help, and was not built.

The crash was the ordeal's own. It asked for refunds only during the storm, and a forgery needed one. It now asks for the rest once the valley is at rest.

## Release 0.4.0

One round at 1815ee73, with seed 72630, on a shared machine of 32 cores whose load passed 110 during the storms. [outside-runs.md](outside-runs.md#what-the-breaches-were-at-1815ee73) has each breach.

| run | result |
|---|---|
| `tests/outside`, with upgrades from 0.1.0 | New: **R2**. Known: M4, M6, M9, B1, B6, T3, T4. The storms came to rest in 0.7 to 3.0 hours |
| Upgrades from 0.3.0: all at once, in a storm, with a till left behind, and after a dated closing | Exit 0 |
| A storm of wipes over two wards, with wrong clocks and seed 72631 | Exit 0. It was not kept, and `storm_of_wipes` has one ward |
| The ordeal, `--sales 30` | Exit 0. 22 of 22 kept, at rest after 4.8 hours |
| The ordeal, `--sales 30 --real-start --wrong-clocks` | **Exit 1.** 22 of 22 kept, at rest after 4.4 hours, but one forgery was missed |

To save time, 19 of the 89 plays were begun by other processes, with the same seed and folder. The main process read one before its end, and so exited with 2. That was the play which broke R2. It was stopped two hours after the breach, with the valley not at rest, so its last checks were not made. A shorter form of it was not at rest after five.

The missed forgery called a payment refused at the time when it had completed, four hours after it was keyed in. Its payer had by then keyed in more than their limit, so a refusal broke nothing.
It is now dated at the keying in, and both records pass with all 22 caught. Neither was played again. That change has had no second reader.

### Checkpoints keep the money, and can lose certificates

With two relays dead, a payment that needed a wiped relay's vote completed 9.5 minutes after the wipe. No story of checkpoints moved money wrongly. Two things lose a payee's certificate. The causes are from reading the code.

| cause | 0.4.0 | 0.3.0 |
|---|---|---|
| A relay votes, and `harrow audit` counts it as having its records, before it has fetched the certificates under the checkpoint. So a keeper may wipe the next too soon | Four and then three: 11 of 35 are left. One at a time: all of 35, and 101 of 115 | Four and then three: 35 of 35 |
| After five days a witness keeps only the first of an account's payments that may lack a receipt. The rest need a reissue from the history, which a wiped relay never fetches | After three wipes, one taking of three comes | All three come |

### The second reading of 0.4.0

Of every changed test from 9a34e691 to the archives of format 14. The tests were read, and not run. Each planted bug's line and test exist.

| test | as strict as before? |
|---|---|
| `nearly_dry_relays_slow_only…` | **No**, at c10df48a: it tried 9 s of reserve for 6, and allowed four times the usual wait for three. Since 95499b24 it bounds the wait at 9, 6 and 0 s. The bounds are those of the new pacing, and the wait with no reserve must double that at 9 s, where it had to double that at 6 |
| `wait_for_lost_batch` | **Slightly less.** It demands the same, with 14 s of reserve for 10. That isolates the backoff, and leaves the usual reserve untried |
| `roll_is_called_as_relays_start` | **No.** All three cases have 15 minutes for 3. They took 81, 178 and 437 s, so only the last needs it. A13 had been reworded, and has its own words back. The story now also demands that a dead relay is named beside a restarted one |
| `one_who_goes_home…stop_of_most_of_an_hour…`, `what_was_shared_with_another_village…` | **In part.** They moved to a large market, since the rule changed for a small one. The stop on the way is now untried at a small one |
| The stories of false midnights, which were deleted | Yes, now. `checkpoints.rs` replaces them, and two expected failures now pass. None showed a ward an older checkpoint that five had signed, and one was added |
| `largest_exchange.rs` | Yes, now. It had lost the request for a page and the draft of a closing |
| `an_audit_adds_up_and_shows_the_witness…` | Stricter: its times are fixed again. It pauses the nearest witness, where it paused the first |
| `takings_from_another_ward…`, `votes_after_takings_were_closed_on`, `recovered_after`, `an_audit_brings_forward…`, `an_upgrade_keeps_closed_books…` | Yes. They follow what is held or dropped under a checkpoint, and demand the same balances |
| The planner's `shopping` | Yes. Its market opens three hours later, and the old case has its own test |
| `days_by_hand`, `the_payee_has_the_lost_handsets_payment…`, `and_the_true_one…`, `a_payee_who_is_long_gone…`, seed 1150, the excuse for `--splits`, cheats who insist on a false stamp | Stricter |
| The ordeal's late refunds | Stricter, within the same six hours. A late refund is asked for once, after the faults, so only the plain run tries repeats. `process_group` needed Python 3.11, and is replaced |
| The planted bugs, and the rest | Yes. They follow changed interfaces, or add demands |

## Release 0.4.0, after its last fixes

### What reading found

Each was then played on real processes, but for the two with liars.

| finding | before | after |
|---|---|---|
| A backfill named only 64 archived payments, and had two more faults of paging | A payee who was owed 70 lacked 6 certificates. One who was owed 144 also lacked many | Both have all (7f786195) |
| f7f8d4af turned down a replacement handset's text by its date | After the valley's date was corrected, the text was lost. 0.3.0 delivers it. A frozen reader, which was also suspected, lost none | The rule is reverted (39722a5a), so T3 is broken by an old image again |
| Two liars could choose a copied order's stamp | Not played | Mended (09ef16a4) |
| One liar's empty list denies a payee their certificates | Not played | A known issue |

Nothing was found by crashing relays as they copy history, wiping four as the payees return, needing two replaced relays for a reissue, wiping all under load a week on, replacing 30 writers' handsets, or losing guests between claim and order.
The daily recount of a held-back sum (9e970ad9) was only read.

### The runs

All are of f8fe67ef, on 12 cores of a shared machine.

| run | result |
|---|---|
| `tests/outside`, seed 90560, first try | **Stopped after eight minutes.** Its 44 plays got under five cores, and the load was 800. Sixteen requests passed their 30 s, which breaks R1 and A5. The cut records broke nothing else, but two could not be judged without their last charter |
| The same 102 plays and seed, with the storms spread out | **Exit 1.** 91 kept, 7 broken, 6 not checked. The storms came to rest in 0.2 to 3.0 hours. One case under B1 and B6 was new, and was the check's own error |
| The same records, with that mended | Exit 0. Only that story's lines under B1 and B6 differ |
| Four upgrades from 0.3.0 | Exit 0 |
| `market-day` and `market-day-outage`, seed 7 | **Exit 1.** D3 and D4 kept. D7 broken: one handset sent for 265 s of the 259 allowed, and 251 on the second day |
| The ordeal, `--sales 30`, seeds 1 and 2 | Exit 0, with 22 of 22 kept and caught. At rest after 2.9 and **5.5** hours, of the six allowed |
| With `--real-start --wrong-clocks`, seeds 1 and 3 | The same, after 3.0 and 4.4 hours |

The check's error was in `three_relays_are_put_back_as_images`. It dated Cat's taking by Bob's at the same number, 904 s, and so called her balance of 0 at 3,461 s false. Her payment was certified at about 3,749 s. A second reader found the mend as strict.

D7's check counts a handset's own frames too, and was not changed. By the code, echoes take at most 234 s a day. The owner's frames draw on the same bucket only while it holds something, so the sum can pass 0.3%.

### The second reading

Of the tests that changed from 1815ee73 to f8fe67ef. Those not named are as strict or stricter. That includes the split stories of 3c8d45b2, which were compared function by function, A6's excuse for a second till, and the ordeal's forged refusal.

| test | what is lost |
|---|---|
| `an_old_disk…holds_it_back_too_if_relays_gave_the_date`, and T3 in `known.py` | It went with its rule. Both are as at 1815ee73 |
| The outside stories that wipe relays in turn | They wait until `harrow audit` counts the last relay, which is now later. A new story wipes as soon as it votes, but demands only the money |
| `harrow cluster --real-time` | Whether it kept up is judged only within the stretch. It prints both shares |
| `the_demos_suggestion_works_as_printed…` | It lost its path with a space and an apostrophe at 1e0ff1df, and has it back |

The outside check had passed a valley that never came to rest, skipping the checks that need that. It now exits with 2.

## Not checked in the first six rounds

A full market day. Holds and corners on real processes: the ordeal has only 40 members, and was not shown to meet either.
Real power cuts: SIGKILL keeps unsynced writes. Lying relays, hostile clerks, the steward, PINs and closings
on real processes. Two forgetful relays in one ward. That a relay does not vote while it catches up, which a client cannot see.
A deed that heeds a limit, under the second verifier.

## The ordeal for 0.6.0

Each run had `--sales 30 --real-start --wrong-clocks`, on a busy machine. Seed 1 kept all 22 promises at `af550072`. **Seed 2 fails:** the valley has not settled six hours after the last fault.

| seed 2, one run each | payments not ended | texts not delivered |
|---|--:|--:|
| `fd74a6b3` | 223 | 150 |
| `dfc68851` | 7 | 36 |
| `b14c0d2c` | 7 | 0 |

The seven are refunds, which the script keys in only once the valley has settled or the time is up. They also leave the last audit short of the handsets. No other promise was broken in any run.
In the later two runs, relays r7 to r10 ran out of airtime again and again until the end, and few acks came from the second hour to the fifth. What used that airtime was not traced.
