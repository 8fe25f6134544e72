# 557. Three bugs that came with other fixes
**State:** partly fixed. **Found by** models, attacking those fixes on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A member's own till, once left, sold for a stall that her phone was also paired to sell for (470, 472) | Only sell-only pages named their member | Every page does. The refused page then reloads as the other's till, and says whose it is, so the finder's script still fails ([556](556-doors-desk-and-pages.md)) | "a member's own till sells for no stall…" in `phones.test.js`, written with the fix |
| An added backup erased a customer's note (391) | Its implied link outranked the true one | The note is carried over | None yet |
| `harrow pay` ignored Ctrl-C while its handset hung (551) | It then waited to lock its session | That wait ends after five seconds | None yet |
