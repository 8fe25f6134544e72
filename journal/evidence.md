# Evidence of takings, and why it cannot leave the payment's path

**Problem.** Stalls start with almost no credit, so what they spend must first be proven to their own ward. With unlimited credit, which is a bound, the p99 [halved](market-trials.md).
All runs have stand-in signatures. Each is one run unless it says otherwise.

## Where it goes

Relay seconds in the market's first hour of `market-day`, valley 6, at "Make no refresh of totals as the market opens". Hop acks add about a sixth.

| | how many | seconds | each |
|---|--:|--:|--:|
| A certificate to the stall's ward, and round its seats, with repairs | 78 | 138 | 1.8 |
| A voucher: asked for, signed, brought back, shown, and round the seats | 43 | 131 | 3.0 |
| All relays, with texts | | 1,388 | |
| The same with unlimited credit | | 1,172 | |

The next 77 minutes cost 180 s. On `real-day` the third hour cost about 40.

## Sending it ahead of need does not pay

We expected a few vouchers, each for all of a ward's stalls, to replace most showings. A model replayed the day's payments with the costs above, to count showings under each policy.

| policy, valley 6 | the day, s | first hour, s | payments that need a showing | vouchers waited for |
|---|--:|--:|--:|--:|
| One certificate if it is enough, or else vouchers (as it was) | 551 | 241 | 205 | 81 |
| Only vouchers | 520 | 244 | 145 | 171 |
| Up to two certificates | 648 | 291 | 280 | 11 |
| One voucher for the stalls of all wards | 685 | 309 | 157 | 114 |
| A certificate only if it is most of what its ward has paid | 504 | 247 | 179 | 81 |
| That, if certificates could add to a voucher | 469 | 243 | 185 | 56 |
| As it was, and a stall that is nearly out fetches a voucher ahead | 537 | 254 | 151 | 50 |

No policy is far from any other. Vouchers on a timetable, in a simpler model, took 7 to 36 of 81 payments off the path and needed 5 to 103 more vouchers.
**The cost belongs to stalls that spend all that they have.** Without the payments that could not be afforded when they were keyed in, the model needs 27 vouchers for 81. Such a payment goes when the last taking
that it needs has come, and then needs every taking, from three or four wards. Nothing can be sent ahead for that.

## Not built

| design | why, on paper |
|---|---|
| A voucher that rides in the tour, the seal and the next batch | A crossing costs by the byte, and batches have no room to spare. It is 1.7 s for 3.0, and takes two batch intervals |
| Lines of 13 bits for 28 | A tenth of the cost, and a rounded line is no use to a stall that needs it all |
| One summed signature for a stall's several vouchers | 2 to 4% |
| Three signers for five, since one honest one proves a lower bound | A sixth of a voucher's cost. Three keys could then mint money |
| The ward by the market vouches for all, from what it overhears | Five of its seats must hear the square, and any that missed a certificate lowers the line |
| Witnesses vote on a claimed sum, and the payee checks the proof in earshot | It alone would reach the bound. But five votes would no longer make a payment final |

## What changed

- **The hold for a lull is gone.** It kept payments for up to half an hour. With no wait at all, the others' p99 rose from 343 s to 519 and 584 s, since a voucher costs a dry rush as much as a batch.
  So one certificate goes at once, and only a voucher waits, for four minutes at most.
- A certificate of several frames is not shown, since a voucher is cheaper.
- A seat that finds no funds says what it has proof of from each ward. It used to get its peer's last three records, which missed one of four vouchers and had the order refused. The airtime did not change measurably.
- **A stall is deaf for up to 90 s after it asks its ward anything.** Questions about refusals at the opening, which nobody could answer, cost its customers up to 20 minutes. At a large market they now wait for the close.
  From home they were 4% of the relays' airtime on `real-day`.

## How near the bound

`market-day`, valley 6, to 10:17, with long batches and the shorter round trip. The last row of the model's table was built ("Prove takings ahead of need, and hold no payment for a lull"), gained nothing, and was taken out.

| | all payments, p50 / p99 | those that spend another ward's takings | vouchers | evidence, relay seconds |
|---|--:|--:|--:|--:|
| A voucher ahead of need | 54 / 213 s | 59 / 180 s | 88 | 417 |
| **Only on need** | 54 / 213 s | 58 / 196 s | 79 | 404 |
| Unlimited credit | 45 / 123 s | | 0 | 0 |

Payments that spend takings are now about as quick as any other (54 / 195 s), where their p99 was 689 s against 343. **The bound is not reached.** Evidence is still 12% of the relays' airtime in those hours, and
the controller pays for it with a longer interval. Two fifths of the slowest hundredth could not be afforded when keyed in, which the bound leaves out. Half of those are signed within a second of the last taking that they need, and nine in ten within 170 s.

## Polls

Every ward polled every other, whatever their trade: 552 questions every 4.5 hours in four valleys. Now the paying ward begins, until the other says that it holds everything.
That adds one short crossing for each change. It was not measured on four valleys. A refresh still asks every ward, since a ceiling needs each one's signature.
Polls that had waited for idle relays also went ahead in mid-market, at their seat's hour: 77 s in the hour after the rush of `real-day` 6.
