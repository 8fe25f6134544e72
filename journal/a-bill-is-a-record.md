# A bill is a record

## The problem

A customer's handset worked out its bills from the inbox at each look, and judged refunds by a rule of its own. Seven faults came of that
([980](bugs/980-a-bill-was-inferred-from-texts.md), [981](bugs/981-a-restored-till-reopened-a-paid-bill.md), [982](bugs/982-a-backup-brought-back-a-withdrawn-bill.md)). They had three causes:

1. A text can be deleted, and was the only record.
2. Two ends judged one question, *was this refund before the price was made up?*, from different evidence.
3. A restored disk, at either end, lacks what the lost one was told or had said.

## The design

The till is the only judge. It tells the customer the two sums that their own payments cannot show: what others have paid, and what is owed again. Each is a total with an update number, and the highest prevails.
The customer's handset enters these in tables of its own, in the write that stores the text. Every fact has its own key, so adding a backup is a union of rows.
Entering is idempotent, so each start enters the whole inbox. That is the migration from 0.6.0, on a disk, in a backup and in the pocket handset's flash, and no stored row changes.
After a recovery each end asks after its open bills once. [sales.md](../docs/sales.md#what-the-customer-owes) has the texts.

## Options, all judged on paper

| option | why not |
|---|---|
| Refuse to delete a bill's texts | It mends only the first cause, and leaves a member no way to be rid of a false bill |
| A refund's order says whether the sum is owed again | It is exact on any disk. But it adds a form to certificates, which outside verifiers must learn, and a repeat of a refund on a restored till could choose the other form and miss its first try |
| No refund is ever owed again | A bill that someone pays by mistake would then be short for good |
| Stamps order parts and refunds on every disk | A payer whose date is ahead could reopen a sale that the till has shown as paid |
| The customer tells a restored till whether it was paid | The customer's word may be lost too, and a sale by a code has nobody to ask |
| The till sends what is owed after every part | One more text for each part payment, some of them at a market |
| Update numbers from a saved counter | A restored till would reuse them. A count of certificates is the same on any disk |

## Cost

No frame or order changes, and a sale that its own customer pays costs nothing more. A correction is one text, and its update number adds about ten characters. A recovery costs one text for each open bill.
A customer keeps one row for each bill and each piece of news. While a request is unpaid, its till reads its sales every two minutes.
A deleted text no longer ends a bill, so *Bills* has a button that does.
