# A long history

**Problem.** With 20,000 takings and 120,000 texts, the pages' calls were to take under 50 ms and a backup under 100 MB. Nobody had measured either.
`crates/cli/examples/history` now does, on a real process. At 0.2.0 each call about the till took 47 to 88 ms, every page began by fetching the whole inbox,
and adding a backup took the process to 335 MB.

## The till

The pairing is worked out afresh for each call, so that no crash can leave it wrong. That stays. The steps are from single runs, of `GET /v1/till?limit=20`.

| step | ms |
|---|--:|
| 0.2.0 | 82 |
| Pass the held takings in, where each had been looked up again four times | 61 |
| **Pair by places, and copy only the takings that are listed** | 25 |

The first guess was that the look-ups were most of it. A profile showed copying and freeing instead. A cache was not built: at a market every call follows a new taking.

## Texts

The cursor already spared the network, but the node copied every text to check it, and a new page had no cursor. A customer's phone opens a new page for each code that it scans.
Lists are now sifted by headings, which have no words, and a page follows only the end of one. Unread texts are counted among the last 2,000, since only the browser knows which were read.

## Backups

| peak of the process, MB | starting | saving | adding, in use | adding, to an empty disk |
|---|--:|--:|--:|--:|
| 0.2.0 | 100 | 212 | 335 | 258 |
| Rows sifted as they are read, no copy of the disk to compare with, and the machine dropped first | 99 | 137 | 162 | 155 |
| The same, sealing and opening on the node's thread, to use the memory that its start had freed | 101 | 139 | 158 | 163 |

The last gained nothing then. The steps of the second row were not measured apart.

That left the process over 100 MB, and it seemed that only a disk which is read row by row could go further. It was cheaper to make the disk in memory smaller:
16 MB of rows took about 40 as a map of vectors. Each row here adds to the one above, and is a single run.

| peak of the process, MB | starting | saving | adding, in use | adding, to an empty disk |
|---|--:|--:|--:|--:|
| Rows packed into pages of 2 kB, and a backup opened on the node's thread after all | 81 | 107 | 124 | 115 |
| The upload held once and decrypted in place, long tables decoded row by row, merged texts packed too | 81 | 107 | 101 | 87 |
| **Pages filled whole when rows come in order** | 80 | 95 | 97 | 82 |

The last step holds hardly fewer bytes. Splitting pages in half had probably left the freed disk as gaps of 1 kB among the machine's small allocations, which nothing larger could use.
About 20 MB of each figure is the program's own pages. The margin is thin, and a longer history passes 100 MB again.

## Where it ended

    cargo build --release -p harrow && cargo run --release -p harrow --example history -- target/release/harrow

makes a stall with 20,000 takings, 2,000 payments and 120,000 texts, and measures its process. These are the ranges of three runs on a busy AMD EPYC. No pocket board has been measured.

| the handset's processor time | ms |
|---|--:|
| The till, a sale, a receipt, or a page of the statement | 18–32 |
| Opening a sale | 31–38 |
| The end of a list of texts, or what is new in it | 1–21 |
| Every taking, text or line of the statement, as the commands print them | 54–148 |

| its highest peak of memory | MB |
|---|--:|
| Starting | 80 |
| Saving a backup of 16 MB | 95 |
| Adding it | 97 |
