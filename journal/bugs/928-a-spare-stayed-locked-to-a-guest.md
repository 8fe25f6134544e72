# 928. A spare stayed locked to a guest with a new key

**State:** fixed in part.

**Found by** a model, testing the clients.

**How it showed.** A member whose account had once been moved borrowed a spare with the founding's charter. Her payment stayed pending, could not be cancelled, and barred the hand-back. Her pages said nothing of the cause.

**Cause.** The spare took her retired key, which no relay hears. Hand-back waited for a payment that could never end, and a guest's pages had neither troubles nor the form for words.

**Fix.** They have both, so she enters her words again and the payment goes. Hand-back does not wait for a payment under a retired key.

**Tests.** `a guest whom the spare's charter gives a retired key`, twice, in `tests/browser/guests.test.js`.

**Cost.** None.

**Left.** Until the words are entered again the payment stays pending, and *Cancel* does not end it. The spare learns of the new key only when it hears of the amendment, which took the tester one to three hours of the radios' time.
