//! When a witness saw the latest orders settled. A stamp is the aggregator's word, and this is the witness's own.

use alloc::collections::VecDeque;

use harrow_base::{Start, Time};
use harrow_charter::MemberId;

use crate::Context;
use crate::papers::{Order, Stamp};
use crate::rules::{DATES_BELIEVED, Seq};

pub(super) struct RecentOrders {
    /// Any order may have been settled just before this.
    restarted_at: Option<Time>,
    /// Oldest first, by the witness's own clock.
    seen: VecDeque<(Time, (MemberId, Seq))>,
}

impl RecentOrders {
    pub fn new(now: Time, start: Start) -> Self {
        Self { restarted_at: (start == Start::Restart).then_some(now), seen: VecDeque::new() }
    }

    pub fn note(&mut self, now: Time, order: &Order) {
        self.seen.drain(..self.seen.partition_point(|&(at, _)| now.since(at) >= DATES_BELIEVED));
        self.seen.push_back((now, (order.payer, order.seq)));
    }

    /// `None` if that was too long ago to matter, or if it is no payment: a backdated takeover is made again.
    pub fn seen_settled(&self, context: &Context, order: &Order) -> Option<Stamp> {
        order.payment()?;
        let seen = self.seen.iter().rfind(|(_, number)| *number == (order.payer, order.seq));
        let age = context.now.since(seen.map(|&(at, _)| at).or(self.restarted_at)?);
        (age < DATES_BELIEVED).then(|| Stamp::at(context.date - age))
    }
}
