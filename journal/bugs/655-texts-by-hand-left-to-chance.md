# 655. Two steps of a text's way by hand rested on one draw
**State:** fixed. **Found by** two stories in `mesh/tests/mesh/market_day.rs`, once [413](413-forged-word-of-a-jam.md) had changed their luck.

## How it showed, and the causes
- `a_text_that_a_newcomer_tries…` needs seven days of ten, and the text came on only 42 of 60. The lot for who passes it on is drawn as if the whole village were in the square. With a fifth there, one lot in five had no winner, and the second try drew none.
- In `what_was_shared_with_another_village…` the square's relays read 0.3 for a minute, against the 0.35 that counts as busy. The writer then sent them a text that it had already shared.

## Fix
Each try draws a lot, and the text now comes on 56 of the 60. At a large market, a text that has been shared with travellers waits in the square as it does at home.

## Tests
Both failed first with real signatures, and pass unchanged.

## Cost
Up to twice as many neighbours stand ready to pass a text on, and the first suppresses the rest. A shared text that nobody took waits for a large market's close even among idle relays.
