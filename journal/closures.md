# Closing an account, moving house, and borrowing a handset

A member who died in credit could never leave, since only their key could pay the balance away. A household that moved stayed *away* for good, and told its old village so every 50 minutes. A guest needed a setting that no guide named.

## Closing

| option | verdict |
|---|---|
| The steward moves the account to a key of their own, and pays | No. A move needs the member's recovery key, which is what keeps the steward out of every account |
| A new kind of order, certified by the member's witnesses | No. Every rule of locks, recovery and checkpoints would have a case for an order that its payer never signed |
| One amendment that moves the balance, as a correction of an opening balance does | Chosen. Wallets, witnesses and audits already follow an opening balance from edition to edition |
| The same for a debt | No. It would lower a living member's balance without their key, and an ordinary payment already does it |

Leaving goes by six witnesses of each ward. The model (`ledger/tests/model/halting.rs`) shows that two liars and a seventh that has not heard can then still finish a payment. For a member at zero that is an audit's finding. For a balance that has been given away it is a double spend, so the member's own ward must answer with all seven.

The amendment bears the desk's date, and an audit counts it only if it is earlier than the audit's own moment. Without that the books would take it for payments that no audit saw, or change the opening balances of months that had been saved.

## Moving house

`Relocate` changes only a handset's home. A frame says "at home" in one bit, so a sender who has missed the move still reaches the new home by relays that have not. The ward stays, since an account's witnesses are fixed.

Moving one member to another household was not built. A text names its ends by their places in their households, and the old handset would go on acknowledging texts for a sender who had missed the change.
It was weighed again for 0.6.0, and left. A member's handset is also where their certificates and receipts are sent, and whose key a relay takes for a frame. So each of the post, the payments and the mesh would need a rule for
a node on either side of the change, and the swarm a mode to test those. Joining afresh and paying the balance across is safe today, and costs the member their name, texts and standing orders.

## Borrowing

A blank handset takes the words as a guest's. To hand it back the program starts itself again and erases the key and the database first, so that a power cut in the middle only has that done again.
