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

## An outside review

A reviewer who had seen only the README and the guides followed [the guide](../docs/founding.md) at `2fb1b52`, in Chromium at 375 px, and looked at each page.
They tapped out seven relays and two villages, rehearsed, joined two members by pasted codes, and had one pay the other. It worked at the first try, and the payment
showed *Paid* within 18 s at ten times life. They then founded it for real, and ran `plan`, `wards`, `sim` and `cluster` on the plan. Nothing stopped them. These made them guess, or were wrong:

| where | what | mended by |
|---|---|---|
| Map | It moved and changed scale after every place, so one tap could not be judged from the last. It could not be made wider | It holds still, and zooms |
| Map | Relays “Pub” and “pub” were accepted. Their folders would be one on a memory stick | Refused. The code showed that “ann lee” could likewise join beside “Ann Lee”, which the plan and the desk now refuse |
| Map | “This relay has made its own key” read as a fact. Ü lost its dots, and a grid number its top | Wording and style |
| Members | An import failed on “Nether bees” for “Nether Bees”. “With no limit” read as unlimited. The village's name was cut off | Imports ignore capitals. Wording and layout |
| Home | Each member's first screen warned in yellow that “the witnesses have not borne this balance out” | A plain note that says why, and that nobody need wait |
| Admitting | “0 of 7 know” stood while those witnesses were signing the newcomer's payment. The page had no way on | “0 of 7 so far”, a sentence on it, *Done*, and a table in the guide |
| Admitting, making room | A village was called *Home* on one page and *Spot* on the other | *Village* |
| A first payment | “The witnesses are being asked to finish it or release it”, as if it had gone wrong | Wording |
| Relays | “No answer yet” stood beside “heard 7 minutes ago”, and “Lacks 2 amendments” was stale. Rows were cut off, as were the Log's and two titles | Wording and layout |
| Add a relay | It asked for kilometres on a map that the steward's handset never showed | The founding's map, to tap |
| More | The steward was invited to “Become the steward” | *Change the steward's key* |
| Commands | A mistyped folder was blamed on a missing `scenario.toml`, or on having no relays. `plan` advised a relay “at Über Bees in Über Bees” | The true cause and its cure |
| Guides | They did not say where on the pages each of a steward's tasks is, where a fresh `charter.bin` goes, which Wi-Fi each phone is on, or that `cluster` is silent for four minutes | They do |

Only the words changed for the slow confirmations: five witnesses' answers took about a quarter of an hour of the network's time to reach a desk that had just started.
The review used no camera and no Wi-Fi, which only the browser tests have, in simulation.
