//! What one ward's payments have done to one member's balance. The steward's desk asks this of every ward
//! before it lets a member leave.

use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::WitnessCore;
use crate::papers::Order;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetPosition {
    /// What the ward's members have paid the member, less what the member has paid if this is their ward.
    pub net: i128,
    /// Of the closing and the payments that were added up. Equal sums would not show that nothing is missing, since
    /// each witness could lack a different payment of the same amount.
    digest: [u8; 16],
}

impl WitnessCore {
    /// `None` while the witness is waking, or has a vote open on a payment from or to the member, or one is undecided.
    pub fn net_position(&self, member: MemberId, charter: &Charter) -> Option<NetPosition> {
        let concerns =
            |order: &&Order| order.payment().is_some_and(|(payee, _)| [order.payer, payee].contains(&member));
        if !self.is_awake() || self.locks.voted().chain(self.books.undecided()).any(|order| concerns(&order))
        {
            return None;
        }
        let (mut net, mut hasher) = (0, blake3::Hasher::new());
        if let Some(closed) = self.books.closed() {
            net = closed.totals.paid.get(&member).unwrap_or(&0) - closed.totals.account(member).spent;
            hasher.update(&closed.closing.digest);
        }
        let own = self.books.settled_orders().filter(|order| charter.member(order.payer).ward == self.ward);
        for order in own.filter(concerns) {
            let is_taking = order.payment().is_some_and(|(payee, _)| payee == member);
            net += order.amount() * (i128::from(is_taking) - i128::from(order.payer == member));
            hasher.update(&order.canonical());
        }
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        Some(NetPosition { net, digest })
    }
}
