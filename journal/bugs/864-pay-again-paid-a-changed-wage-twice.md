# 864. `pay-again` paid a wage twice if its sum had changed

**State:** fixed.

**Found by** a model, checking its record against the promises (RE1).

**How it showed.** Wages of 100.00 waited in a backup, and were paid as 105.00 on a new handset. *Pay it, unless it was paid* paid them again.

**Cause.** A shelved request was held only for a payment of the same sum.

**Fix.** It is held for any payment to the same member that this disk has made or has waiting, or that another made since the shelf was saved. Pending requests already had that rule.

**Tests.** `it_is_held_if_the_member_has_made_it_again_with_whatever_sum`.

**Cost.** One more confirmation if the member has paid that payee for something else.
