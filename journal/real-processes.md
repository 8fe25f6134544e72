# Real processes

All runs shared a 32-core machine with other builds and simulations (load 15 to 25). Times are scenario seconds.

## Shape

**One thread turns the machine, and blocks on the disk.** A radio thread and an API thread feed it through one bounded
queue. An async loop would have saved a thread, but tokio's timers tick in whole milliseconds, which at `--speed 20` is
more than the mesh's gaps between frames. All the saves of a turn share one transaction, and nothing leaves before it.

**Two KISS specifications are about.** The first copy found was an older draft, with its own command bytes. The driver
follows the newer, which is standard KISS with `SetHardware`. That protocol does not say what tuning a packet was heard
on, so each `SetRadio` is followed by a `GetRadio`, whose answer marks the change in the stream.

**Nobody gives orders.** The plain design is a runner that tells the air and each machine what to do. Here each reads the
scenario and plays its share by a common clock. That made five machines the same code as one, and a restart after a power
cut is just reading one's own diary. The price: several machines cannot see that all is settled, and need `--until`.

**A signal is never on time.** The air cuts a radio exactly, but SIGKILL lands a little later, and the checker allows no row
inside an outage. Killing early would lose requests. So what a node saves in the gap is dated at the cut, which is causally
sound since it heard nothing after it, and the summary counts such rows. None of the runs below had any.

**Reading a live database.** Backups and audits read the file until two readings agree, and recover that copy in memory.
redb's own shared mode was not tried: a frozen process could hold its lock.

## Does it behave like the simulator?

`hamlet-calm`, with the first working node (`8033b3d`). `check_run.py` was clean on the first `sim` run and both `cluster` runs.

| run | payments p50 | p99 | relay frames | deliveries over 100 ms late |
|---|---|---|---|---|
| `sim`, four seeds | 2.3 to 3.3 | 32 to 40 | 1,850 to 1,886 | |
| `cluster --speed 8` | 2.7 | 31.7 | 1,737 | 0.0% |
| `cluster --speed 40` | 4.2 | 43.2 | 2,457 | 1.5% |

So 1.5% of late deliveries came with a third more relay frames: an ack has about 200 ms to spare. That is why the run
complains above 1%. Events were first held to 100 ms too, which faulted the run at speed 8 for nothing; they now have 500.

At speed 1, the 14 payments of the first 800 s had a median of 3.0 s under both, and a longest wait of 43 s against `sim`'s 56 (`f6ba2c8`).

## Storms

`hamlet-storm`, seeds 1 to 3, where `off` is SIGKILL. With `8033b3d` at speed 30, none had settled 4,500 s after its last
event, and all three were stopped. The guess was a fault in the drivers, but `sim` collapsed on seeds 2 and 3 in the same
way: retries multiplied once the witnesses' airtime was spent. Seed 1 survived in `sim`, and not in `cluster`.

| commit, speed | seed | `check_run.py` | unpaid | p50 / p99 | `sim`'s p50 / p99 | kept up |
|---|---|---|---|---|---|---|
| `24f5f71`, 20 | 1 | clean | 0 | 17 / 775 | 13 / 797 | no (1.7% of events) |
| | 2 | clean | 0 | 528 / 4,585 | 123 / 1,540 | yes |
| | 3 | clean | 0 | 99 / 8,624 | 477 / 10,122 | no (1.1% of events) |
| `917edec`, 25 | 1 | clean | 0 | 43 / 1,188 | 35 / 1,011 | yes |
| | 2 | clean | 0 | 43 / 1,795 | 40 / 1,701 | yes |
| | 3 | clean | 0 | 250 / 5,482 | 43 / 1,473 | yes |

Each figure is one run, and a storm that spends a ward's airtime varies widely. Still, `cluster`'s p50 was the longer in five of six.

## A thousand processes

| | `market-hour` with 60 faults an hour, speed 5, to 2,100 s (`24f5f71`) | the same valley idle, speed 1 (`f6ba2c8`) |
|---|---|---|
| all up in | 4.6 s | 3.0 s |
| largest handset, relay (peak RSS, shared code included) | 10.8, 10.7 MiB | 12.6, 12.5 MiB |
| processor | 362 s in all, over 420 s | 1.3% of one core for all 999 nodes |
| late events, deliveries, turns | 0.0% each | 0.0% each |
| frames by relays, handsets | 10,393, 142,591 (`sim`: 10,061, 140,029) | |

