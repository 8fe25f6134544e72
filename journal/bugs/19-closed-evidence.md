# 19. After a closing, a recovered handset could not finish a half-done payment
**State:** fixed.
## How it showed
A payment that rested on takings had four votes when its handset was lost. Four days later a blank handset had to finish it, the witnesses objected for funds, and the account was stuck.
## Cause
A closing keeps the greater of the old and the new evidence of takings, and not their sum. The handset showed evidence only for its own order, which was a fence and needed none.
## Fix
A device shows what the order that it puts forward needs, whoever signed it, and asks for statements if it knows of too little (`prove_funds` in `purse/signing.rs`).
## Tests
`stories/closing_the_books.rs`: `a_blank_handset_finishes_a_half_done_payment_whose_evidence_a_closing_has_cut_in_two`, which is the first case.
## Cost
None but that evidence.
## Review
A second reader found nothing wrong. The order that is being finished is not saved, but a device that restarts reads the number again and finds it.
