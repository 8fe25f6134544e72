# 551. `harrow pay` said nothing when it was interrupted, though the money had moved
**State:** fixed. **Found by** a model, testing the command line.

**Cause.** A signal ended the program before the advice that every other failure gives.

**Fix.** Ctrl-C and SIGTERM are such failures, from the moment that the request may have left.

**Test.** `a_payment_that_is_interrupted_says_how_to_repeat_it`. Only the finder's script was seen to fail first.
