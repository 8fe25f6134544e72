# 675. A test's lone node could meet another test's valley
**State:** fixed, by reading. **Found by** `a_node_notices_a_database_or_a_folder…`, which hung once beside the others and passed 14 times alone.

A rehearsal claims its ports only while it runs. Tests stopped it and then ran a node alone with the old settings, so its relay could fail to bind, and its handset could join another test's air.
That this caused the one hang was not shown. A stopped valley's nodes now lose those ports.
