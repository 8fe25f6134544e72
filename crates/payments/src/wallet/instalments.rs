//! Keying in what a standing order owes. Its rules are in [`harrow_ledger::wallet::standing`].

use harrow_charter::Tenancy;
use harrow_ledger::wallet::standing::{Instalment, STANDING_ORDERS, StandingOrder, Today};

use super::{Novelty, Terms, Wallet};
use crate::turn::Turn;

impl Wallet {
    pub fn run_standing_order(&mut self, turn: &mut Turn, saved: &StandingOrder, today: Today) {
        let (mut order, payer) = (saved.clone(), saved.terms.payer);
        let Some(purse) = self.purse_of_mut(payer).filter(|_| turn.charter.is_member(saved.terms.payee))
        else {
            return;
        };
        let Tenancy::Holds(tenure) = purse.payer.tenancy() else { return };
        for Instalment { month, request, purchase, is_doubtful } in
            order.fall_due(today, tenure, || purse.payer.spending())
        {
            // An order that was stopped and set up again has keyed this month in.
            if purse.payer.payments().get(request).is_some() {
                continue;
            }
            if let Err(error) = purse.pay(turn, request, purchase, Terms::MayBeOld, Novelty::MayHaveChanged) {
                tracing::warn!(payer = payer.0, month, %error, "an instalment waits");
                order = saved.clone();
                break;
            }
            if is_doubtful {
                purse.payer.hold(&mut turn.context(), request);
            }
            tracing::info!(
                payer = payer.0,
                month,
                request = request.0,
                is_doubtful,
                "an instalment is keyed in"
            );
        }
        if order != *saved {
            STANDING_ORDERS.put(turn.writes(), &(payer, order.terms.id()), &order);
            self.handle_timeout(turn);
        }
    }
}
