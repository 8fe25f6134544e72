//! What an amendment forbids can be heeded before the amendments ahead of it have arrived.
//!
//! Refusing a payment is always safe, so that needs no agreement on order. A curb held in this way only adds to what the log
//! forbids, and lapses when the log reaches its number. So no earlier amendment can undo it, and any later one does.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Amendment, Change, Move};
use crate::{Amount, Charter, MemberId};

/// The part of an amendment that restricts an account's payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Curb {
    /// The amendment's.
    pub number: u32,
    pub member: MemberId,
    /// `None` stops all payments.
    pub limit: Option<Amount>,
}

impl Charter {
    /// `None` unless it is a freeze, a lower limit or a move, which stops the old key.
    pub fn curb_of(&self, amendment: &Amendment) -> Option<Curb> {
        let number = amendment.number;
        match amendment.change {
            Change::Freeze { member, is_frozen: true } | Change::Move(Move { member, .. }) => {
                Some(Curb { number, member, limit: None })
            }
            Change::Limit { member, limit }
                if self.is_member(member) && limit < self.limit_before(member, number) =>
            {
                Some(Curb { number, member, limit: Some(limit) })
            }
            _ => None,
        }
    }

    /// The member's limit by the amendments before this one.
    pub fn limit_before(&self, member: MemberId, amendment: u32) -> Amount {
        let earlier = self.limits(member).iter().rfind(|(number, _)| *number < amendment);
        earlier.map_or(self.member(member).credit_limit, |&(_, limit)| limit)
    }

    /// The curbs that this node holds of amendments that it lacks.
    pub fn curbs_ahead(&self) -> impl Iterator<Item = Curb> {
        self.stewardship.curbs_ahead.iter().copied().filter(|curb| curb.number > self.edition())
    }

    /// The same charter, with these in place of its [curbs ahead](Self::curbs_ahead).
    pub fn with_curbs_ahead(&self, curbs: Vec<Curb>) -> Self {
        let mut charter = self.clone();
        charter.stewardship.curbs_ahead = curbs;
        charter
    }

    pub fn is_frozen(&self, member: MemberId) -> bool {
        self.stewardship.frozen.contains(&member)
            || self.curbs_ahead().any(|curb| curb.member == member && curb.limit.is_none())
    }

    /// Whether some edition up to this one may [bar](Self::bars) the payment.
    pub fn has_ever_barred(&self, payer: MemberId, payee: MemberId) -> bool {
        self.amendments().iter().any(|amendment| match amendment.change {
            Change::Freeze { member, .. } | Change::Move(Move { member, .. }) => member == payer,
            Change::Membership { member, .. } => member == payer || member == payee,
            _ => false,
        })
    }

    /// How far below zero a new payment may take the member.
    pub fn credit_limit(&self, member: MemberId) -> Amount {
        let ahead = self.curbs_ahead().filter(|curb| curb.member == member);
        ahead.filter_map(|curb| curb.limit).fold(self.member(member).credit_limit, Amount::min)
    }
}
