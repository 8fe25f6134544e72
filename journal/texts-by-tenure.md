# Texts are ordered by tenure, and a backup's are one block

## The problem
A handset is lost with "meet at noon" waiting. Its replacement delivers "not at noon". The first is switched on again, and "meet at noon" arrives last.
That was seen on real processes of 0.5.0, with no backup and no image, and it breaks the promise of order. The proofs in bugs [38](bugs/38-texts-from-old-backups.md) and
[355](bugs/355-a-text-that-nothing-orders.md) that no rule can help assume that nothing orders two disks. The ledger does: each replacement has a takeover certified.
The mark *may be out of order* that 355 added was itself wrong in bugs 670 and 732, and merging two inboxes by dates was wrong in [88](bugs/88-two-backups-out-of-order.md).

## Where the tenure goes
| option | airtime | verdict |
|---|---|---|
| In every text | 1 to 3 bytes on each of 100,000 texts a day | No |
| Only in a proof | None | Unsound by itself. A replacement's first text to a reader needs no proof, so the reader would not learn its tenure |
| **In a proof, and under every text's tag** | None in a text. The pinned proof is 15 bytes, as it was: it lost its two waits. A takeover at number 1,000 adds 18 bits | Chosen. A text of a new tenure fails its tag, and so draws one handshake for each conversation |

The tenure is stamped on each text, and not on the disk: a backup's waiting text must not gain the tenure of the handset that restores it. A change of tenure begins a new life, so what a life has proved never changes.

## The text that still has no order
Two copies of one disk share a tenure. An image is put back, a text is written, and the handset restarts before it leaves. The reader sees the same as if that text had been written first, on a copy that was put aside.
The same holds between tenures, for a text that is written on an image from before a takeover.

| option | against it |
|---|---|
| Store it | A guess. It is out of order, unmarked, whenever the other history is the true one |
| Give it up, which was the plan | It loses a text after one restore and one restart, which the requirements allow for. Writing it again as a new text puts it behind those that followed it, and doubles it if it had been stored |
| Give a text the next tenure unless its life had heard from its ward | A guess again, and a check after a restart can take hours |
| **Hold it, and ask its writer** | The member must answer. Chosen: it is what a held payment does, and the text keeps its position |

The simulator's and the cluster's members answer as they do for payments. They confirm a held text unless they wrote it on a handset that was destroyed since.

A reader's word that it has a later tenure only sends the handset to its witnesses. The plan had it stand the handset down, which would let any member silence anyone who writes to them.

## Backups
The plan kept a shelved disk's texts on the shelf, to be listed from there and hidden when deleted. Two things spoke against it. Clients hold inbox numbers, and order a conversation by them, so the blocks need numbers on the live disk anyway.
And a deleted text's words would have stayed on the shelf. So the texts are copied in, each with the name of its block, and one row stands for each text. That alone ends 795's deleted repeat.

The plan also dropped a shared text from the block. That lists a backup of 1, 2, 3 and a disk of 1, 3, 4 as 2, 1, 3, 4. The earlier place is kept instead.
What each disk has stored is still joined, as a maximum for each life, or a text that only the backup holds would arrive again.

## Late texts
| option | airtime | verdict |
|---|---|---|
| The date in every text | 3 bytes each | No |
| The date in a text that leaves late | 4 bytes | It misses the usual case, a text that lies at a relay for a reader who is off |
| **The mesh's age, plus the sender's wait if that is ten minutes or more** | None for a prompt text. 14 bits up to an hour, 16 to three hours, 22 for a day | Chosen |

The age is rounded up by 64 to 192 s at each hop, so a prompt text over ten hops can seem half an hour old. So a time is given only from an hour on.

A payment needs no new bit: its certificate has its batch's stamp. That is an aggregator's word, so it is shown as the certificate's date beside the time of arrival, and moves no line to another day.

## What it costs
0.5.0 against this change alone, one run each in valley 5. Payments' own frames are the same in both, so their rows show what luck does.

| day | relay seconds for a text | for a payment | payments' p50 / p99 |
|---|---|---|---|
| `market-day` | 0.124 to 0.126 | 0.360 to 0.380 | 77 / 1,819 s to 84 / 2,065 s |
| `real-day` | 0.157 to 0.157 | 0.407 to 0.399 | 89 / 1,429 s to 82 / 913 s |

## A second reading of four proofs
By a model that wrote none of them.

| claim | finding |
|---|---|
| A replayed text with a false age cannot be stopped once both ends have lost their disks | **Broken.** The reader has no trace of the later text, but it knows that it is a replacement. It now asks for a proof once from each sender, and a lost disk gives none. An image that is put back does not know, and remains a limit |
| A text comes again to a reader whose first copy is lost (38) | Holds: no disk has the ack, and the sender must not lose the text. It can no longer come behind a later one |
| A repeat whose first try bore no key is stored twice ([357](bugs/357-what-repeats-and-marks-miss.md)) | Holds. A new text with the same words is the same on the air and on both disks. A key on every text would cost 9 bytes each. Its mark is gone with the rest |
| A thief writes to a neighbour who missed the move (126) | Holds: that reader has seen just what it would have seen with no move. What tenure adds is that the thief's claim cannot outlast the move, since the reader checks the generation against the key that opened the proof |

## What failed
- A text that was written during a takeover at first took whichever tenure followed. Of 3,000 random plays on the real ledger (`crates/sim/tests/old_disks.rs`), seven stored such a text behind a later one:
  an image from before the takeover came back after a third handset had written. Such a text now has no tenure once its handset has restarted, and is held if its reader has heard another replacement.
  That still left a replacement that was lost while on, and never restarted: on real processes it took over from its successor, and its text came last. Its texts now also lose their claim to the next tenure when it passes another's takeover.
  Giving no such text a tenure would have been simpler, but a member who takes an account back would then confirm every text twice.
  Four more plays lost a text through a fault in the simulated member, who took a text for unsendable because the post had yet to hear of the take-back.
- The highest tenure was at first kept only in the reader's record. Random plays with ruined pages then stored an old text behind a later one. Each stored text now has its tenure, and salvage rebuilds the record.
- Sent texts were at first sorted by their block and their rank in it. Two backups with one block's name then interleaved. The list is now built once, when the backup is added.
- Those plays used to allow a text behind a later one on a disk that had lost rows, if it was marked. They now allow it only where a replaced handset wrote the later one.
