# 115. Three more waits lasted until a date that had gone back caught up
**State:** fixed.

## How it showed
In a search of the ledger, the post and the desk for others like [112](112-a-stamp-ahead-of-the-date.md). Each was then shown by a story in which the valley's date goes back.
- A handset that was behind books closed under a false date got no outcome for a payment for 5.7 days, or for 2.5 hours if it had restarted.
- An abandoned payment with four votes was not finished, so its payee's balance stayed unchecked.
- A market's clerk held on to a shared batch that no witness would vote on, and its payers waited.

## Cause
Each took a stamp ahead of the date for a young one. And a handset asked whether the books were closed only if its last payment was old enough by today's date.

## Fix
- `finish_abandoned` (`witness/statements.rs`) and `is_worth_sending` (`wallet/clerk/sent.rs`) measure how far the stamp is from the date, on either side.
- `ask_if_closed` (`wallet/purse/closed.rs`) also asks after twelve tries at one number, whatever the date, unless there is a jam. No stamp can show that the books were closed early.

The other comparisons with the date were read and left. Each holds nothing up, or has a second way out that does not go by the date.

## Tests
In `crates/ledger/tests/stories/`: `a_handset_that_is_behind_a_false_closing…` (`closing_the_books.rs`), `an_abandoned_payment_is_finished_though_its_stamp…` (`spending_takings.rs`) and `a_clerk_gives_up_its_batch…` (`market.rs`).

## Cost
A handset whose unlocking drags on, or whose number is called settled twelve times with no certificate, now asks its ward for statements. One that had not paid for five days did so already. Not measured. No format changes.

## Review
A second reader looked, by reading, for a retry that could grow, and found none. A handset has one question open to its ward at a time, and begins one at most for each refusal or every third round of an unlocking.
That goes on for as long as the number stays open. A question that has been begun is urgent, so it is repeated about every ten minutes until it is answered, even if a jam begins meanwhile.
