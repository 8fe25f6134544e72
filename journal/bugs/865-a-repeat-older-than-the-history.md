# 865. A repeat that was older than the witnesses' history was paid again

**State:** fixed.

**Found by** the project, which had filed it as a limit (known B7). A story then played it, and the payee was paid twice.

**Cause.** A recovered handset sought a first try among the orders that witnesses still held, and took *not found* for *not made*.

**Fix.** A handset knows when the account has spent more than it can list, or the witnesses have said that numbers are lost. It then holds a payment that may be a repeat, and takes a sheet's new lines only with `again`.
An instalment's watermark and a refund's suspicion did that already.

**Tests.** `a_repeat_that_is_older_than_the_witnesses_history_is_held_and_a_new_request_is_paid`.

**Cost.** No airtime. On such a handset a program that sends no `start` has every payment held, for good, since an id does not say how old it is. Each sheet asks once.
