# Four valleys end to end

**Question.** With 16,000 members, 280 relays, four markets, and 5% of payments and texts crossing into the next valley, is local payments'
p99 within 25% of one valley's, and does a relay's upkeep stay the same?

**At full load the answer is no.** Four `market-hour` valleys, to the end, at `f404aa0`. Each row is one run, but for the first, which is three seeds.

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

Not done here: a run of many days for the disk and start-up figures, and a run with 65,000 members.
