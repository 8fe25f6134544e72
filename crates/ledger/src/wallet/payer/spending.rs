//! What a device can show of all that its account has spent.

use super::Payer;
use crate::wallet::standing::{Spending, Spent, Watermark};

impl Payer {
    pub fn spending(&self) -> Spending {
        let own =
            self.payments.oldest_first().into_iter().filter(|(_, it)| it.is_paid()).map(|(_, it)| Spent {
                // A release that kept no number had no standing orders, so it paid before any watermark but the first.
                seq: it.seq.unwrap_or_default(),
                payee: it.purchase.payee,
                amount: it.purchase.amount,
                is_own: true,
            });
        let past = self.past_payments().filter_map(|(order, _)| {
            order.payment().map(|(payee, amount)| Spent { seq: order.seq, payee, amount, is_own: false })
        });
        let head = Watermark { next: self.account.next, spent: self.account.spent };
        Spending { head, listed: own.chain(past).collect() }
    }
}
