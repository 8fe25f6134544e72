# 929. A bill's withdrawal was never sent

**State:** fixed.

**Found by** a model, testing the clients.

**How it showed.** A seller withdrew a bill on a handset that had stood down. It left their list, and its customer was never told.

**Cause.** `ask_customer` dropped every error of a cancellation's text, where only a customer who has left was meant.

**Fix.** Only that customer is passed over. Any other cancellation is saved with its text, or is refused.

**Tests.** `a bill is not withdrawn on a replaced handset…` in `tests/browser/replaced.test.js`.

**Cost.** The seller must first take the account back.

**Left.** Nothing.
