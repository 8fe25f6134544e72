# Relays advertise the head of the steward's log

Amendments and notices were pushed three times and never repaired. A handset that was off for 90 minutes missed a notice for good, and every refusal had
first to ask a relay whether the terms had changed. An ack from every handset had been rejected as too dear.

Relays now put a few bits of the log's head in frames that they send anyway, and a handset that is behind pulls the rest (`84990b7c`). Neighbours overhear
the answer. A handset that hears no difference refuses at once.

## The desk's airtime

A freeze overtakes the log as a *curb*, but it still needs the desk's own airtime. A test of a freeze behind 300 lower limits passed, and then failed
when the radio's luck changed. Played from 16 starting times, it showed that the first pass had been luck:

| change | slowest of 16, until the desk shows the freeze in force | within five minutes |
|---|---|--:|
| None | 1,055 s | 3 |
| No calls to a relay that is owed an amendment, and every question paced singly | 1,225 s. It also broke three tests | 8 |
| The desk does not heed its own lower limit until its witnesses hold it, and sends one page of limits at a time | 580 s | 14 |
| The same, with no calls to a relay that is owed an amendment | 235 s | 16 |

The first guess, that calls were the drain, was wrong. Most of it was the steward's own order to heed a limit, retried at a payment's pace for as long as the
witnesses lacked that amendment. Dropping the calls then showed that reports could take the whole routine budget for 50 minutes, so reports and amendments now take turns.
