# Standing orders, sheets and bills

**Problem.** A member could only key each payment in. Rent needed cron and a stored PIN, thirty wages a script, and a request for payment lapsed in 12 hours.
A payment that the handset makes by itself is the first that nobody watches, so a restored disk would repeat it unseen.

## Never a month twice

The ledger already finds a repeated request by a mark that comes from its id and its purchase. So the first plan was only an id made from the order and the month. Reading the tracing code showed three holes.

1. The mark covers the sum. A backup with the old rent finds nothing when the lost disk paid the new one, and a payment of another sum holds nothing.
2. The witnesses keep about 1,000 orders. A new request passes older numbers in silence.
3. A backup brings back an order that was stopped since.

| option | why not |
|---|---|
| A month and an order's number in every order | 15 bits once made the market's p99 twelve times longer, and the history would still be lost |
| Make each month a sale, whose number the order bears | 50 bits for each instalment, and hole 2 stays |
| Hold an instalment if the payee was paid since the month began | A stamp is an aggregator's word, and unseen numbers have none |
| Hold the first instalment after any takeover | After a restore two months can be paid already. It also misses a guest's payment |
| Compare the sum that has no line with the same sum last month | It falls as the history is read, which can hide a rise |
| **A watermark: a number, and all that was spent before it** | Chosen. The witnesses' sum makes unseen numbers count, with no new state in the payer and nothing on the air |

The watermark may move only once every month that has begun is keyed in. A first sketch moved it at each instalment. That pays twice when last month is keyed in late and this month was paid elsewhere on an earlier day, and it is now a planted bug.
A new order starts from the account's first number, since a recovered member sets up again what they had. The price is one needless question, on a handset that has been recovered and had paid that member before.

Hole 3 is no double payment, but the handset cannot know. So an order is paused when the handset's tenure changes. A restore, a copied folder and a new key all change that, so none needed code of its own.

The model has two lives and three months, and 265,503 states. It takes no help from ids or pauses. With two sums and lives told apart, it had not ended after three minutes.

## A mark that leaves out the terms

The watermark took for granted that no disk pays a month before it has begun. A false date breaks that: the watermark then passes the payment, and only its mark can find it. So hole 1 was still open. A sheet had the same hole, and only warned.

| option | why not |
|---|---|
| Never let the watermark pass another disk's payment to the payee | A recovered member would be asked every month, for ever |
| Pay only if the handset's own clock agrees | Many have none, and both can be wrong |
| Try the mark with each old order's own sum | It needs the whole history on the disk first, and misses a note in other capitals |
| **Leave the sum and the note out of the mark, where the id says what the payment is for** | Chosen. The witnesses' search finds it as it is, and nothing is added on the air |

An order with the mark and another sum holds the request. To adopt it would show as done a sum that the member had not asked for.
The model has a second search, in which the date goes back once and each life has its own sum. It takes it that the witnesses show every order. A month that was paid early, and is over 1,000 orders back, is still passed once the member has confirmed an earlier one.

## What else was decided

- **The calendar is the daemon's.** The ledger gets a month's number and whether its hour has come. A pocket handset has no standing orders yet.
- **A market or a jam holds an instalment back, unless its member has just asked for it.** In the demo one took 54 minutes to go, and we blamed the market twice. The cause was that its hour was counted from the clock's start, when its day was before that. Hours are now compared on the wall clock.
- **Dues are standing orders with no day.** 4,000 members who paid within two hours waited 5.5 hours in the simulator. Over 28 nights of four hours they are 36 an hour. The first month's night is drawn from those that are left, or all who heard the notice on the 20th would pay at once.
- **A sheet is known by its name,** and not by its bytes. The same wages are rightly paid again next month, and a sheet with one line mended is not new.
- **A bill is a row beside its sale.** A field in the sale would have needed every stored sale rewritten.

## A month's balances

A statement's balances could be worked forward from the founding, or back from today. A recovered handset lacks old lines, and a stall archives its takings after 40 days. Forward, every later balance would then be wrong. Backward, only the old ones are, and those are withheld.

The outside check then found lines in another month than the steward's report had them, with every sum right.

| cause | now |
|---|---|
| The statement took a recovered taking's date from the till, which gives none if the payment is for one of its sales | It has a rule of its own, in `statement/dating.rs`: any recovered taking bears its certificate's time |
| Lines were dated by the handset's clock, so one start with a wrong clock misplaced them for good | The relays' date was already stored beside each. It is used where the two differ by over an hour, unless it has itself gone back. Two minutes was too few: in a kept exchange, a payment that was keyed in with no date got one only 15 minutes later |

## Airtime

No frame or order has a new field. An instalment or a sheet's line is an ordinary payment whose order bears its id, in up to 44 more bits. Statements, reports and the list of dues use no airtime.

These are from one run of `harrow demo --quiet --speed 10`, by its eight relays' `airtime_used_s`. What they send when idle, 0.64 s in five minutes, is taken off.

| | relays' airtime, s | until it is done |
|---|--:|--:|
| A payment by hand, with a note | 0.8 | 4 s |
| An instalment | 0.6 | 6 s |
| A bill between neighbours | none to see | 2 s |
| A sheet of 30 lines to six members | 16 | 30 min |

At `2f1c6be2` such a sheet was done in under 200 s, in one run. Its airtime was not read again.

A large valley's paths are longer. At 3 s for a payment from home, the dues of 4,000 members would take about 110 s in each of their night hours, of the 2,520 s that 70 relays have. That is arithmetic, and was not simulated.
