# The journal

Each file records one decision: the problem, the options with their figures, what failed, and what was chosen. A file is true as of
the commits that it names. [The documents](../docs/architecture.md) say what is true today, and [results.md](../docs/results.md) has today's figures.

[bugs/](bugs/README.md) has a file for each bug: how it showed, its cause, its fix, its test and what the fix cost.

The reviews and tests that these entries credit to a *tester*, a *developer* or a *second reader* were done by language models, and not by people.
The *reference* generator and checker (`check_run.py`) are Python programs that share no code with Harrow, and are not in this repository.

**Figures from before [restarts.md](restarts.md) are too good.** Until then the simulator started every node with a full budget of airtime and
nothing to check, which no real node has. Such figures still compare one option with another.

## Money and safety

| file | the decision | does it stand? |
|---|---|---|
| [unlocking.md](unlocking.md) | A split number is settled in a later round, by a rule that is model-checked | Its rule gave way to [two-phases.md](two-phases.md) |
| [dead-witnesses.md](dead-witnesses.md) | A half-done payment can be finished or released with witnesses dead for good | Yes. Its splits gave way to the next row |
| [two-phases.md](two-phases.md) | Wherever a key may have signed twice, witnesses prevote before they vote | Only in unlocking, since [claims.md](claims.md) |
| [credits.md](credits.md) | What other wards have paid is shown only when a payment needs it | Yes. Its proof after every start gave way to the next row |
| [restarts.md](restarts.md) | After a start a handset asks for cheap summaries, and for proof only with cause | It gave way to [totals.md](totals.md) |
| [shared-fences.md](shared-fences.md) | Neighbours settle their first number together, so a market's orders need no marks | Neighbours now share [claims](claims.md) |
| [claims.md](claims.md) | A handset claims a round once after each start, and votes take one phase | Yes |
| [totals.md](totals.md) | Wards sign running totals, so a member's own ward checks a balance | Yes |
| [fresh-checks.md](fresh-checks.md) | A balance is checked only by totals from after the start | Yes. The aim of two minutes is not met |
| [starved-checks.md](starved-checks.md) | Word of a jam far off stops neither a seat's queued checks, nor any check if the jam is of texts | Yes |
| [history.md](history.md) | A request's fate is looked up in its ward's archive | Yes |
| [curbs.md](curbs.md) | A freeze reaches the witnesses ahead of the steward's log | Yes |
| [ledger-core.md](ledger-core.md) | The safety rules hold the keys, in a crate with no transport | Yes |
| [checkpoints.md](checkpoints.md) | Checkpoints have no date and delete nothing, so a wiped relay votes first and fetches afterwards | Yes |
| [catching-up.md](catching-up.md) | A restarted witness compares logs by a sketch | Yes |
| [ten-years.md](ten-years.md) | Wards close their books, so that no log grows for ever | Yes |
| [wards.md](wards.md) | Wards are as few as possible, and drawn by the price of airtime | Yes |
| [waking-second-reading.md](waking-second-reading.md) | A second reading of the proof that witnesses wake safely | Its corrections were made |
| [sale-links.md](sale-links.md) | A payer tells the payee directly which sale an order is for | Yes. Sending links in lists was taken out |
| [tenure.md](tenure.md) | One handset holds an account, and a replaced one stands down | Yes |
| [migrate-once.md](migrate-once.md) | State has owners, and old data is settled in the migration | Yes |
| [finishing.md](finishing.md) | The ward finishes an order that three witnesses report | Yes |
| [shared-addresses.md](shared-addresses.md) | A handset acks only what it can keep | Yes |
| [asking-before-giving-up.md](asking-before-giving-up.md) | A text is given up only on proof of a later one | Yes |
| [table-fates.md](table-fates.md) | Each table states what a backup, a repair and a migration do with it | Yes |
| [shelves.md](shelves.md) | Two disks are never merged | Yes |
| [leases.md](leases.md) | A sale's number belongs to one life of one till | Yes |
| [votes-behind-a-cut.md](votes-behind-a-cut.md) | A ward that is short of five casts no more votes | Yes |
| [limits.md](limits.md) | Each limit, with an attempt to break its proof | Yes |
| [upkeep.md](upkeep.md) | Routine checks queue at the seat and share drafts, and a dry aggregator drops its stale batches | Yes. Storms and `market-hour` still jam |
| [marks.md](marks.md) | A mark outside the card lets a node resume | Yes |
| [may-be-paid.md](may-be-paid.md) | A till needs a stamp only while it is unchecked, and fetches the payments of an old disk's open sales | Yes |
| [last-wrong-answers.md](last-wrong-answers.md) | A payment that has let another pass has its turn back until that is signed. The storms' keepers come when the manual says | Yes |
| [standing-questions.md](standing-questions.md) | A second query for the history stands, and later requests are traced | Yes |
| [standing-orders.md](standing-orders.md) | A standing order pays a month once, and adds nothing to an order | Yes |
| [neighbours.md](neighbours.md) | Offers, groups and urgent calls, and what they cost a market |
| [closures.md](closures.md) | Closing a dead member's account, moving house, and borrowing a handset |
| [waking-third-reading.md](waking-third-reading.md) | A third reading of the rule by which a ward wakes | For relays with no mark |

