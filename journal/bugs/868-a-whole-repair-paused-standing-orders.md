# 868. A repair that lost nothing paused every standing order

**State:** fixed in part. The orders are paused again, and the member is now told: see the review.

**Found by** a model, flipping one bit of a database.

**Cause.** Every repair had the handset take its own account over, and an order holds only in the tenure in which it was kept.

**Fix.** A repair that has the latest commit, with its wallet and texts whole, starts as after a power cut. Any other says that it has paused the orders.

**Tests.** `a_repair_that_has_lost_nothing_pauses_no_standing_order`.

**Left.** A copied folder still pauses them, since it may be old.

**Review.** A model, testing backups, put back an old copy with one flipped bit. It passed for the latest, so a stopped order was live again. The repair drops the anchor and the marks before anything compares them, and "latest" meant only the latest commit of that file.
The short cut is undone, and the notice of a whole repair says that the orders are paused. The test above pinned the short cut, and `an_old_copy_that_is_mended_with_nothing_lost_has_its_standing_order_paused_and_says_so` replaces it. Not tried: keeping the short cut where the damaged file's own anchor and mark match the folder's.
