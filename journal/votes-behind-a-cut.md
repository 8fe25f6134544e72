# Votes behind a cut

**Problem.** With three witnesses in reach, a payment that was cancelled three seconds later was paid after the heal. Three votes force a finish, and every tour cast them.

**What cannot be had.** Just after a cut, the seats hold and have heard what they would in a whole ward. So a rule that sends nothing more in a whole ward casts the first payment's votes.

| option | when the ward is whole | behind a cut |
|---|---|---|
| Go by the mesh's word on dead relays | Free | It knows only of neighbours, and only after a failed send |
| An unsigned lap before each tour | Four more frames and about a second, on paper | No payment gets a vote |
| The first seat signs last | The seal is overheard by fewer seats | Helps with three in reach, and not with four |
| An unsigned lap only after a failed tour | Free | A lap cannot tell a seat that was skipped from one that was visited |
| **Ask the peers, only after a vote that no quorum followed** | Free | Only the first payment gets votes |

The last was built, and a payment now says whether its release is sure.

**Measured** in the simulator: a hamlet with three or four seats in reach, six payments ten minutes apart, each cancelled after three seconds, three seeds each. 0.5.0 paid 31 of 36. Now 6 are paid, the first of each run.
`air.csv` was the same byte for byte on one calm and two stormy hamlets. A first form also asked during a market, and changed `market-hour`'s record, so a market is now left alone.

**What failed first.** Ten stories made many half-done votes by losing all that relays say. They now let the question and its answer pass, or needed the lobby to look again as soon as an answer came. Their assertions are unchanged.