## A market's payments

| file | the decision | does it stand? |
|---|---|---|
| [gathering.md](gathering.md) | Each batch has a clerk, who is one of its payers | Yes |
| [line.md](line.md) | Batches wait on handsets, in a line that nobody keeps | Yes, with [one for each ward](pacing.md) |
| [tours.md](tours.md) | A batch is called out once, and only the sum of votes goes round | Yes |
| [square.md](square.md) | Receipts are read out in the rooms, and a question is answered for many | Yes |
| [overload.md](overload.md) | The batch interval follows spare airtime, and excess trade waits unsigned | Yes. It does not carry every valley |
| [opening.md](opening.md) | A market batches from its first minute, and slows before its witnesses are dry | The opening does. The braking gave way to the next row |
| [shortage.md](shortage.md) | Prices rise steeply as a relay runs out, and each ward is paced by the relays on its way | Yes. A p50 of 30 s does not fit |
| [savings.md](savings.md) | Intervals lengthen early, so that relays keep airtime for a rush, and seats use measured links | Yes. A valley with one narrow way still jams |
| [rush.md](rush.md) | A rush's channels are left to the orders that still need them | Yes |
| [ebb.md](ebb.md) | Once a crowd thins, payments and texts share what was kept for a rush | Yes |
| [departures.md](departures.md) | An aggregator notices that it has left the market | Yes. Standbys were built and taken out |
| [slowest.md](slowest.md) | Fuller batches, and fewer lost, for the slowest 1% | Yes. The aim is not met |
| [unsigned.md](unsigned.md) | Why the slowest payments were unsigned, and an aggregator's own order when it leaves | Yes. Most had no money yet, and the aim is not met |
| [one-channel.md](one-channel.md) | A narrow band has a slower line, at a fixed pace | Yes. The aim is not met |
| [storms.md](storms.md), [dry-wards.md](dry-wards.md), [market-storms.md](market-storms.md) | In that order: what gives way when faults leave relays with no airtime | Yes. A storm can still jam a market |
| [ward-collapse.md](ward-collapse.md) | A dry ward collects one batch's votes at a time, and backs off from relays that cannot ack | Yes. A failure still costs hours |
| [pacing.md](pacing.md) | Each ward is paced by its own queue, and a small market spends its spare airtime | Yes |
| [hard-days.md](hard-days.md) | Which designs hold at full size, and what the merged system does on hard days | The aims for failing days are not met |
| [handing-over.md](handing-over.md) | A market's batch has two standbys, who send it if its aggregator goes home | Yes |
| [those-who-stay.md](those-who-stay.md) | Stalls keep and merge the batches that wait | No: it lost to standbys |
| [reaching-the-payee.md](reaching-the-payee.md) | Batches are gathered where the whole market hears, and a stall that missed calls asks each ward | Yes |
| [testimony.md](testimony.md) | Among busy relays one witness answers for three about an account's history | Yes |
| [money-before-upkeep.md](money-before-upkeep.md) | Totals cross the valley once for each ward, and the relays' order of service stays | Yes |
| [draining.md](draining.md) | A cold market waits until it can gather, and a village's payments are paced by their payee | Yes |
| [late-payments.md](late-payments.md) | A payment finishes without its payer | Yes |
| [growth.md](growth.md) | Four valleys end to end | A measurement. Payments between markets are still slow |
| [where-the-time-goes.md](where-the-time-goes.md) | The median is the batch interval, and the tail waits for others | Each table is of the commit that it names |
| [market-trials.md](market-trials.md) | Cheaper batches and shorter tags win. Witnesses by the market and two accounts lose | Yes |
| [long-batches.md](long-batches.md) | A batch of several frames travels as erasure-coded parts | Yes |
| [round-trip.md](round-trip.md) | Where a batch's round trip goes, and what shortened it | Yes |
| [batch-cost.md](batch-cost.md) | A batch frame by frame, why its cost would not halve, and one rule for a dry ward | Yes |
| [one-controller.md](one-controller.md) | One curve sets the batch interval, and a payer signs at once | Yes |
| [offers.md](offers.md) | An offer steers its contention window by the channel's idle slots | Yes |
| [level-interval.md](level-interval.md) | Relays forecast a market's first hour, so the batch interval stays level | Yes |
| [away-from-market.md](away-from-market.md) | Neighbours gather longer and show a batch once, and a ward shows a chain of wages | Yes. Dues are not mended |
| [rush-feedback.md](rush-feedback.md) | No payer brings a batch forward, and a rush is braked by what the aggregator hears | Yes. The median did not move |
| [twice-the-trade.md](twice-the-trade.md) | No order joins a queue twice, and twins are answered by a seal | Yes. Batches between markets are not built |
| [evidence.md](evidence.md) | What proving takings costs, and what did not make it cheaper | Its wait for a rush gave way to the next row |
| [hard-valleys.md](hard-valleys.md) | Proofs of takings wait for airtime, stray hamlets get tiny wards, and the gap among dry relays backs off | Yes. One forked valley still has too little room |
| [receipts.md](receipts.md) | A rush's receipts, and certificates after the close | Yes |

