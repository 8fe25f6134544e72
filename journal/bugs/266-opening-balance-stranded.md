# 266. An opening balance was stranded for good
**State:** fixed.

## How it showed
Models, testing files and the desk, admitted a listed debtor with a curly apostrophe, and one under a nickname. Each began at zero, and no command could reach the balance.

## Cause
The vacancy was sought with punctuation, and clashes were judged without it. A balance was tied for good to its account number.

## Fix
A near match is refused, and the form says when a name is not listed. A nickname cannot be detected, so a new amendment, `Reassign`, moves a listed balance whole. For the account that falls it raises the binding limit by the same sum and lowers it again, so the rule for lower limits covers spent money, half-done payments and lagging witnesses.

Considered and not built: settling by payments, which needs a key for the vacancy and the consent of whoever has the money; moving the balance on a rename, which would move money unasked; and stopping a witness that has seen a limit heeded but lacks its amendment, which costs availability where the quorum already gives safety.

## Tests
`daemon/tests/nodes/openings.rs`, and `payments/tests/stories/stewards_word/openings.rs`.

## Cost
Charters have format 4. A steward can move listed balances among those who joined later, in the open log. The emptied vacancy is not used again. By reading, two lagging witnesses and a liar can give three votes to a payment by the old balance after the limit is heeded. It gets no certificate, and waits for funds.
