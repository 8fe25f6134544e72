# The texts' roofline, and what stands between

**Problem.** `ordinary-day` was to cost the relays 14,000 s, and a market day's texts were to take half an hour at p90. Neither is met.
This page says where the airtime goes, what was tried, and why so little of it paid. [text-costs.md](text-costs.md) has the earlier rounds.

All runs have stand-in signatures, and each figure is one run. The switches, and a probe that prints every relay's frame, are in the commit
*Try cheaper hops for texts, each behind a switch*.

## The roofline

Each of valley 5's 100,000 texts takes its cheapest path over the true links, at each link's cheapest rate. Loss is repaired at its mean cost. Frames are full,
a text is 23 bytes with a label of 26 bits, and nothing is acked. It bounds the relays' total, and not the busiest relay.

| | texts that need a relay | relays' sendings | relay seconds |
|---|--:|--:|--:|
| Only relays forward | 52,168 | 135,000 | 5,900 |
| Any crowd forwards too, for nothing and with no coordination | 40,337 | 70,000 | 3,050 |
| Measured at `d7301bfc`, with all acks | about 40,000 | about 135,000 | 13,300 |

The measured counts are scaled from the two hours below. That day's other 8,800 s were the ledger's.

So texts cost 4.4 times the bound. A factor of 1.9 is sendings, and 2.3 is the price of each.

| share of the post's airtime | a quiet evening, all relays | `real-day` 5 from 14:00 to about 19:30, the busiest ten |
|---|--:|--:|
| *By piece:* texts' first tries | 59% | 45% |
| Sent again | 13% | 23% |
| Sent by the near relay, after the far one missed | 6% | 15% |
| End-to-end acks, probes and the shortest texts | 16% | 14% |
| Frames with only hop acks | 5% | 2% |
| *By field, in frames of mail:* the pieces' bytes | 42% | 57% |
| Preamble, header and tag | 36% | 15% |
| Labels | 14% | 23% |
| Riding hop acks | 8% | 6% |
| Pieces in a frame | 1.6 | 5.4 |

A quiet relay is given a piece every 22 s. To double its frames' load, each of three hops would have to wait some 40 s. Behind a backlog frames fill by themselves.

## Trials on a quiet evening

`ordinary-day` 5's texts of 17:00 to 19:00, five hours after the start. The cost is all that relays sent but the ledger's pieces and prompt acks.

| change | relay seconds | p90 / p99, s |
|---|--:|---|
| None | 1,886 | 46 / 158 |
| A forward acks the whole frame that brought it (explicit acks still sent) | 1,890 | 47 / 173 |
| Acks ride on more frames | 1,884 | 47 / 161 |
| Acks ride on fewer, and readers hold theirs for 10 minutes | 1,925 | 45 / 167 |
| Readers hold their acks for 18 minutes | 1,854 | 45 / 164 |
| A reader's ack waits 10 minutes for a ride at any relay | 1,879 | 47 / 159 |
| Hop acks wait 20 s for 30; get their own frame more readily | 1,910; 1,914 | 45 / 155; 46 / 170 |
| Echoes at a quarter of the price, with three copies | 1,868, and 37% more for handsets | 42 / 163 |
| Handsets' airtime at a third of the price, so they aim further | 1,865 | 48 / 165 |
| Five seconds more for company at each hop | 1,830 | 59 / 202 |
| A far relay counts as a second chance, and its ack spares the near one's | 1,889 | 46 / 165 |
| Loss priced 60% higher | 1,888 | 44 / 167 |
| Busy relays priced less steeply, which would load them more | 1,811 | 47 / 196 |

None is kept. Each gain of over 1% costs delay, battery or the busiest relays. **The wrong guess** was that repeats are waste. A link 1.5 dB under SF7's floor
costs the same at SF7 with repeats as at SF8 without, so the router is on a flat optimum.

Priced and not built:

