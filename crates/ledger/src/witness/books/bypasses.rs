//! The numbers that have been [bypassed](Bypass), and for which no certificate has turned up since.

use alloc::vec::Vec;

use harrow_charter::MemberId;

use super::Books;
use crate::papers::{Bypass, Order, RecordKey};
use crate::rules::Seq;

pub struct Bypassed {
    pub undecided: Vec<Order>,
    pub held: i128,
    pub key: RecordKey,
}

impl Books {
    /// Liars can help to make several for one number. Each is true, so all witnesses go by the one that holds least.
    pub(super) fn bypass(&mut self, bypass: &Bypass, key: RecordKey) {
        let (number @ (payer, seq), held) = (bypass.number(), bypass.held());
        let is_better = self.bypassed.get(&number).is_none_or(|known| (held, key) < (known.held, known.key));
        let may_stand = seq >= self.open_from(payer) || bypass.undecided().is_empty();
        if is_better && may_stand && !self.settled.contains_key(&number) {
            self.bypassed.insert(number, Bypassed { undecided: bypass.undecided(), held, key });
            self.recount(payer);
        }
    }

    pub fn bypassed(&self, payer: MemberId) -> impl Iterator<Item = (Seq, &Bypassed)> {
        self.bypassed.range((payer, 0)..=(payer, Seq::MAX)).map(|(&(_, seq), it)| (seq, it))
    }

    /// The orders at bypassed numbers that may have a certificate.
    pub fn undecided(&self) -> impl Iterator<Item = &Order> {
        self.bypassed.values().flat_map(|it| &it.undecided)
    }

    /// For an order at a number that is settled or bypassed. What ended that may no longer be known, and it is safer to
    /// keep a vote that hangs on the order than to forget it.
    pub fn may_have_certificate(&self, order: &Order) -> bool {
        self.settled(order.payer, order.seq) == Some(order)
            || order.seq < self.open_from(order.payer) && !self.holds(order.payer, order.seq)
            || self.undecided().any(|it| it == order)
    }

    pub fn undecided_to(&self, payee: MemberId) -> impl Iterator<Item = &Order> {
        self.undecided().filter(move |order| order.payment().is_some_and(|(to, _)| to == payee))
    }
}
