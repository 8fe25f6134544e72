# 562. One false list left an absent payee a bare sum
**State:** fixed.

**How it showed.** `and_though_a_false_list_names_none_of_them`, which was expected to fail.

**Cause.** A till took the ward's signed sum for whatever one unauthenticated list had not named.

**Fix.** A list bears its seat's tag over the question, which has a salt. The till takes the sum only once it has read three seats' lists from end to end, and fetched all that they name.

**Tests.** That one, and `and_though_any_two_seats_give_such_lists`, which was written with the fix.
The first form kept to one seat for as long as it said that there was more, so any liar could hold the till for ever. `or_lists_that_never_end` failed on that.

**Cost.** Four bytes in each question and answer. A till that needs the sum reads the list twice more.