The machine kept up, and the protocol did not: 7 payments had arrived by 2,100 s, against 6 in `sim`. The rooms collapse under
the rush. No safety promise was broken, but the run was stopped unsettled. With a stand-in node that sent one frame a request,
speed 20 left 31% of deliveries late: a frame in the market wakes some hundreds of processes.

At `2df418b`, with the pages and the steward in the program, a handset peaked at 13.7 MiB in the first 600 s of `market-hour`.
An idle one has 1.4 MiB of its own, and the rest is code that all share. So it is the program's size that will reach 16 MiB first.

The first run of a thousand real nodes failed because another rehearsal took a port between the search and the air's binding it. Ports are now claimed.

## The market with real processes

**A margin that only the simulator could keep.** At `79b79f9` and speed 4, handsets sent 14% more frames than in `sim`, nearly all of them short. An ack came on
another channel 6 ms after its frame. A real handset first learns from its modem that the frame has left, and only then retunes. With 30 ms
(`572697a`) the excess in the first 1,100 s fell from 22% to 7%, and `sim`'s waits were no longer.

**At speed 1**, the first 40 minutes of `market-hour` at `572697a`, rush included, with nothing late and a handset at 15.1 MiB at most:

| payments keyed in | | `cluster` | `sim`, three seeds |
|---|---|---|---|
| before the rush (1,977) | p50 | 65 s | 63, 65, 76 s |
| | p99 | 222 s | 143 s, 225 s, and over the run's end |
| up to 2,000 s (4,215) | p50 | 77 s | 70, 75, 148 s |
| | still pending at 2,400 s | 744 | 469, 688, 1,624 |
| | frames by relays, handsets | 8,677, 34,047 | 8,476 to 8,585, 32,042 to 33,540 |

So the waits lie within `sim`'s own spread.

**To the end, `check_run.py` was at first not clean.** These were at speed 8, on a machine whose other work took its load as high as 85, and each said that it had not kept up.

| | deliveries late | unpaid in `cluster` | unpaid in `sim` |
|---|---|---|---|
| `market-hour` (`f404aa0`) | 3.4% | 1,434 of 5,478 | 0 in three seeds, with p50 89 to 99 s and p99 577 to 1,493 s |
| with `--storm 60` | 3.7% | 2,223 of 5,482 | 916 |
| half its payments and texts, with `--storm 60` (`548154a`) | 4.3% | 388 of 2,715 | 1 |

What the checker found was unfinished business: payments pending, texts undelivered or unacknowledged, and balances and audits that lag
them. Nothing was paid twice or past a limit. The calm run should be repeated on an idle machine: speed 4 kept up at a load of 25. The storm is
not the machine's fault, since `sim` does not recover from it either. In each run the thousand processes were up within 7 s.

### Once the market was carried

`market-hour` at `7e33679`, on one machine whose load was 15 to 40. Every run kept up: under 0.1% of anything was late.

| | payments p50, p99 | unpaid | `check_run.py` | all up in | largest relay, handset |
|---|---|---|---|---|---|
| `sim`, ten seeds | 68 to 81 s, 216 to 1,043 s; medians 76 s, 495 s | 0 | | | |
| `--speed 4`, until settled at 3.2 h | 77 s, 885 s | 0 | **clean** | 1.9 s | 15.1, 15.3 MiB |
| `--speed 1`, stopped at 1.5 h | 77 s, 870 s | 0 | not run. By our own checker, only texts were unfinished | 1.6 s | 15.0, 15.2 MiB |

The median is `sim`'s. **The p99 is not within 25% of it.** It lies inside `sim`'s own spread, which is fivefold in this scenario, but both runs are near the top of that, so
a real difference is not ruled out. At speed 1 the 999 nodes used 15% of one core together.

**With `--storm 60` it is not clean.** On five machines at speed 4 (`f158cfe`), and keeping up, 753 of 5,476 payments were unpaid three hours after the close.
`sim` left 22 and 0 in two seeds, and was not clean either. That gap is not explained. What the checker found was payments pending, texts waiting, and balances and audits
that differ from what payees hold. The last audit sums to zero, and is exactly what payees hold plus 736 payments that were still pending. So those were certified, and it is their
delivery that fails once everyone has gone home.