## The mesh and texts

| file | the decision | does it stand? |
|---|---|---|
| [duty-budget.md](duty-budget.md) | The duty cycle is kept without a disk | Yes |
| [routing.md](routing.md) | Pieces go downhill by the survey, the cheapest way at the prices heard | Yes |
| [link-state.md](link-state.md) | Relays measure every link, and flood signed corrections for 8 km | Yes |
| [porters.md](porters.md) | Handsets that take custody of a piece and forward it | No. They were built and taken out |
| [echo.md](echo.md) | Handsets repeat a relay's frame, and nobody acks them | Yes |
| [lookouts.md](lookouts.md) | A market's idle handsets listen for answers, and its relays advise on the first hop out | Yes |
| [finding-a-handset.md](finding-a-handset.md) | A handset tells its home when it moves, and nobody searches | Yes, except while a large market trades |
| [by-hand.md](by-hand.md), [corners.md](corners.md) | Travellers bring texts, and each village has a time slot in the square | The time slots do. The rest gave way to the next row |
| [carrying.md](carrying.md) | Texts wait at their source, and any neighbour who overhears one carries it through stops | Yes. The aim for texts is not met |
| [closing.md](closing.md) | A visitor to a market is one who is louder than from home | Yes |
| [bringers.md](bringers.md) | Only a text's first bringer delivers it, corners follow villages' sizes, and small markets hold little back | Yes. The aim for texts is not met |
| [stalled-texts.md](stalled-texts.md) | Routing mail by queueing delay, and reaching a reader who is paying | Only the second. The first slowed payments |
| [text-costs.md](text-costs.md) | Every millisecond of one text, and what trims it | Yes. Half is out of reach |
| [texts.md](texts.md) | Texts arrive once and in order through restores, and one timeout paces their repair | Yes |
| [text-compression.md](text-compression.md) | The model for compression ships with the handset | Yes |
| [posers.md](posers.md) | A member who poses as a relay is found out by its stamps | Yes |
| [contention.md](contention.md) | Low ranks and repeated offers back off, and a stock modem senses by energy | Yes |
| [turnaround.md](turnaround.md) | Contention slots follow from a turnaround in the charter | Yes |
| [preamble.md](preamble.md) | The preamble's length is part of the charter | Yes |
| [texts-by-tenure.md](texts-by-tenure.md) | Texts are ordered by their handset's tenure | Yes |
| [text-roofline.md](text-roofline.md) | The texts' roofline, the trials that fell short of it, and what rain costs | Yes |
| [what-texts-get.md](what-texts-get.md) | Which texts are slow at a market, what eats their share of the relays, and what gave it back | Yes. The aim for texts is not met |
| [hop-acks.md](hop-acks.md) | Acks gather for as long as their frame is dear, and slow spots are reached during a peek | Yes. The aim for texts is not met |
| [last-texts.md](last-texts.md) | Texts go round a relay whose links the survey overrates or makes up, and acks pass a backlog | Yes. Some texts still take over eight hours |

## The second design

No node runs it. Its network is `crates/network` at `d44d5b49`, and its payments are earlier in the history. [studies.md](studies.md) has the lessons of two more rewrites.

