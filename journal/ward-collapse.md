# A ward that collapses after a failure

**Problem.** On `real-day-failure` 14, 935 payments never ended, and on 15 over 3,000 were overdue all afternoon. Every frame was opened and put down to its message.
The market was not the cause: in valley 14 five of the six wards were back within an hour of the failure. **One ward spent all its airtime on doing things twice, and stayed so.**

Runs have stand-in signatures. A *small* day keeps only the stricken wards' payments and an eighth of the texts. It collapses in the same way, at a fifth of the cost.
The probe and the switches are in the commit "Keep the probe and switches of the trials on a ward's collapse".

## Valley 14: a ward cut nearly in two

The blackout takes the one seat between a ward's near three and its far three, in rain, as the rush's batches of four and five frames arrive.

1. A step crosses the gap to a seat that lacks the batch. That asks for it, waits 7 s, and hands the step back while the frames are on their way.
2. The step goes to the next far seat, and the batch is brought again. Four batches took the savings of eight relays in two minutes.
3. A market's batches passed the admission queue, since their aggregators are paced by the ward's answers. There were none.
   An hour later eight collections were under way, each step queued for minutes, and each forked when it timed out.

The ward's relays then sent 31 to 39 s an hour for about one certificate in ten minutes. The seat had long been back.

| small day, to 12:00 | unpaid, by draw |
|---|--:|
| Before | 1,932; 1,843 |
| Both ends of a step wait a minute for the batch, and nothing is handed back | 771 |
| One collection at a time, alone | 961 |
| A market's batches rest as others do, alone (not kept) | 509 |
| A piece between witnesses is sent four times at most, alone (not kept) | 1,846 |
| **The first two, and a seat that finds its ward dry is slow to give up a step** | 270; 139 |
| And a step through the mesh is priced at the dearest seat, and a batch that is whole is not broadcast again | 179; 296 |
| That, with waits of 200 and 400 s | 268; 112 |
| That, with a second of airtime at most for a piece | 242; 291 |
| That, with no batch sent to a random seat, and fewer questions in a dry ward | 394; 205 |

Nothing below the bold row beat luck, and none of it was kept. The small day's trials also held a batch behind a collection that was overdue in a ward with airtime. That rule was left out.

## Valley 15: four witnesses start together

The three that kept their power have voted on a rush's batch, so each answer to a waking peer lists its pledges in five frames. A relay that has just started earns one ack in 7 s.
Its peers sent each frame again within seconds, up to ten times, and ran dry for an hour themselves. Catching up took up to 141 s of airtime, and an hour.

| small day, to 11:30 | unpaid, by draw |
|---|--:|
| With valley 14's changes | 1,893 |
| And all retries back off from the third | 759 |
| And instead a backoff from 15 s, only towards a dry forwarder | 430 |
| Both, from 30 s; or also from a dry sender | 411; 747 |
| **That backoff, only for pieces between witnesses** | 638 |

These draws differ mostly by whether the rush's first batch was half voted, so they show that some backoff is needed, and not which.
`market-hour` 14, where every relay starts dry, chose. With batches and answers backing off too it left 1,726 to 1,898 unpaid in four runs.
Without, it left 718 to 1,805 in five, and the build from before left 959 and 1,189. So it is not mended, and luck hides whether it is worse.

## Whole days

Each run is stopped at 13:00, and a payment that is then unpaid counts with its wait so far. The builds after also have other changes of the same day.

| | valley 14: p50 / p90 / p99, s | unpaid | valley 15 | unpaid |
|---|--:|--:|--:|--:|
| Before. Only those unpaid after 15 minutes are counted | | 1,778 | | 3,184 |
| With valley 14's changes | 61 / 401 / 3,901 | 118 | | |
| And a backoff for every payment's piece | | | 88 / 1,805 / 9,515 | 377 |
| The same, where a newcomer takes the ward's silence from others' batches | 63 / 421 / 6,933 | 212 | 83 / 1,934 / 10,360 | 373 |
| **The backoff only between witnesses** | 61 / 296 / 3,418 | 109 | 117 / 4,835 / 12,151 | 1,118 |

**Valley 14 no longer collapses, and valley 15 is not cured.** Its last run is three times worse than the two with the wider backoff. That may be luck, or the price of `market-hour`: there was no time for more draws.

Days without a failure are as they were. Through the rush, `market-day` 14 went from 44 / 74 / 124 s to 45 / 73 / 131 with the wider backoff. `real-day` 16 went from 69 / 137 / 320 to 72 / 159 / 340
with valley 14's changes. On a later build it had 76 / 206 / 487 with one collection at a time and 77 / 208 / 480 without.

## What is left

- **The aim of 30 minutes is missed.** A relay that has spent its savings earns 6 ms a second for an hour, and a ward certifies next to nothing for the first 45 minutes of that.
- **Pledges are listed one order at a time,** to each waking peer apart. Naming the batch would make five frames one, but it changes what a witness wakes on.
- **Aggregators send to a silent ward about once a minute between them.** That is all that a dry relay on the way earns, and in valley 15 it starved the next ward too.
  A seat could say that a batch is in its queue.
- **`market-hour`** jams for another reason. Most of a slow payment's wait comes after its certificate, which the payee missed, and whole certificates then take a third of the busiest relays' airtime.
- **A dead witness in the square** was named by aggregators for under two minutes in valley 14. That and made-up links were not worked on.

## Mechanisms taken out on trial

`real-day` 16 to 09:25, which is before its rush. One run each, and none of these removals was kept.

| without | relay ms a payment | p50 / p90, s |
|---|--:|--:|
| Nothing | 317 | 73 / 167 |
| The relays' advice of exits | 314 | 74 / 176 |
| The forecast of a market's first hour | 319 | 69 / 140 |
| Dropping a batch's twins once it has reached its ward | 322 | 73 / 169 |
| A forwarder's memory of pieces that have passed | 331 | 77 / 201 |

Through the rush, to 10:10, the same day had 76 / 206 / 487 s and 263 ms. Without exits it had 73 / 170 / 411 and 260, without the forecast 72 / 158 / 660 and 265, and without both 76 / 196 / 592 and 267.
So exits gain nothing in this valley. They were built for others ([lookouts.md](lookouts.md)), which should be played before their 200 lines go.