## Several machines, rehearsed on one

`hamlet-calm` as five commands on five loopback addresses (`f6ba2c8`, speed 20). One was killed for about 120 s and then two
for about 200 s, and each was given its command again. The merged record was clean, with nothing unpaid. Waits were long (p50 48,
p99 2,099), and as long in `sim` with the same outages (44 to 49, and 1,328 to 2,230): the valley is slow to recover when most
nodes restart together. SIGKILL keeps unsynced writes, so this does not test syncing. `tests/store.rs` does, on a model of a disk,
and so do [the power cuts](power-cuts.md).

## A full disk

On a 12 MB file system that was filled under a running valley, a handset took seven more texts into the room that its database
already had, and turned the next 53 down with "the disk is full". Five seconds after space was freed it paid, and the audit summed to zero.

## A market that opens as the radios start

`market-hour` opens at the moment that every node starts, with no airtime earned. It jams in `sim` too, so the processes are not the cause.
With every event 2.5 hours later, at `9a34e691`, stopped 73 minutes after the close, one run each:

| | payments' p50 / p99 | unpaid, of 5,457 | deliveries late |
|---|---|--:|--:|
| `sim`, with stand-in signatures | 62 / 212 s | 0 | |
| `cluster --speed 6`, at a load of 35 to 80 on 32 cores | 83 / 1,628 s | 1 | 2.1% |

So that run did not keep up, and does not show that the waits agree. The nodes used half a core between them, and none of their turns was late. It was the air's deliveries that waited for a processor.

## The market in real time

**The problem.** Runs that kept up were still slower than `sim`. The air was made to note the time from a clear answer to the frame that follows it. That is 0.3 to 0.5 ms of the machine's, and the speed multiplies it.
A contention slot has 2 ms to spare, so a crowd collides more long before any step is 100 ms late. `--real-time` therefore plays only the market at speed 1.

The scenario of the last section, one run each. The machine stopped during all three runs of processes, after every payment had arrived, so their ends were not seen.

| | payments' p50 / p99 |
|---|---|
| `sim`, a slightly later build, four seeds | 60 to 63 s / 4 to 7 min |
| `--speed 4` | 74 / 518 s |
| `--speed 15`, with the market in real time | 65 / 312 s |
| That, with three relays off for 15 minutes from the peak | 70 / 356 s |

`market-hour-warm` and `market-hour-warm-outage` were played once, side by side, at `419d8034` on 32 busy cores of an AMD EPYC. `harrow sim` played each with three seeds. Waits are in seconds.

| | payments' p50 | p90 | p99 | p99 in the rush | texts' p50 while trading | balances unchecked at the end |
|---|--:|--:|--:|--:|--:|--:|
| processes | 60 | 120 | 218 | 282 | 479 | 21 |
| simulator | 53–55 | 94–98 | 146–176 | 234–322 | 376–453 | 0–1 |
| processes, three relays killed | 58 | 111 | 185 | 295 | 481 | 18 |
| simulator, three relays killed | 54–59 | 94–110 | 158–187 | 237–289 | 372–386 | 0 |

All 5,436 affordable payments and 8,000 texts arrived, and no promise was broken. In the real-time stretch 0.0% of steps were late, and outside it 16% of deliveries.
The nodes used a third of a core together, and each under 25 MiB.

**Neither run of processes had settled** three hours after the close: some of the 1,240 balances were still unchecked, so the command exits with an error.
The crowd stays in the square until second 16,500, and at speed 15 it sent twice the simulator's frames. `--real-time 10770..16500` would cover that, in two hours. It has not been played.

The machine's load was 40 to 85 during the market, and other work took it to 1,100 from just before its close.
Frames by relays and by handsets, without the outage:

| half hour | processes | `sim` | added to a turnaround, median |
|---|---|---|--:|
| The market's first, in real time | 5,921, 40,158 | 5,568, 38,475 | 0.4 ms |
| Its second | 3,742, 29,055 | 3,817, 28,616 | 0.4 ms |
| After the close, mostly at speed 15 | 5,802, 42,992 | 3,538, 24,678 | about 75 ms |
| The next | 3,351, 23,541 | 1,938, 9,750 | 5 to 40 ms |

