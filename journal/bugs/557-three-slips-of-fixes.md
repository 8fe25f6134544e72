# 557. Three bugs that came with other fixes
**State:** partly fixed. **Found by** models, attacking those fixes on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| A member's own till, once left, sold for a stall that her phone was also paired to sell for (470, 472) | Only sell-only pages named their member | Every page does. The refused page then reloaded as the other's till: [606](606-a-till-reloaded-as-anothers.md) | "a member's own till sells for no stall…" in `phones.test.js`, written with the fix |
| An added backup erased a customer's note (391) | Its implied link outranked the true one | The note is carried over | `and_the_note_of_a_taking…` |
| `harrow pay` ignored Ctrl-C while its handset hung (551) | It then waited to lock its session | That wait ends after five seconds | None yet |
