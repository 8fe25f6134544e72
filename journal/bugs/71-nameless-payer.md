# 71. A newcomer's payment was listed with no payer's name, until the payee's handset heard of the admission
**State:** fixed.
## How it showed
In the outside check's `backups_across_charters`, in one run of two. A member's takings had a payment from `""`, which became one from `fay` seven minutes later. The amount and the balance were right throughout.
## Cause
A certificate names its payer by number, and verifies without the payer's key. A handset that has missed the admission has that number as a vacancy, whose name is empty, and listed the taking at once.
## Fix
Such a certificate waits in memory while the handset asks a relay for the amendment, and is then taken like any other (`wallet/strangers.rs`). The balance is unchecked meanwhile.
If the handset restarts first, the payer shows the certificate again, since it has had no receipt.

The like gap was looked for elsewhere, by reading. A text, a sale link and a receipt all need the sender's key, so none is accepted from a vacancy, and their senders repeat them.
A payment or a pay code to an unknown name is turned down with advice to ask the network. A refund needs a listed taking. A move to a new key keeps the name.
## Tests
`a_handset_that_missed_an_admission_names_the_newcomer_who_pays_it` in `crates/sim/tests/growth.rs`, which covers a text too, and `a_newcomers_payment_waits_for_the_admission…` in `stories/stewards_word.rs`.
`backups_across_charters` was played twice more on real processes, and every promise was kept. It did not show the bug every time before, so that proves less than the tests do.
## Cost
The payee sees such a payment only once the amendment has come. The payer waits no longer, since a receipt needed the amendment already.
## Review
A second reader looked for a certificate that waits for ever, and found none. Only one that five witnesses signed is kept, nobody holds a vacancy's key, and a handset that keeps one is unsettled, and so goes on asking for amendments.
At most 16 are kept. One that is pushed out is shown again by its payer. This was read, and not played.
