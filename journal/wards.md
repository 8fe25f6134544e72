# Drawing the wards

**Problem.** On market day a ward costs one batch every half minute whatever its size: about 130 bytes out to the seats, one repeat
among them, five votes of 75 bytes, and a seal back. The first drawing (115270f) gave each new home its seven nearest relays unless
an existing ward would do. That made 7 to 10 wards.

**What was built** (56a8e8b, `crates/charter/src/wards`). Price every way by airtime, dearer where through traffic is heavy. For each
pool of relays that a group of neighbours may use, find the cheapest seven: the way in from the market, a tour of five with any two
off, and what they fail to overhear. Then cover the homes with the cheapest such sevens, by a beam search along the valley. It takes
0.2 s for 70 relays. In the three valleys below it makes 5, 6 and 6 wards, and no relay sits in two. An exact set cover over every
possible pool, run once beside it, shows that no drawing has fewer.

## Options

Three valleys: the reference `market-day` and two others. Each option changes one constant.

The flow model of `harrow plan` (8c45cca), on the full market day. Load on the busiest relay in the busiest hour, with no handset forwarding:

| drawing | wards | reference | second | third |
|---|---|---|---|---|
| Seven nearest | 8, 10, 7 | 340% | 366% | 375% |
| **As built** | 5, 6, 6 | 292% | 315% | 350% |
| No regard for the way from the market | 5, 6, 6 | 293% | 342% | 348% |
| No price on bottlenecks | 5, 6, 6 | 288% | 329% | 345% |
| Bottlenecks at 4, not 1.5 | 5, 6, 6 | 292% | 313% | 345% |
| No price on failing to overhear | 5, 6, 6 | 292% | 312% | 345% |
| No price on a shared seat | 5, 6, 6 | 292% | 315% | 350% |

`harrow sim` at 6f25b1f, until 16:00, one seed. The full day still collapsed at that commit, so this is **4% of the payments and 20% of
the texts** (`harrow scale`), where batches are small and few wards help least. Payment p99, and all relays' airtime:

| drawing | reference | second | third |
|---|---|---|---|
| Seven nearest | 133 s, 7,450 s | 1,209 s, 9,172 s | 83 s, 7,028 s |
| **As built** | 116 s, 7,068 s | 73 s, 7,305 s | 77 s, 6,812 s |
| No regard for the way from the market | 82 s, 6,846 s | 185 s, 8,018 s | 70 s, 6,854 s |
| No price on bottlenecks | 75 s, 6,857 s | 74 s, 7,260 s | 75 s, 6,926 s |
| Bottlenecks at 6 | 71 s, 6,927 s | 71 s, 7,199 s | 86 s, 6,860 s |
| No price on failing to overhear | 74 s, 6,824 s | 70 s, 7,172 s | 70 s, 6,915 s |

With a second seed the reference valley as built gives 71 s, so differences in p99 of that size are noise.

## What was learned

- Two things matter: few wards, and seats on the market's side. The finer prices make no difference that could be measured. I had
  expected the price on bottlenecks to matter. Probably the rule leaves too little choice once the wards are as few as possible.
  The finer prices stay, as tie-breaks, until the full day can judge them.
- The width of the beam made no difference from 1 to 500 in these valleys. 48 is a margin for places that are not long and thin.
- The seven cannot all hear each other. They span about 4 km, and in the outer wards a seat hears 1 to 6 of the others well at SF7, mostly 3 or 4.
- A fixed price on every ward, on top of its seats', changed no drawing in sixteen scenarios.
- With several markets, a home is taken to use the nearest, unless the steward names another. A wrong guess can overload both: see [growth.md](growth.md).

## A bound on a ward's size

**Problem.** The cover priced a ward the same whatever its size. In valleys with uneven villages, 8 of 13 drawings had a ward of over 1,200 members,
and one had 1,901. A ward has one channel for its orders, and one of 1,374 failed in the rush even with a true survey.

| option | result |
|---|---|
| Halve any ward of over 1,100 members afterwards | Tried as a patch. It always adds a ward, and each ward is another stream of batches. Valley 7 had a ward of 196 beside that of 1,374 |
| A hard limit in the search | Not built. A far ward that is 5% too large would cost a whole further stream along the valley |
| **A ward's cost rises with the cube of its size above 1,000.** The search may close a ward early, and homes then move to the ward where they add least | Built |

The largest ward and the number of wards, on `real-day`:

| valley | 5 | 6 | 7 | 8 | 9 | forked | dales | spread | mouth | basin |
|---|---|---|---|---|---|---|---|---|---|---|
| before | 1,017; 5 | 1,270; 5 | 1,374; 5 | 1,220; 5 | 1,369; 5 | 1,099; 5 | 1,901; 5 | 1,353; 5 | 1,650; 5 | 1,715; 4 |
| after | 1,017; 5 | 981; 6 | 1,113; 5 | 1,142; 5 | 1,179; 5 | 947; 5 | 1,010; 5 | 1,012; 6 | 918; 6 | 999; 5 |

Only *spread* now has relays that sit in two wards, three of them.

**No gain: distrusting the survey.** Links that look better than the map predicts were shrunk by 40% of the excess, and all by 2 dB more. By the true links, a seat
was then heard by 3.97 of the other six, against 3.90, as a mean of 13 valleys. The rule for witnesses leaves too little choice.

Alone, the bound took the payments overdue at 09:00 from 750 to 218 in valley 6, and from 456 to 137 in valley 7, in one run each.
