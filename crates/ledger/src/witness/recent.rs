//! When a witness saw the latest orders settled. A stamp is the aggregator's word, and this is the witness's own.

use alloc::collections::VecDeque;

use harrow_base::Time;
use harrow_charter::MemberId;

use crate::Context;
use crate::papers::{Order, Stamp};
use crate::rules::{DATES_BELIEVED, Seq};

#[derive(Default)]
pub(super) struct RecentOrders {
    /// Oldest first, by the witness's own clock.
    seen: VecDeque<(Time, (MemberId, Seq))>,
}

impl RecentOrders {
    pub fn note(&mut self, now: Time, order: &Order) {
        self.seen.drain(..self.seen.partition_point(|&(at, _)| now.since(at) >= DATES_BELIEVED));
        self.seen.push_back((now, (order.payer, order.seq)));
    }

    /// `None` if that was before the start or too long ago to matter, or if it is no payment: a backdated takeover is
    /// made again.
    pub fn seen_settled(&self, context: &Context, order: &Order) -> Option<Stamp> {
        order.payment()?;
        let seen = self.seen.iter().rfind(|(_, number)| *number == (order.payer, order.seq));
        let age = context.now.since(seen?.0);
        (age < DATES_BELIEVED).then(|| Stamp::at(context.date - age))
    }
}
