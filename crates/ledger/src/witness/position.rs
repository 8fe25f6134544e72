//! What one ward's payments have done to one member's balance. The steward's desk asks this of every ward
//! before it lets a member leave.

use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::WitnessCore;
use crate::papers::{Order, Wire};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetPosition {
    /// What the ward's members have paid the member, less what the member has paid if this is their ward.
    pub net: i128,
    /// Of the payments to the member that were added up, and how many numbers the member has used. Equal sums would not
    /// show that nothing is missing, since each witness could lack a different payment of the same amount.
    digest: [u8; 16],
}

impl WitnessCore {
    /// `None` while the witness is waking, or may have a vote open on a payment from or to the member, or one is undecided.
    pub fn net_position(&self, member: MemberId, charter: &Charter) -> Option<NetPosition> {
        let concerns =
            |order: &&Order| order.payment().is_some_and(|(payee, _)| [order.payer, payee].contains(&member));
        if !self.is_awake() || self.locks.unsettled_votes(&self.books).any(|order| concerns(&order)) {
            return None;
        }
        let (paid, account) = (self.books.paid_by(self.ward, member), self.books.account(member));
        let (net, mut hasher) = (paid.sum - account.spent, blake3::Hasher::new());
        hasher.update(&(paid, account.next).to_bytes(charter));
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        Some(NetPosition { net, digest })
    }
}