**The stretch was too short.** We ended it five minutes after the last payment, but the crowd stays for half an hour more. The same excess showed in the runs that were cut short.
Twenty of the 21 unchecked balances were in one village. Its relays are busy until half an hour before the end in `sim` too, where one run of six left a balance unchecked.
So the wasted airtime is the likely cause, but that was not shown. `check_run.py` found nothing broken in either run.

**Keeping up is judged by the stretch.** At speed 15 a step is late after 7 ms. By the earlier rule, which counted every step, both runs would have been said not to keep up. The summary gives both shares.

## A whole valley's rush

**The question.** No run has had more than 1,000 processes. Do 3,070 keep up, end clean with three relays killed at the peak, and wait as long as the simulator says?
It needs 32 cores that do nothing else.

**The run.** At `3ae13f01`, once, on an AMD EPYC. It was `market-day-outage` in valley 5, cut to the 15 minutes round its rush, with the radios started 90 minutes before.
Three relays were killed at the peak. Everybody, stallholders too, went home 8 to 18 minutes after the last payment, and the run ended four hours later. Trade was in real time, and the rest at speed 15.

| | payments' p50 / p90 | in the rush | unpaid at the end, of 2,767 | texts' p50 |
|---|---|---|--:|--:|
| 3,070 processes | 100 / 2,119 s | 112 / 876 s | 68 | 554 s |
| `sim`, seed 1 | 149 / 4,410 s | 169 / 1,891 s | 65 | 529 s |
| seed 2 | 90 / 444 s | 106 / 402 s | 0 | 584 s |
| seed 3 | 95 / 719 s | 113 / 602 s | 4 | 558 s |

**They keep up, and agree with the simulator. Neither ends clean.** The processes were up in 39 s, in 27 GiB, and used an hour of processor time in all. In the real-time stretch 0.1% of deliveries were late, and outside it 32%.
The air is one process, and 20 simulated days shared the machine for the last quarter of an hour.

The cut made a hard case that no whole day has: the stalls leave while the rush's certificates are still on their way. In seed 1 the slowest had all been certified, and were missed by their payees for hours, at 4 relay seconds each.
The reference checker found only what is pending, and the balances and audits that follow from that. Nearly every balance was unchecked at the end, since a resumed handset checks only when it is looked at, and the rehearsal did not look. It now does. [receipts.md](receipts.md) has what was done for late certificates.
At `aa61ca83` the simulator plays seed 1 of that cut in 64 / 445 s, and pays everything.

## With marks, and balances that are looked at

**The question.** Do 1,000 and 3,070 processes now end clean, with three relays killed at the peak? Both need a machine that does nothing else.

**The run.** At `5ed3264c`, once each, side by side on 32 cores, with up to 24 simulated days beside them at a low priority. The whole valley's day was cut as before, and drawn afresh.

| | payments' p50 / p90 / p99 | in the rush | unpaid | at the end |
|---|---|---|--:|---|
| 3,070 processes | 90 / 731 / 10,774 s | 86 / 520 / 8,236 s | 0 of 2,847 | 75 stored texts not acknowledged, and 3,328 balances unchecked |
| 1,000, `market-hour-warm-outage` 1 | 49 / 107 / 187 s | 70 / 135 / 195 s | 0 of 5,436 | Every promise kept, and 26 balances unchecked |

Every payment is now made, but **neither ends clean.** All members look at their balances at once when the last payment has ended, which in the whole valley took four hours.
In the real-time stretch 0.0% of deliveries were late, and outside it 3.3%.

## With the whole crowd in real time

**The question.** Is it the rehearsal's speed that leaves balances unchecked? At speed 15 a crowd sends twice the frames. So play 1,000 processes, with three relays killed, in real time until the square is empty.
That needs a machine that does nothing else for two hours.

**The run.** `market-hour-warm-outage` 1 at `fd74a6b3`, once, on eight cores, with `--speed 15 --real-time 10770..16500`. **It ended clean:** every promise was kept and all was settled after 6.6 hours of the valley's time.
Payments took 54 / 114 / 247 s, and no step was late. So the speed is the likely cause, though the earlier runs were of earlier code, and the simulator also leaves balances unchecked on some draws of this day ([starved-checks.md](starved-checks.md)).