| file | what it has |
|---|---|
| [second-payments.md](second-payments.md) | Why it collapses on market day, what was tried, and which commit to go on from |
| [second-network.md](second-network.md) | Custody, routing by price, and crowds as routers |
| [second-texts.md](second-texts.md) | Finding a handset without updates, admission at the source, and how texts spoil replies to the market |
| [second-time.md](second-time.md), [second-links.md](second-links.md) | Time by radio and measured links. Both were built for the second design, and then for the first, where they are in service |
| [second-restarts.md](second-restarts.md) | What a start costs, and why witnesses cache other wards' totals |
| [second-storms.md](second-storms.md) | Admission by airtime in hand, and handsets that could not be reached |

## Members, the steward and real machines

| file | the decision | does it stand? |
|---|---|---|
| [pages.md](pages.md) | The pages are plain modules over the public API | Yes. Pairing sales by amount gave way to sale links |
| [phrases.md](phrases.md) | English stays in the code, as the key of each language's table | Yes |
| [pairing.md](pairing.md) | A phone is the handset's screen | Yes |
| [founding.md](founding.md) | An exchange is founded from a map, and members join by codes | Yes |
| [steward.md](steward.md), [growing-the-exchange.md](growing-the-exchange.md) | The charter is amended while nodes lag | Yes |
| [log-head.md](log-head.md) | Relays advertise the head of the log, and the desk keeps airtime for a freeze | Yes |
| [till-answers.md](till-answers.md) | Every sum and state that a till shows is true | Yes |
| [health.md](health.md) | Relays watch each other, and raise alarms | Yes |
| [sheets.md](sheets.md) | Sheets are read as people keep them, and previewed | Yes |
| [long-history.md](long-history.md) | Lists copy only what is wanted, and backups are sifted as they are read | Yes |
| [charter-in-flash.md](charter-in-flash.md) | A microcontroller reads the charter and the atlas from an image | Yes |
| [planning.md](planning.md) | A flow model gives a verdict, and says where one more relay helps | Yes |
| [real-processes.md](real-processes.md) | One thread turns the state machine, and blocks on the disk | Yes |
| [system-clock.md](system-clock.md) | A daemon follows the system clock as NTP would | Yes |
| [packages.md](packages.md) | Debian packages, and a format number in each database | Yes |
| [one-ward-decides.md](one-ward-decides.md) | The steward's own ward decides each amendment | Yes |
| [a-bill-is-a-record.md](a-bill-is-a-record.md) | A bill is a record, and the till alone judges what is owed | Yes |
| [books.md](books.md) | The desk keeps the exchange's books for good | Yes |
| [idempotency-keys.md](idempotency-keys.md) | Every route is safe to repeat | Yes |
| [steady-controls.md](steady-controls.md) | No control moves under a finger | Yes |
| [pocket-store.md](pocket-store.md) | The pocket handset's store in flash | Yes |
| [pocket-radio.md](pocket-radio.md) | Its SX1262 driver, and its two boards | Yes |
| [cheaper-days.md](cheaper-days.md) | The simulator is built with link-time optimisation, and its profile is otherwise flat | Yes |

## Checks

| file | what it has |
|---|---|
| [baseline.md](baseline.md) | Release 0.1.0 on the realistic days, and a regression that single runs had hidden |
| [earlier-results.md](earlier-results.md) | The figures of releases 0.1.0 to 0.5.0, on many days and valleys |
| [simulator.md](simulator.md) | The medium, the simulator's speed, and the swarm |
| [planted-bugs.md](planted-bugs.md), [fuzzing.md](fuzzing.md) | Whether the tests can fail, and whether input can crash a node |
| [swarm-count.md](swarm-count.md) | The seeds, models and planted bugs that were played for 0.4.0, and each failure |
| [review.md](review.md) | The code as an attacker reads it, and what was left unmended |
| [eased-tests.md](eased-tests.md) | Each test that was eased before 0.4.0, held against its earlier form |
| [independent-check.md](independent-check.md) | The promises, checked from outside, on real processes |
| [outside-runs.md](outside-runs.md) | What each run of the outside check found |
| [seasons.md](seasons.md) | Months, neighbours and life's changes, checked from outside. A second reading of changed tests |
| [power-cuts.md](power-cuts.md) | Real power cuts on several machines |
| [cost-of-nothing-lost.md](cost-of-nothing-lost.md) | What the fixes after 0.6.0 cost on the two main days |
| [final-runs.md](final-runs.md) | Release 0.6.0 against the day before, and what the swarm found in it |
| [first-working.md](first-working.md) | The first version that worked. Its figures are history |
