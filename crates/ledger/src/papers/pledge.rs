//! One part of a witness's lock, stated in full for a peer that may have lost its own.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{Order, SignedOrder, Wire};
use crate::rules::{Round, Seq};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pledge {
    Promise(Round, MemberId, Seq),
    Prevote(Round, Order),
    /// In the direct round, with no clearance.
    DirectVote(Order),
    ClearedVote(Round, Order),
    /// A direct vote that counts only if the orders before it in its chain are certified.
    ChainedVote(Order, [Option<Order>; SignedOrder::AHEAD_MAX]),
}

impl Pledge {
    pub fn chained(order: Order, before: impl IntoIterator<Item = Order>) -> Self {
        let mut before = before.into_iter().fuse();
        Self::ChainedVote(order, core::array::from_fn(|_| before.next()))
    }

    /// The orders that it hangs on.
    pub fn conditions(&self) -> impl Iterator<Item = &Order> {
        let before = if let Self::ChainedVote(_, before) = self { &before[..] } else { &[] };
        before.iter().flatten()
    }

    /// What it becomes once its conditions are met.
    pub fn unchained(&self) -> Self {
        if let Self::ChainedVote(order, _) = *self { Self::DirectVote(order) } else { *self }
    }

    pub fn number(&self) -> (MemberId, Seq) {
        match *self {
            Self::Promise(_, payer, seq) => (payer, seq),
            Self::Prevote(_, order)
            | Self::DirectVote(order)
            | Self::ClearedVote(_, order)
            | Self::ChainedVote(order, _) => (order.payer, order.seq),
        }
    }

    pub fn round(&self) -> Round {
        match *self {
            Self::Promise(round, ..) | Self::Prevote(round, _) | Self::ClearedVote(round, _) => round,
            Self::DirectVote(order) | Self::ChainedVote(order, _) => order.round,
        }
    }

    pub fn vote(&self) -> Option<&Order> {
        match self {
            Self::DirectVote(order) | Self::ClearedVote(_, order) | Self::ChainedVote(order, _) => {
                Some(order)
            }
            Self::Promise(..) | Self::Prevote(..) => None,
        }
    }

    pub fn backed(&self) -> Option<&Order> {
        if let Self::Prevote(_, order) = self { Some(order) } else { self.vote() }
    }

    /// Whether a witness that holds this has no more need of `other`. A lock always holds something that covers each
    /// pledge that it has ever held.
    pub fn covers(&self, other: &Self) -> bool {
        let is_cleared = matches!(self, Self::ClearedVote(..));
        let is_enough = match other {
            Self::Promise(..) => true,
            Self::Prevote(round, order) => {
                is_cleared || self.round() > *round || self.backed() == Some(order)
            }
            Self::DirectVote(order) | Self::ClearedVote(_, order) | Self::ChainedVote(order, _) => {
                is_cleared || self.vote() == Some(order)
            }
        };
        let lasts_as_long = self.conditions().all(|own| other.conditions().any(|it| it == own));
        self.number() == other.number() && self.round() >= other.round() && is_enough && lasts_as_long
    }

    /// Whether a witness that holds this may be one of five who gave `other`. Those who voted for an order that has five
    /// votes never vote for another.
    pub fn bears_out(&self, other: &Self) -> bool {
        self.unchained().covers(other) && other.vote().is_none_or(|order| self.vote() == Some(order))
    }

    /// Whether a witness that holds this must turn down the order in that round.
    pub fn forbids(&self, round: Round, order: &Order, is_cleared: bool) -> bool {
        let backs_a_rival = !is_cleared && self.backed().is_some_and(|backed| backed != order);
        self.number() == (order.payer, order.seq)
            && (self.round() > round || self.round() == round && backs_a_rival)
    }
}

impl Wire for Pledge {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.number(self.round().into(), 0);
        self.backed().copied().emit(to, charter);
        if let Self::Promise(_, payer, seq) = *self {
            payer.emit(to, charter);
            to.number(seq.into(), 5);
        } else {
            to.flag(self.vote().is_some());
            to.flag(matches!(self, Self::ClearedVote(..)));
        }
        match *self {
            Self::DirectVote(_) => to.flag(false),
            Self::ChainedVote(_, before) => {
                to.flag(true);
                before.emit(to, charter);
            }
            _ => {}
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let round = from.small(0)?;
        let Some(order) = Option::<Order>::parse(from, charter)? else {
            return Ok(Self::Promise(round, Wire::parse(from, charter)?, from.small(5)?));
        };
        match (from.flag()?, from.flag()?) {
            (false, false) => Ok(Self::Prevote(round, order)),
            (true, false) if round == order.round => match from.flag()? {
                true => Ok(Self::ChainedVote(order, Wire::parse(from, charter)?)),
                false => Ok(Self::DirectVote(order)),
            },
            (true, true) => Ok(Self::ClearedVote(round, order)),
            _ => Err(Malformed),
        }
    }
}
