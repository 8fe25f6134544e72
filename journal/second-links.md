# Measured links

**The problem.** Every route rested on the steward's survey. With map positions alone, one text in seven had not arrived by noon of an ordinary day,
and with a survey 6 dB out, over one in four.

It was built twice: for the second design (`5a09e8a`), and then for the first, which stayed in service (`fb6dd07`, `2f5535e`). Every figure is from one run
on the reference valley, from a real start, and one run varies by a third. Waits are in seconds.

## What was chosen

| option | why, or why not |
|---|---|
| Flood every link's state | About 3 KB for this valley, but it grows with the network, and nodes would disagree about heights while it spread |
| Have the steward amend the survey | All would agree, but it needs a steward's attention for every fade |
| **Heights from the survey, and costs from measurements nearby (fisheye routing)** | Chosen in both designs. Pieces still cannot loop |

An oracle decided that. In the second design, with positions alone, nodes that were given the true links and kept the map's ranks spent 5% more relay airtime on an ordinary day than in
the exact valley, and no more on a light market day. Given the true ranks and left to measure the links, they spent 17% more. So the links matter, and the ranks hardly do.

## The first design

Each relay keeps a copy of the atlas with the corrections in it, so every rule that reads a link got the measured one unchanged. Advertisements are frames of their own,
so the frame's format is as it was, and a true survey costs nothing.

| played to noon | the commit before `fb6dd07` | `2f5535e` |
|---|---|---|
| ordinary day, positions alone: texts' p90, and how many had not arrived | never; 4,034 | 217; 140 |
| ordinary day, survey 6 dB out | never; 8,054 | 819; 677 |
| market day with no texts, survey 3 dB out: payments' p50 / p90 / p99 | 63 / 109 / 263 | 66 / 124 / 286 |
| its relay seconds | 8,734 | 7,812 |

So at 3 dB, measuring saves a tenth of the airtime and does not speed payments. With a true survey, the market day with no texts took 9,410 relay seconds before and 9,488 after, on an earlier commit.

**Most of the gain is the locator's.** Measured links alone left 3,068 and 6,891 of those texts. One gross error in the survey sent a whole spot's handsets away on one relay's frame, and back on the next one's, and each move is told across the valley.
By 07:00 there had been 93,000 moves with the survey 6 dB out, 19,000 with positions alone, and 400 in the exact valley. A handset now remembers the link that made it flap.
By 10:00 that left 8,900 and 4,800 moves, and 527 and 157 texts on their way, against 96 in the exact valley. That run took any error up to 28 dB for a quirk.
It then mistook real quick round trips for flaps, so the limit is now 24 dB, against the map as well as the survey.

| the whole market day with texts, at `2f5535e` | payments' p50 / p90 / p99 | texts' p50 / p90 while trading | clean |
|---|---|---|---|
| true survey and clocks | 63 / 109 / 262 | 1,418 / 15,490 | yes |
| positions alone | 59 / 96 / 171 | 1,773 / 18,411 | yes |
| `--rough`: 3 dB out, wrong clocks, and half of the handsets off overnight | 76 / 192 / 601 | 1,953 / 19,026 | yes |
| survey 6 dB out | 81 / 234 / 764 | 3,533 / 25,329 | no: 72 texts had not arrived at the end |

So `--rough` is within the aim of 25% for texts, and far from it for payments' p99. Of six `hamlet-rush --rough` draws, three of them with positions alone, four were clean, where all six exact ones were.

## The second design

Relays passed on each other's advertisements in their load reports, handsets used them too, and each node learnt how far to trust the survey.
With a market day at three tenths of its payments and no texts, to 10:30, payments' p50 / p90 / p99 were:

| | | relay seconds from 08:00 |
|---|---|---|
| true survey | 63 / 110 / 189 | 2,353 |
| positions alone | 62 / 116 / 192 | 2,569 |
| the same, without advertisements | 70 / 137 / 389 | 2,573 |
| survey 6 dB out | 68 / 146 / 634 | 2,879 |

Before, to 11:00, the last had left 808 of 4,570 unpaid. A full market day collapsed in that design whatever the survey.

- **Measuring first made things worse.** A shopper who had got home still claimed to be at the market, and the relay beside them advertised a fine link to it: a wormhole.
  Both designs now ignore a frame to or from a handset that is 13 dB louder than surveyed.
- **A faint link's frames all come just above the floor,** so they seemed to confirm whatever was believed. They are now weighed by the variance of the truncated distribution.
- **A locator that learns its home's signal strengths** stopped the flapping, and also learnt real moves away: the swarm failed 10 seeds of 600, where it had failed 3 of 1,000.
  One that widened its tolerance with the survey's error failed 2 of 600, and put many more handsets at a market that was shut. It was not kept.

## Left

- A market's links are not measured, since it is several spots that its handsets cannot tell apart. Nor are links between two spots.
- A link that the survey lacks, or puts below -17 dB, is never used, since a label cannot name it. A spot's keeper and spreading factor stay as surveyed.
- Wards are drawn from the survey, once.
- Nothing that is learnt survives a restart.
