# Four valleys end to end

**Question.** With 16,000 members, 280 relays, four markets, and 5% of payments and texts crossing into the next valley, is local payments'
p99 within 25% of one valley's, and does a relay's upkeep stay the same?

**Local payments are now carried, and their p99 was within 25% in one run of two. Payments between markets wait for hours.**
Four copies of `market-day`, joined by `harrow join`, to 14:40. A run takes about 16 minutes on two threads, and 1.8 GiB.

| which market a village is taken to use | local p50, p99 | p99 of each valley | local, unpaid of 92,000 | one valley alone |
|---|---|---|---|---|
| The nearest (`7e33679`) | 209 s, never | three collapse | 22,732 | 66 s, 184 s |
| The nearest, on the code of the next two rows; payments to 11:30 | 77 s, 1,006 s | 250, 1,196, 1,413, 229 s | 15 | |
| The side that needs fewest wards (`032f323`) | 77 s, 6,379 s | 751 s, never, 358, 329 s | 710 | |
| **Its own** | 66 s, **182 s** | 170, 216, 171, 189 s | 3 | 60 s, 163 s |
| **Its own** (`1ccfa16`), seed 2 | 68 s, **257 s** | 190, 336, 188, 347 s | 1 | 61 s, 164 s |

These markets are not in the middle of their valleys, so each valley's last hamlet is nearer the next one's. Its sixty members then get a
ward over the join, and their small batches cross half a valley and the seats of another market's ward. That is enough to tip a market over.

**A wrong guess:** that the true border is the one with fewest wards. It moved whole villages to the wrong side. Nothing in a survey says where
people shop, so now the steward does, in a column of `sites.csv`, and `harrow join` fills it in. Without that column the second row applies.
Even so each valley has six wards, where alone it has five. Most likely that is because its end villages now have fourteen relays in reach, and must be witnessed from among them.

**Upkeep does not grow** as a share: it is 3% of a relay's airtime in all four of the last runs, and that airtime is 182 and 193 s against 166 and 174 alone.
The growth that was reported below was largely a wrong label. A relay took every slow piece of the ledger's for upkeep, certificates for far payees among them (`312532a`).

**Payments between markets are not mended.** At 14:40, 98% of the 4,800 had not reached their payees: they keep off the relays while a market is queueing.
The rest of that day was not played. With four `market-hour` valleys, to the end (`1ccfa16`), local payments took 69 s and 271 s, and crossing ones two hours at the median, with 50 of 1,068
unpaid three hours after the close. A certificate is its whole batch, about 150 bytes, and crosses some twenty hops: 6.5 s of relays' airtime, where a local payment costs
about a quarter of a second. So 5% of the payments cost more than all the rest. Batches of their own, sent once from market to market, have not been tried.

## Again, at `39722a5a`

One run each, with stand-in signatures, of `harrow draw --day market-day --seed 1`, with 5% crossing.

| | local p50, p99 | between markets: p50, p90 | end |
|---|---|---|---|
| One valley, a tenth of the texts | 53 s, 114 s | | Stopped at the close, with all paid |
| Two such valleys | 55 s, 138 s | 8.5 h, 11.6 h | Every payment and text came |
| Four valleys, all their texts | Not measured | Not measured | Abandoned at 16:00, after 65 minutes |

Two valleys keep local p99 within a quarter of one's. The aim of ten minutes between markets is missed seventyfold, and certificates take 37% of the relays' airtime.
With four, 6,025 payments had waited over 15 minutes at the close, and 6,154 two hours later. Only 4,951 cross, so over a thousand local ones were stuck too, which the runs above did not show. That was not traced.

## While one market was barely carried

Four `market-hour` valleys, to the end, at `f404aa0`. Each row is one run, but for the first, which is three seeds.

| | unpaid at the end | local payments of the first 20 minutes, before the rush: p50, p99 |
|---|---|---|
| One valley | 0 of 5,457 | 68 to 70 s, 135 to 212 s |
| Four, 5% crossing | 6,294 of 21,917, nearly every crossing one among them | 72 s, 220 s |
| Four, none crossing | 6,403 of 21,902 | 73 s, over two hours (53 unpaid) |

