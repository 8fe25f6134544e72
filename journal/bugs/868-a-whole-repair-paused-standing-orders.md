# 868. A repair that lost nothing paused every standing order

**State:** fixed.

**Found by** a model, flipping one bit of a database.

**Cause.** Every repair had the handset take its own account over, and an order holds only in the tenure in which it was kept.

**Fix.** A repair that has the latest commit, with its wallet and texts whole, starts as after a power cut. Any other says that it has paused the orders.

**Tests.** `a_repair_that_has_lost_nothing_pauses_no_standing_order`.

**Left.** A copied folder still pauses them, since it may be old.
