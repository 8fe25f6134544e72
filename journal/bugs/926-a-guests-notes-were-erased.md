# 926. A guest's notes were erased at hand-back

**State:** fixed.

**Found by** a model, testing the clients.

**How it showed.** A guest paid two members with notes, saw both as paid, and handed the spare back. Neither payee ever got the note.

**Cause.** Any receipt completes a payment, while its note may follow minutes later. Hand-back waited only for pending payments.

**Fix.** It waits for the notes too, and names the payee. A payee can stay away for days, and the key must not stay on the spare for that, so the guest can then give the note up.

**Tests.** The first two in `tests/browser/guests.test.js`.

**Cost.** A hand-back can wait five minutes, or longer behind a jam. No airtime.

**Left.** Nothing.
