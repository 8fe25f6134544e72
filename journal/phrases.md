# The pages' phrases

**Problem.** Every word of a member's pages was English, in the code, and many sentences were built from pieces round a name or a link.

**Choice.** The code keeps its English, as a tagged template, and that is the key of each language's table, as with gettext. So a page still reads as its
user sees it, and lint can list what a table lacks. Plurals and lists come from the browser's `Intl`. Styles use logical properties, so right to left needed two rules.
The two tables have about 700 phrases each, and are model-translated.

| tried | what happened |
|---|---|
| Fetch the one table as JSON, and then import the page | The page began after its document had loaded, and could miss a change of address. Six browser tests failed |
| **Import every table with the page** | Each load is about 130 kB larger, over the handset's own Wi-Fi. With many more languages the handset should pick one |
| Wrap every string that looks like prose, by a script | It also wrapped three that are data. A Spanish page then offered to pay a cancelled sale, and would have set up dues a second time under another note. Each has a test now |

**The handset's own sentences** come to a page in English, with their values filled in. A code and values for each refusal would have changed some 150 places in eight crates, and the API's error.
Instead a page matches the sentence against a table that is keyed by the handset's format strings, and lint fails if a key is no longer in the code. A sentence that the table lacks stays in English, and lint cannot find those.

**Not done.** The steward's pages, the founding's and the pocket handset are in English.
