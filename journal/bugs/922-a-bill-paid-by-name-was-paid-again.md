# 922. A bill that was paid by name was paid again

**State:** fixed.

**Found by** a model, trying the pages as a member.

**How it showed.** After a payment of a bill's sum by name, Home, *Bills* and *Check and pay* led to a second with no warning. So did `harrow bills`, and the pocket handset after an hour.

**Cause.** Only the conversation read `paid_by_name_at`.

**Fix.** All five say it, and the pocket handset's first choice is then *Do not pay*. It also counts a payment of what is still owed, and one made while the bill was on its way.

**Tests.** `a bill whose sum was paid by name…` in `tests/browser/settled.test.js`, and `a_request_whose_sum_was_paid_by_name_hours_ago_warns_before_it_is_paid` in the pocket handset's.

**Cost.** None.

**Left.** Only the member knows what a payment by name was for, so `harrow pay --sale` is not refused. The bill stays until its sender withdraws it.
