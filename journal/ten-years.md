# Ten years of trade

## The problem

A witness kept every certificate, loaded them all at its start, and if emptied had to fetch them all before it voted.

`cargo run --release -p harrow-sim --example years -- MEMBERS PAYMENTS WEEKS` plays one ward with a weekly six-hour market and
no texts. It weighs one witness and the busiest stallholder every week, and at the end empties that witness on the eve of a market.
Rows are the bytes of keys and values, without the database's overhead. Heap and start-up are the state machine's, on a server.

400 members, 2,500 payments a week, with nothing ever dropped (the same code, with `KEPT_DAYS` made huge):

| after week | 1 | 2 | 3 | 4 | for each payment | ten years of 5,000 a week, extrapolated |
|---|---|---|---|---|---|---|
| rows | 58 KB | 116 KB | 175 KB | 237 KB | 24 B | 62 MB |
| heap | 0.7 MB | 1.4 MB | 2.1 MB | 2.8 MB | 283 B | 740 MB, and 64 MiB within the first year |
| start-up | 3 ms | 5 ms | 7 ms | 9 ms | 0.9 µs | 2.4 s |
| emptied: relay airtime | | | | 485 s | 48 ms | 35 hours |
| emptied: until it votes | | | | 525 min | 3.2 s | 95 days |

5,000 a week is one ward's share of the valley's 25,000. Disk and start-up were never the trouble. Memory and catch-up were.

## Options

Only the last was built.

- **Leave old records on disk only.** It cures memory, and keeps a full history. But the machines read their disk once, so every
  driver would need a second way in, and an emptied witness would still need signed totals to start from.
- **Close by time: totals of all that is stamped before an hour.** Unsafe. One order can be certified in two batches, one on each side
  of the hour, and a certificate can turn up after the closing. It is then either counted twice or never.
- **Close by number.** Stamps only choose, for each account, the number from which it stays open. An order counts by the totals or by
  its certificate according to its number, so the totals are facts and any five can sign them without agreeing on an order of events.

[The protocol](../docs/checkpoints.md) has the rules. Nothing of it is sent before an exchange's seventh day, and
after that it is begun only between 01:00 and 04:00. It adds a bit to a comparison of logs and a bit to a statement.

## With closings

| | rows, after a market and before the next | heap | start-up | emptied: airtime, and until it votes |
|---|---|---|---|---|
| 400 members, 2,500 a week, week 2 | 83 / 23 KB | 0.94 / 0.27 MB | 4 / 2 ms | |
| the same, week 4 | 82 / 23 KB | 0.92 / 0.27 MB | 5 / 2 ms | 71 s, 41 min |
| 800 members, 5,000 a week, week 3 | 116 / 42 KB | 1.5 / 0.49 MB | 6 / 3 ms | 102 s, 81 min |
| 100 members, 400 a week, week 18 | 44 / 6.3 KB | 0.40 / 0.08 MB | 2 / 1 ms | |
| the same, week 52 | 45 / 6.6 KB | 0.40 / 0.08 MB | 2 / 1 ms | 17 s, 10 min |
| 400 members, 2,500 a week, week 4, again at `b8820a0` | 72 / 22 KB | 0.88 / 0.27 MB | 3 / 2 ms | 71 s, 25 min |

Nothing grows but the digits of the totals (530 B in week 18, 584 B in week 52). The tenth year was not played: it is inferred from
that. Airtime is all that the seven relays sent meanwhile, beacons included. Payments' p99 over the four weeks was 89.4 s with closings and 88.9 s without.

These are the best days to be emptied. On the evening of a market the log is three to eight times as long, which at the rate
above is some hours. With 40 stalls the totals are small, too: each further payee adds about 5 B, or 20 KB if a ward has paid all 4,000.

## What went wrong on the way

