# What a restart costs

## The problem

The simulator started every node as a founder: with a full duty budget, nothing to catch up on, and sure of its disk. Real set-up
never does. With every handset restarted a day or two before the reference market, 16,670 payments were never made. Each start
cost a fence and five statements for each member, and a handshake for each direction of each conversation.

A check cannot simply be dropped. A restored handset is not told, must end up showing the true balance, and only its payers' wards know what it was paid.

## What was chosen

[protocol.md](../docs/protocol.md#after-a-handset-starts) has the rules: two unsigned summaries, and proof only for a cause or as a slow scrub.

| considered, and not built | why not |
|---|---|
| Four summaries, which would meet every certificate's signers | Twice the airtime, and one relay still speaks for five wards |
| The handset asks each ward itself | Eight questions across the valley for each member, where a witness asks for dozens in one frame |
| No fence unless a summary differs | A forgotten order can be certified after the summaries have agreed. The scrub covers that |
| Texts with no handshake | A restored recipient cannot tell a delayed text of a sender's erased life from the next one due, and may store it after later ones. Only a round trip or a clock rules that out |

## Measurements

One run each of the reference `market-day`, from a real start. *Half off* has half of the handsets off until between 05:04 and 06:45.
*Restarted before* has every handset restarted 24 to 56 hours before the market. Waits are in seconds, and texts are those sent while trading.
Each step adds to the one above. They were run on working copies while this was built.

| step | scenario | payments p50 / p99 | texts p50 | relay seconds | left after 36 hours |
|---|---|---|---|---|---|
| founders, before sale links | | 60 / 158 | 261 | 30,885 | nothing |
| summaries, but statements for every refusal | | 3,338 / never | 3,436 | 63,122 | 2,271 payments, 21,977 texts |
| refuse on two summaries | | 66 / 607 | 1,572 | 48,413 | nothing |
| | half off | 453 / 60,431 | 3,613 | 58,530 | 14 payments, 7,907 texts |
| sale links added; an uncovered payment waits for its summaries | | 69 / 1,041 | 3,143 | 54,512 | 10 texts |
| | half off | 70 / 905 | 3,194 | 56,174 | 719 texts |
| one handshake for both directions | | 69 / 985 | 2,711 | 54,917 | 78 texts |
| | half off | 73 / 1,482 | 2,704 | 56,441 | 1,014 texts |
| echo at once after a start; a scrub five times slower | | 66 / 808 | 2,490 | 48,270 | nothing |
| | half off | 66 / 842 | 2,288 | 54,196 | 7 texts |
| | restarted before | 68 / 875 | 2,750 | 56,296 in 84 hours | nothing |
| | every handset restarted that morning | 68 / 24,628 | 2,662 | 55,901 | 13 texts |
| **sale links by relay only at rest** | | **64 / 573** | 2,452 | 44,221 | nothing that is promised; 985 handsets unsettled |
| | half off | 65 / 813 | 2,521 | 49,185 | nothing that is promised; 1,455 handsets unsettled |
| | restarted before | 62 / 393 | 2,069 | 51,957 in 84 hours | nothing that is promised; 888 handsets unsettled |
| | every handset restarted that morning | 73 / 23,865 | 2,953 | 52,699 | nothing that is promised; 1,892 handsets unsettled |

An unsettled handset still owes a sale link or awaits a summary. The runs do not say which.

Up to 10:06, with one cost at a time made free, 570 urgent requests for statements from stallholders in the first hour were what jammed the
payments. With statements, summaries and marks free, the handshake took the texts' median from about 330 s to 1,700 s. Marks cost payments' p99 a
factor of about five in one pair of runs. A wave of summaries costs relays about 0.3 s each.

**Wrong guesses.** That a refusal could afford a proof: 270 members are refused something on market day. That fewer handshake parcels would
save airtime: the totals did not move. And a cost that nobody had listed was in the mesh, where a restarted handset saved up for 21 hours before it echoed a text.

**What is left.** The first text of each conversation after a start still crosses the valley three times. A scenario that trades from
its first second now meets radios with no airtime: `hamlet-rush` is clean on six seeds, but its median payment went from about 65 s to about 900 s.
