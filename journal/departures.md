# An aggregator who goes home

**Problem.** On `real-day` about 3% of aggregators leave the market with their batch. A trace of the payments that took over 250 s outside the rush put half to two thirds of them down to that.
The handset listened in a room and then on the answer channel, so it took one to five minutes to learn that it had moved. Meanwhile it sent the batch to relays that were out of reach, and its payers ordered again.

Figures are the 250th slowest payment to 11:00, in seconds, with stand-in signatures and one run each. Luck moves one by half.

| | `real-day` 6 | 7 | 52 | `shuffled` | `market-day` 5 |
|---|--:|--:|--:|--:|--:|
| Neither | 669 | 216 | 244 | 263 | 156 |
| Standbys (`b92f310a`): the aggregator broadcasts its batch, and three payers can send it | 393 | 248 | 273 | 550 | 149 |
| **The aggregator notices within 21 s, and sends at once** | 336 | 187 | 164 | 201 | 148 |

The last row also has the changes of the third row in [savings.md](savings.md), so its own gain is known only by count.
Payments over 220 s whose aggregator had left went from about 150 to under 10 in valley 7, and from about 140 to about 20 in valley 52. In valley 6, whose relays were dry, 190 remained.

**Standbys failed** for two reasons. Most aggregators that leave do so while they still gather, when there is no batch to broadcast: in three hours standbys finished none to twelve batches.
And one of the three often missed the certificate, and sent 24 to 67 batches again that were finished already.

**Not built.** Handing the tray to the newest payer every half minute would suit these scenarios, in which nobody leaves within 30 s of paying. Nothing says that real shoppers are so, and the successor could not weed out a false signature.
