//! Keying in what a standing order owes. Its rules are in [`harrow_ledger::wallet::standing`].

use alloc::vec::Vec;

use harrow_charter::{MemberId, Tenancy};
use harrow_ledger::wallet::DeviceState;
use harrow_ledger::wallet::standing::{Instalment, STANDING_ORDERS, StandingOrder, Today};

use super::{Novelty, Terms, Wallet};
use crate::turn::Turn;

/// Why a standing order is looked at.
#[derive(Clone, Copy, Debug)]
pub enum Occasion {
    /// Nothing may fall due, for want of a date or of airtime.
    Review,
    /// Nobody is there.
    Routine(Today),
    /// The member has just said that they want it.
    Asked(Today),
}

impl Wallet {
    /// The member has stopped or changed a standing order, so no image of the disk from before now may pay it.
    pub fn outdate_images(&mut self, turn: &mut Turn, payer: MemberId) {
        self.purse_of_mut(payer).into_iter().for_each(|purse| purse.payer.owe_void(&mut turn.context()));
        self.handle_timeout(turn);
    }

    pub fn run_standing_order(&mut self, turn: &mut Turn, saved: &StandingOrder, occasion: Occasion) {
        let (mut order, payer) = (saved.clone(), saved.terms.payer);
        let Some(purse) = self.purse_of_mut(payer).filter(|_| turn.charter.is_member(saved.terms.payee))
        else {
            return;
        };
        let (tenancy, started_at) = (purse.payer.tenancy(), purse.till.started_at);
        order.review(tenancy, started_at);
        let today = match occasion {
            // The disk may be an image from before the order was stopped. A claim shows that.
            Occasion::Routine(today) if purse.payer.state() != DeviceState::Current => {
                if !order.is_paused(tenancy, started_at) && !order.months_due(today.reading()).is_empty() {
                    purse.payer.suspect_lag();
                    return self.handle_timeout(turn);
                }
                None
            }
            Occasion::Routine(today) | Occasion::Asked(today) => Some(today),
            Occasion::Review => None,
        };
        let due = match (today, tenancy) {
            (Some(today), Tenancy::Holds(tenure)) => order.fall_due(today, tenure, || purse.payer.spending()),
            _ => Vec::new(),
        };
        for Instalment { month, request, purchase, is_doubtful } in due {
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
