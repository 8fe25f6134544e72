# 650. Each late payment crossed the valley as a whole batch (K17, K18, HA1)
**State:** this cause is fixed. [416](416-what-still-jams.md) has what is left. **Found by** a model tracing `market-hour` in the simulator.

## How it showed
In valley 71, 624 certificates were shown 4,175 times, at about 145 bytes each. That was about half of the busiest relays' airtime from hour 3 to hour 12. Two thirds went at a payment's urgency, so older questions among the texts waited up to nine hours. The last payment came at hour 17.3.

## Cause
A certificate cannot be cut down to one order, and only the payer sent it.

## Fix
In a jam the payer only asks for the receipt. The till lets such payments gather, and has the paying ward reissue them as one certificate (`wallet/shortfall.rs`, and [payment.md](../../docs/payment.md#when-the-payer-has-left)). No message is new.
A certificate of up to four orders is still shown, since that is hardly dearer.

## Trials
`market-hour` in valley 71, with stand-in signatures, one run each. Each pair is the payments unpaid and the payers not told. All have [412](412-repeats-that-keep-a-jam.md) and [413](413-forged-word-of-a-jam.md).

| | hour 8 | hour 10 | hour 12 |
|---|---|---|---|
| As it was | 1,934, 2,663 | 1,284, 2,059 | 727, 1,315 |
| Only late certificates as texts. Not kept | 1,769, 2,380 | 838, 1,607 | 199, 543 |
| Only [the depth of backlogs](651-the-scale-of-backlogs.md) | 1,591, 2,300 | 925, 1,624 | 467, 857 |
| Only fetching, in a jam of the ledger's | 301, 3,485 | 24, 1,689 | 0, 1 |
| Fetching in any jam, depth, no link in the question, and no checkpoints | 96, 2,942 | 1, 106 | 0, 0 |
| The same, with lone acks paid from the reserve. Not kept | 90, 3,087 | 0, 109 | 0, 0 |
| The same, dropping a twin that is overheard on its way to a lower relay. Not kept | 861, 2,880 | 131, 2,393 | 1, 5 |
| The same, with more tries of one hop and dearer far relays. Not kept | 832, 2,734 | 35, 2,221 | 0, 1 |

Those trials had a mistake that the story then found. The till read out a reissue's receipts in the market's room, so payers were told only when they asked again.

**How long to gather is not settled.** Three hours in a jam of the ledger's was tried against one, on one build. `market-hour`'s slowest payment took 11.2 hours for 9.0 in valley 71, and 10.0 for 10.2 in valley 70. So one hour was chosen.
The doubled day ended after that choice, and favours three: 4,288 payments were overdue at hour 36, against 5,355.

## Tests
`payments/tests/stories/late_takings.rs`. `in_a_jam_a_dozen_late_payments…` and `a_till_stops_gathering…` fail on the code before the fix, though they were written after it. The other two pass there, and guard the way back to the payer.

## Cost
- In a jam, a late payment waits for its question's turn among the texts, and then up to 75 minutes at the till. One that is alone there then crosses twice more.
- A till that restarts forgets the questions. Their payers ask again when the jam ends, or after 12 hours.
- A sale that needs its link, at a till that has restarted since the order was certified, gets it only after the jam, or after 20 hours.
- A forger can have a till ask a ward for payments that there are not, once in ten minutes. Each 20 of those hold up true ones for up to 45 minutes, and 256 are kept.
