# Receipts in a rush, and certificates that come after the close

All runs have stand-in signatures.

## Receipts

**Problem.** Outside a rush a payer is told 3 or 4 s after the payee, and 12 s at p90. In a rush it was 153 s, and 370 s at p90. Long batches also outlasted the 15 s that a payer listened for.

`market-day`, valley 6, forked just before its rush. Payments are those of the rush's quarter of an hour, about 2,370. Each row is three lucks.

| readings | told after over 240 s | offering: mean, p99 |
|---|--:|--:|
| Three, in the ward's own room, 150 s late | 804 to 922 | 9.4 to 10.2, 87 to 96 s |
| **The same, 90 s late** | 575 to 610 | 10.1 to 10.5, 92 to 107 s |
| The same, 45 s late | 508 to 707 | 12.0 to 13.6, 102 to 118 s |
| Three, in two middling wards' rooms, 90 s late | 859 to 1,164 | 11.6 to 12.2, 141 to 150 s |

One reading 150 s late, as it was, left 962 of 2,818 over 240 s in an earlier run, and offering took 8.6 to 9.6 s. So a third fewer wait that long, and offers take about a second more.
Reading at once lost over half of the peak's receipts. SF8 for readings was not tried, since batches' echoes use it on those channels.

**A wrong guess:** that sale links, which fill the common channel at the peak, made payees miss long certificates. With no links at all they missed as many (12 lucks, "Try sending no sale link at the peak of a rush").
The aggregator had run out of airtime before its first broadcast.

## After the close

**Problem.** In a market of 15 minutes, where three relays die at the peak and everyone then goes home, hundreds of certified payments reached no payee for hours.

- Payers waited three hours for neighbours who had no receipt to bring. They now ask once the relays stop saying that the market is on.
- That question went to the empty square, and was repeated only an hour later. It now goes to the payee's home.
- Each payer then showed its whole batch, at 3 to 4 relay seconds. The till now fetches a reissue, for about 1.8, and one serves several payments. So `shortfall.rs`, which we had meant to delete, now serves outside jams too.
- A seat asked again for totals whose first answer was still in a queue. It now waits ten minutes among busy relays.

| two seeds, on the same build | p99, s | payers told, p99 | mean wait between certificate and payee | relay seconds |
|---|--:|--:|--:|--:|
| Without these | 5,120, 6,480 | 11,716, 9,502 | 82, 69 | 5,843, 5,823 |
| With them | 6,442, 4,227 | 7,120, 5,192 | 78, 43 | 5,735, 5,735 |

So payers are told sooner, and the payees' p99 is within luck. The four were not measured apart. On an earlier build, whose aggregators ran dry, they took the unpaid from 152 and 12 to 134 and 0.

**What is left.** Relays take up to an hour to notice the close. A dry ward lets one draft pass in four minutes, so reissues go unanswered. Routine checks and their refreshes take most of the relays meanwhile.
Sending a late batch once to each payee's ward, to be broadcast there, would cost about half as much as the reissues, on paper.
