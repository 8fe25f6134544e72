# Three storms that left a payment unmade

Of 2,000 storms (`harrow swarm --deaths --rivals`, seeds 920001 to 922000), three failed at `fd74a6b3`. Each was traced on that build.

## 920990: an affordable payment was refused

The first guess was that a restored handset had overlooked a taking which it had yet to fetch. That was wrong: its bounds were right throughout.

It had 10.00 of takings that no check had yet proven, and two requests of 10.00, keyed in three minutes apart. The first had waited long enough to let later ones pass, so the second was put at the head of the line.
That waited for the same check. Nine seconds later the check came, the second was paid, and the first was refused for want of funds.

| option | verdict |
|---|---|
| Let nothing pass a payment that waits for a check | One dead ward would stop every purchase of that member |
| Let a request pass only once it can be signed | The one at the head is what hurries the check, so that would need a second rule |
| **Judge the line in the order of keying, afresh each time, until one is signed** | Chosen. It also saves a write at each look |

A later payment that the proven funds cover still goes first, and can leave too little for the earlier one. That refusal is true when it is made.

## 920954 and 920309: the storm's keepers stayed away

Both wards waited as [the manual](../docs/relay-setup.md#a-ward-that-waits) says that they do, and no keeper vouched. The fault was in the simulator, and both seeds pass on the same product once that is mended.

| seed | the ward | why nobody vouched | now |
|---|---|---|---|
| 920954 | One seat dead, and one put back to a backup. That one met a vote of its own, and so knew that it had lost its memory | Keepers stay away if six relays have kept their records, and they counted that one | They go by the relay's own word |
| 920309 | Two seats dead. One keeper's word made a third seat awake, so the rest stayed away | 25 minutes later that relay restarted, at the end of a prank with its clock, and the last two had yet to wake | They come again half an hour after the last fault, when a relay's status asks for them |

That second visit also serves a relay that finds only after the first that it was put back, as in 930205 and 930909 with stand-in signatures at `f7c9018e`.
They still vouch only where fewer than three seats are awake and fewer than six have their records.

## A later storm: a text was given up

`--deaths --rivals --marks` 324, at `3c67b344`. A recovered handset restarted before its takeover was certified, so its first six texts had no tenure. The seventh had that takeover's. None had arrived when the handset was put back, and took over again.
The recipient stored the six under the speaker's new tenure, and then turned the seventh down as overtaken. A text with no tenure is now stored under that of the next which has one. No frame or row changes.
A proof names 16 runs, so the old fault is left where a handset has restarted 16 times in one takeover, writing to that reader each time.

## Two storms with cheats

Both at `3c67b344`. Neither moves money wrongly, and neither was mended.

| `--splits` | what happened | verdict |
|---|---|---|
| 495, with marks | A cheat deadlocked an account four to three, with a payment to a member who has no credit. That member's own payment can then be neither covered nor ruled out | A limit, in [safety.md](../docs/safety.md#with-a-stolen-key-or-more-than-two-faults). The storm's judge excuses that payee's unchecked balance, but not this |
| 153 | The votes stood four to two. The seventh seat restarted, woke on two seats of each side, doubted both votes and took up the smaller. That made four to three. It still doubted the other, so it made no report, and the handset could not show the deadlock | An open bug. A wiped witness takes up neither of two rivals, and the same rule for a restart has not been tried |
Twenty restarts reproduce it, and fifteen do not. Storing such a text under the reader's highest tenure would mend that, but a lost handset's older text could then follow it, so the text still goes back to its writer.