| design | at most | why so little |
|---|--:|---|
| One ack for many frames, by sequence numbers | 4% | It halves an ack's 15 bits, and each frame needs a number |
| One end-to-end ack for a village | 2% | Each reader's 32-bit tag is for one writer, so only a label's 13 bits can be shared |
| One label for a village's texts | Under 1% | It saves 4 bits when two of 25 villages coincide, and costs a flag |
| Crowds as forwarders with custody | 48% on paper | The near relay's ack to the handset costs over half of the sending that it saves. With no ack, a payment's echoed hop takes 2.8 frames |
| Two opposite texts in one coded piece | About a quarter, behind a backlog | Both next hops must have overheard the other text. It is the largest gain that is left |

## Behind a backlog

After `real-day` 5's market, 28% of the hops between relays were sent again. Two causes stood out.

- **Nothing learnt from missed acks.** A miss was forgotten in 60 s, and a text's next try comes later. One link lost 1,583 of 1,677 sendings, all by the same echo.
- **The common channel.** At -3 to 0 dB it lost 34%, where a trunk lost 17%. Hops went there so that a handset's piece could share the frame.

`real-day` 5's texts of 17:00 to 20:00, pressed into two hours:

| change, by itself | relay seconds | texts sent again | p90 / p99, s | kept |
|---|--:|--:|---|---|
| None | 3,430 | 7,811 | 120 / 771 | |
| **Each rate and the echo priced by its record of acks** | 3,376 | 6,996 | 111 / 672 | Yes |
| The same, twice as strongly | 3,491 | 5,855 | 121 / 788 | No |
| Misses remembered for ten minutes | 3,455 | 7,269 | 119 / 748 | No |
| **A backlog keeps faint hops off the common channel** | 3,392 | 7,460 | 116 / 607 | Yes |
| And does not ask the reader's village to overhear them | 3,417 | 7,822 | 118 / 675 | No |
| Oldest first, by a text's whole age | 3,455 | 7,797 | 124 / 892 | No |

These gains are near the runs' noise of about 1%. As built, the record is also kept when a relay that seemed down is heard, and the day was not played again for that.
Pieces for one hop now stand together in a frame, which saves about 10 bits each time and was not measured.
On `market-day` 5 the three changes together moved nothing that one run can show. The record has a weakness: where loss is not a matter of strength, it tries a slower rate before another relay.

## While the market trades

Texts stop at a relay that trade uses once it sends at 45% of its budget. At relays of scarcity 5 to 7, a tenth of the texts then waited 45 minutes, and no backlog was told.
By the duty rule a rush has the same burst after any pace up to 60%. So that limit was taken out, and the reserve raised from 80 to 90% of the burst.

| runs to 12:00; p50 / p90 / p99, s | payments | texts, with those in flight at their wait so far |
|---|---|---|
| `market-day` 5 | 48 / 103 / 271 | 165 / 2,689 / 9,418 |
| With no limit of pace | 48 / 96 / 281 | 145 / 1,950 / 7,582 |
| `real-day` 6 | 57 / 111 / 193 | 599 / 4,047 / 11,825 |
| With no limit of pace | 60 / 127 / 263 | 518 / 3,569 / 10,733 |

**It is not kept, since payments pay for it.** Under the earlier controller it also cost them 1 to 4 s at p50, in each of several pairs of runs. The rush was no slower in `real-day` 6. The
cost is in gathering, most likely because the controller reads the least airtime in hand, and texts keep that lower. Hiding the texts' pace from routes' prices lost the texts' gain.
The next step is to tell the controller only of what payments themselves have spent. Texts between near villages gain most: those over half an hour fell from 972 to 233.

## Rain

**We guessed** that routes were slow to learn of rain. They are not. The example `crossing` carries batches and their answers in valley 5, with no ledger:

| | relay ms for a batch and its answer | the texts' roofline, s |
|---|--:|--:|
| Dry | 1,309 | 3,050 |
| 3 dB of rain, unannounced | 1,899 | 4,200 |
| Every link 3 dB weaker, with an exact survey and wards seated for it | 1,972 | |

Rain costs 45%, the bound rises by 38%, and a valley that knew of it beforehand does no better. Only slack can pay for rain, so no margin was added.
