# 677. A browser test typed a member's name into the map
**State:** fixed. **Found by** the first test of `founding.test.js`, which failed once.

It follows the link to the members and at once fills the field *Name*. The map has such a field too, and stays until the next page has been drawn. The failed run ended with the members' form empty.
The tests now wait for that page's heading. No assertion or limit changed.
