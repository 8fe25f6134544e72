# The exchange's books

**Problem.** A journal was one audit: the five days of certificates that the wards still keep, and the rest as a sum dated at the founding.
Its heading said "every certified payment". After a week it listed 2 of 88, and two of them in hledger gave -1,836.30 for a true -921.65.
An audit's "as of" was its start, though it counted all that it fetched until its end: 20 payments for a true 11 in the test that now guards it.

| option | why not |
|---|---|
| Each journal lists only what the audit before did not | The desk audits by itself, so two files that a steward saves have a gap between them, and nothing shows it |
| Each lists what is new since the last export | A lost answer would lose payments |
| Opening and closing entries, as `hledger close` makes | A file by itself then ends at zero, and overlapping payments still count twice |
| Balance assignments for what is brought forward | hledger works them out for each file alone |
| Keep every audit | Each payment is in about two, and each has two tables of balances. About 17 MB a year for 4,000 members, by arithmetic |

**Chosen.** Each audit leaves a *period*: its new payments and its balances, kept for good (about 9 MB a year for 4,000 members, by arithmetic).
The journal is the whole of the books, so the latest is the only one needed. Files that add up are asked for by dates.
A complete audit closes the days before it, and a late payment is booked after it, or January's file would lack it and February's too.

**What stands.** Two whole journals given to hledger together still count twice, as any two overlapping files do. Each says that it replaces the earlier ones.

## As of

Dating an audit by its end is false too: a ward that was read first lacks what was paid later. So payments that are stamped between the moment and the
last answer are left to the next audit. Findings still cover them. A stamp beyond the last answer cannot be true, and such a payment is counted at once.
The moment used to be 30 s before the request, which would now have left out a payment made just before it. It is the request, and the desk waits 38 s before it asks.
