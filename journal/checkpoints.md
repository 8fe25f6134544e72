# Checkpoints with no date

**Problem.** A ward closed its books each night on what was five days old, and named the closing by that midnight. So a wiped relay fetched five days of certificates before it voted, at about one a minute.
A false date needed rules of its own, and two cases stayed open (bug 28). One absent payee kept a payer's whole log (bug 29).

One paper was doing two jobs: saying what a witness needs in order to vote, and saying what may be deleted. They are now apart: [checkpoints.md](../docs/checkpoints.md).

## Options

Only the last was built. The others were rejected by reading the code.

| option | verdict |
|---|---|
| Close often, and delete at once | The steward's audits would list no payments, and a member who missed a certificate would need five signatures for another |
| Keep the certificates, but let a wiped relay do without them | Seven wipes in turn would lose a certificate that a payee is owed |
| A witness signs only its whole present state | It needs no memory of what it signed. But five seats must hold the same at one moment, and a seat that has moved on since cannot work the totals out |
| A signed date that says what to delete | It brings false dates back |
| **A witness signs any prefix of its log, and each drops records by its own date** | The height says which prefix, so no date is sent. It must remember the last totals that it signed: without that the model finds a fork |

## Results

One run each, with stand-in signatures, at 9a34e691 and with this change alone. The first seat of each of five wards is wiped.

| minutes until it votes | before | after |
|---|---|---|
| `ordinary-day`, at noon | 28, 37, 39, 44, 61 | 7, 9, 10, 12, 12 |
| `ordinary-day`, at 20:00, a few commits later | 47, 81, 93, 101, 122 | 6, 10, 12, 13, 13 |
| `market-day` in valley 5, at 10:00 while it trades, the same | not run | 137, 274, 281, 281, 284 |
| `market-day` in valley 5, at 15:00 | 156, 229, 237, 356, 367 | 5, 7, 11, 11, 14 |

| whole days, with no wipe | relay seconds before | after | payments' p50, p99 before | after |
|---|--:|--:|--:|--:|
| `ordinary-day` | 20,513 | 20,512 | 7, 30 s | 7, 34 s |
| `real-day`, valley 5 | 34,928 | 34,303 | 65, 311 s | 66, 288 s |

Those differences are within the noise. No batch or vote has changed, and no checkpoint is drafted while a ward's market trades.

## Costs and limits

- A witness that misses both a checkpoint and a certificate in it copies all the totals. So the first two tries need every seat.
- Of a payer's unreceipted payments, only the first and the last keep their certificates past five days. The rest are reissued from the history, which a wiped relay copies: [history.md](history.md#copying-it).
- The totals grow with the payees that a ward has ever paid: by arithmetic, 25 KB for 1,000 accounts and 4,000 payees. The runs above had one day of history.
- An account with an undecided bypass stays out of checkpoints from that number on, and a wiped relay fetches its later certificates before it votes.
- Stamps stay in batches, since stored certificates are frozen with them. They order the log and label takings.

## During a market

A relay that is wiped while its market trades takes two to five hours to vote. Two ways to shorten that were built, and neither was kept, since a ward pays with six seats and both slowed payments.
The minutes are those of six wards of `real-day` in valley 5, each with its first seat wiped at 10:00. Payments are counted to 11:00.

| checkpoints during a market | minutes until it votes | payments, without and with the change |
|---|---|---|
| Always | 11 to 17 | With no wipe, p99 was 442 and 475 s in valley 5, and 406 and 1,886 s in valley 7. One run each |
| Only for a wiped peer (01903c62) | 13, 18, 38, 73, 77, 86 | With the wipes at 09:00, p90 was 554 and 1,190 s on one seed, and 239 and 982 s on another |
