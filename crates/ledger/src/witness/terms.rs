//! What the steward's word means to a witness.
//!
//! A lower limit, a freeze or a member's leaving is a *curb*: a witness that has heard of it votes for no new payment that
//! goes against it. Turning an order down is always safe, so a curb needs no agreement on when it began.
//! But a payment that is half done must still be possible to finish, and a balance that is already lower
//! must stay lawful. So the limit that *binds* comes down only at a number of the account, by a deed that
//! gets five votes only while the balance is within it.

use alloc::vec::Vec;

use harrow_charter::Charter;

use super::books::Books;
use crate::papers::{Deed, Order};
use crate::rules::{Objection, Standing};

/// Why a witness is weighing an order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Footing {
    /// The account's key has signed it.
    Signed,
    /// The witness is waking, and three peers have voted for it. So it may have too, before any curb or move.
    /// For a prevote, one peer is enough.
    Recalled,
    /// The witness is waking, may have voted for it, and had heard of no curb or move against it when it stopped.
    Uncurbed,
    /// One or two have, under a key since moved, and they may be liars in league with the thief. Or more have voted for a rival.
    Hearsay,
}

impl Footing {
    pub(super) fn predates_curbs(self) -> bool {
        matches!(self, Self::Recalled | Self::Uncurbed)
    }

    /// A recalled order was covered when a sound peer voted for it, and the proof may since have been dropped.
    /// Taking a vote up signs nothing, so the funds are judged again before the order can get a certificate.
    pub(super) fn excuse(self, verdict: Result<(), Objection>) -> Result<(), Objection> {
        if (self, verdict) == (Self::Recalled, Err(Objection::Funds)) { Ok(()) } else { verdict }
    }
}

impl Books {
    /// Whether the steward has said anything that may stand in the way of this payment, unless it is under way.
    pub fn is_curbed(&self, order: &Order, charter: &Charter) -> bool {
        let binding = charter.binding_limit(order.payer, self.account(order.payer).heeded);
        order.payment().is_some_and(|(payee, _)| {
            charter.bars(order.payer, payee) || charter.credit_limit(order.payer) < binding
        })
    }

    /// The orders of this batch that are chained before `order`, and are still open.
    pub(super) fn chain_before(&self, order: &Order, batch: &[Order]) -> Vec<Order> {
        let open = self.account(order.payer).next..order.seq;
        batch.iter().filter(|it| it.payer == order.payer && open.contains(&it.seq)).copied().collect()
    }

    /// Asked before every vote, in every round. `chain` is what the witness has just voted for at the
    /// numbers from the account's next up to this one.
    pub fn admits(
        &self,
        order: &Order,
        chain: &[Order],
        is_under_way: bool,
        charter: &Charter,
    ) -> Result<(), Objection> {
        self.admits_with(0, order, chain, is_under_way, charter)
    }

    /// The same, if the account had so much `more` to spend.
    pub fn admits_with(
        &self,
        more: i128,
        order: &Order,
        chain: &[Order],
        is_under_way: bool,
        charter: &Charter,
    ) -> Result<(), Objection> {
        let Order { payer, seq, deed, .. } = *order;
        let binding = charter.binding_limit(payer, self.account(payer).heeded);
        let standing_under = |limit| {
            let standing = self.standing(payer, limit);
            Standing { room: standing.room + charter.opening_balance(payer) + more, ..standing }
        };
        let standing = match deed {
            Deed::Pay { .. } if is_under_way => standing_under(binding),
            Deed::Pay { payee, .. } if charter.bars(payer, payee) => {
                Standing { room: -1, ..standing_under(binding) }
            }
            Deed::Pay { .. } => standing_under(binding.min(charter.credit_limit(payer))),
            // Several bypasses can hold back more than the account has, and it must still be able to refuse a request.
            Deed::Void(_) | Deed::Lease(_) => {
                let (standing, held) = (standing_under(binding), self.bypassed(payer).map(|(_, it)| it.held));
                Standing { room: standing.room + held.sum::<i128>(), ..standing }
            }
            Deed::Heed { amendment, limit } if charter.limits(payer).contains(&(amendment, limit)) => {
                standing_under(limit)
            }
            Deed::Heed { .. } => Standing { room: -1, ..standing_under(binding) },
            Deed::Claim => Standing { room: 0, ..standing_under(binding) },
        };
        // A deed that lowers the limit changes what may follow it, a claim takes no number, and a chained vote is in round 0.
        let goes_alone = |order: &Order| order.heeded().is_some() || order.is_claim();
        if !chain.is_empty() && (order.round > 0 || chain.iter().chain([order]).any(goes_alone)) {
            return Err(Objection::Behind);
        }
        chain
            .iter()
            .fold(standing, |standing, before| standing.after(before.amount()))
            .admits(seq, order.amount())?;
        // A chained order can be at a number that is settled beyond a gap in the log.
        if self.settled(payer, seq).is_some_and(|it| it != order) {
            return Err(Objection::Settled);
        } else if order.round > self.direct_round(payer, seq) && !order.is_claim() && !is_under_way {
            return Err(Objection::Behind);
        }
        // Nobody holds a vacancy's key. The payer may know of an admission that has yet to reach this witness.
        match order.payment() {
            Some((payee, _)) if !charter.is_member(payee) && !is_under_way => Err(Objection::Behind),
            _ => Ok(()),
        }
    }
}