All four markets collapse, with or without crossing trade. The likely cause is that a home is taken to use the nearest market
(below). Here that gives three of the valleys a sixth ward, and sends each valley's last hamlet to a ward over the join. A market has no
airtime to spare for either: in six other valleys, each alone, `market-hour`'s p99 was 399 to 1,790 s with five wards and 892 to 9,502 s with six
(`4b88381`). A fixed price on every ward changed no drawing in sixteen scenarios. With two valleys and a quarter of the payments, all are
paid, local ones in 66 s and 135 s, but those between markets take 58 minutes at the median: the payer takes the payee to be in the square.

Four whole market days at half their load collapse too (`572697a`, to 15:00): 30,742 of 49,381 payments were unpaid, where one such valley paid all
with a p99 of 264 s. That run took 39 minutes and 1.5 GiB, and the one valley's two minutes.

## At light load, earlier

When these runs were made, one valley's full market day still collapsed. So the market day here has **4% of
the payments and 20% of the texts**, which already brought the busiest relay to 94%.

    harrow scale market-day --payments 0.04 --texts 0.2 --out one
    harrow join one one one one --out four
    harrow sim four --out run

`harrow join` (8b4cd5c) copies the links across each join from pairs of like length within a valley. A payment is local if its payer and payee
end in the same valley's number. All runs are at 6f25b1f, with one seed.

| market day, until 16:00 | local p50, p99 | crossing p50, p99 | texts' p90 while trading | airtime a relay | upkeep a relay |
|---|---|---|---|---|---|
| One valley | 46 s, 116 s | | 220 s | 101 s | 8.2 s |
| **Four, 5% crossing** | 47 s, 117 s | 34 min, 4.3 h (1 of 175 unpaid) | 2,648 s | 160 s | 20.1 s |
| Four, none crossing | 46 s, 86 s | | 251 s | 107 s | 9.0 s |
| The same, every second valley turned end for end | 46 s, 81 s | | 223 s | 103 s | 9.0 s |

| ordinary day with 25% of its texts, 24 h | local p50, p99 | crossing p50, p99 | texts' p90 | airtime a relay | upkeep a relay |
|---|---|---|---|---|---|
| One valley | 3.3 s, 123 s | | 60 s | 100 s | 3.4 s |
| Four, 5% crossing | 3.4 s, 93 s | 11 s, 466 s | 97 s | 139 s | 3.9 s |

One valley's market p99 rests on ten payments, and was 71 s with another seed. Against that figure four valleys are 65% slower, and at 572ec68
they were 35% slower (182 s against 135 s). So the 25% is met in the table and **not shown**.

## What scales, and what does not

- **Size alone costs little.** With nothing crossing, local waits are no longer and upkeep is 10% higher.
- **Payments between markets do not scale.** Even with two valleys and no texts at all they wait 406 s at the median (2df418b). In one that was
  traced, the payer had its certificate after 44 s, then spent 55 s calling straight to a payee who stood 40 km off, as if at the same market. It
  arrived 200 s after it was handed to a relay. Each goes by way of the payee's home, and is sent again from end to end. Not mended.
- **Upkeep grows with what crosses**, to two and a half times. The ledger's errands count as upkeep, and they travel between valleys too.
  How much of the growth they explain was not measured.
- **A home is taken to use the nearest market.** These markets are not in the middle of their valleys, so each valley's last villages get a ward
  in the next one, and their batches travel the wrong way over the join. Turning every second valley round removes that, and saves 4% of the airtime
  at this load. It should cost more at full load, where it adds a stream of batches. The cure is for the steward to say which market a village uses.
- **The simulator** takes six to eight times as long for four valleys as for one, of which 6 s now go to founding the exchange.

[ten-years.md](ten-years.md) has the run of many days, and the exchange of 65,000 members.