- I first had a handset that is behind the closed books give up on every request from before its start. Long storms
  (`harrow swarm --days 12`) left a payment pending in 4 runs of 160, and the two that I traced were this: restore, pay, lose power, and a payment a minute old was pending for ever.
  To spare young requests safely, their orders must not be closable under a false stamp. So witnesses now refuse a batch stamped over a day ago.
- Then it always walked the open numbers, which took a restored stallholder over three hours (seed 15). It now skips them, unless an older request may be among them.
- A vote in a chain is kept or dropped by what settled the number before it, which a witness that copies the totals never learns. It keeps the vote.

## Checks

Thirteen stories are in `crates/ledger/tests/stories/closing_the_books.rs`. Taking out the rule against counting twice, the rule about
receipts, or lapsing, each fails one of them. The swarm adds every closing up afresh from the certificates, and its long storms end
with a handset restored from one of its first payments. `harrow swarm --days 12 --seeds 1..150` passed all 150, with 687 closings.

With `--steward` as well, 27 of 30 passed. In the other three (15, 20 and 28) the audit over the radio had not finished in the time that
the swarm gives it. I traced one: it was still fetching, a few certificates every two or three minutes. One seed in 40 fails the same check
with `--days 4`, where nothing is closed. That slowness is not mended.

## The price, and what is still missing

- **History.** Relays keep five days. The steward has every payment only by auditing within five days of each market and keeping the journals.
- **Old backups.** A payment that was pending in one lapses: only its payee can say whether it was paid.
- **Pinned records.** An account's certificates stay from its last order that said all was receipted. So a payee who is gone for
  good pins every later certificate of those who paid them, and so does a member who pays only as a guest. A record stamped far in the future stays until then.
- **A stallholder's old takings.** A taking with its certificate is 150 B of rows, which at 2,000 a week was 16 MB a year, all loaded at
  the start. A till now keeps 40 days of them, each payer's latest, and one sum for each payer (`wallet/archive.rs`): by that same
  arithmetic, about 2.3 MB at the busiest stall. The first idea was to fetch an exact statement and drop all that it covers. That costs
  airtime, and cannot tell a late certificate from a dropped one. The payer's own word that all earlier payments were receipted does
  both for nothing. The price is that old receipts and lines must be exported in time.
- A member's own finished payments are never dropped, at about 20 B of rows and a note each. The feed keeps 20,000 notices, and the steward's notices are capped at 20.
- **The desk** copies the totals again at each audit that follows a closing.

## A count that stopped texts

An inbox took 5,000 texts from one sender and then no more, so that a flooder could not fill the disk. The reference valley's busiest
pair would get there in 45 days, and nothing let a member delete. A higher count, or one in bytes, would only move the day, and dropping the
oldest would lose texts that were acknowledged. So there is no count now. A flooder is slowed by airtime, is named on every text, and can be deleted.

The other fixed sizes outside the mesh were then read through. None that was found stops a payment or a text. These can be reached:

| bound | when | what happens |
|---|---|---|
| 256 lives of each sender | After 256 restarts that each wrote to one person | A backup older than that may deliver its unacknowledged texts again |
| 20,000 notices in the feed | Several market days at the busiest stall | The oldest go. The lists do not rest on them |
| 10,000 sales in a till | Five market days there | The oldest lose their notes, and never their payments |
| 512 MB for a backup that is restored | Not in ten years, by estimate | It is turned down. Money comes back without it |
| Memory | Texts, a row for each deleted text of one's own, one's payments and the steward's amendments are never dropped | Each list call of the API copies the whole list. Not measured at ten years' size |

## 65,000 members

`crates/node/tests/largest_exchange.rs` builds a charter of 66,000 members and handsets, 1,155 relays and 165 wards. It writes and reads
every kind of ledger message, and frames between every kind of end, with the last of each and a clock ten years on. No field
was too short. The charter is put together directly, with one key for all, so it does not show how long founding so many takes.
The steward's messages are `postcard`, with whole integers, and a text's parcel is not in the test.
