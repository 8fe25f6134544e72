# Founding from a map, and joining by codes

**Problem.** Tried as a newcomer would, founding took five hand-written files, a table of 3,725 links that nobody can measure, and a
524-character slip from each member. Joining took that slip one way, a charter file the other, and the 24 words typed twice. `harrow plan` accepted a valley
with no links at all.

## One folder

The plan is three small files, and everything else is worked out from them by one function, `Proposal::layout`. The map, the review, the rehearsal and
the charter all start there, and a test holds the founded wards to the planned ones. Vacancies count as members when the wards are drawn, so a
village where nobody has joined yet still has its witnesses.

A plan is refused unless it has seven relays, they hang together, and each village and market hears one. That needs no wards, so the map can
show it on every tap. Weak places are the same test with every link 5 dB worse.

A rehearsal is founded afresh, with a network key and relays' keys of its own. Running the real folders on simulated radio would have been less code,
but its certificates would have been real money, and the real relays would have started with no memory of their votes.

The founding makes the relays' keys unless they bring cards. That puts a quorum of keys on the steward's computer for an afternoon. We accepted it
because the steward chooses the relays anyway, and the guide says so. No folder is marked as never used, since it may be copied twice.

## What the steward's code carries

A blank handset has the charter of the day that it was prepared, and needs every amendment up to its own admission. These were reasoned about,
and only the last was built.

| option | why not |
|---|---|
| The whole charter | Over 200 bytes for each member and vacancy. A QR code holds 2,953 bytes at most |
| The admission alone, and the rest by radio | Always one code. But each missed admission is two frames, so a handset that is thirty behind costs a relay about half of its hour's airtime, and it must join the network under a number that its own charter does not list |
| A moving code | A page on plain HTTP may not use the camera, and the camera app reads one link at a time |
| **The missing amendments, three admissions to a code** | Chosen. It takes no airtime, and knows nothing of the radio or of what the amendments say |

The price is that "one code" holds only for a handset that is at most two admissions behind. Up to four codes are shown in turn, and beyond that
the file. The codes have been read from screenshots by a software reader, and never by a phone's camera.

## What went wrong

The first end-to-end run failed at *Admit*: a desk that has just started signs nothing until five relays have answered, and said only "try again in a
minute". The button now waits by itself, and says why.
