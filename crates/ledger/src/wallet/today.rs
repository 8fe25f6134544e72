//! Which takings count in the day's total, at a till that may be shown old ones again.
//!
//! It holds the stamp against the date by radio, which the clerk took it from, and never against its own clock.
//! No refund rests on that, and no sale but those that `sales.rs` excepts.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;

use super::drawer::{Drawer, TAKINGS};
use crate::papers::{Order, Stamp};
use crate::rules::Seq;
use crate::turn::{Carrier, Turn};

/// An honest clerk takes the time by radio, and is no further from it than this.
pub const STAMP_LEAD_MAX: Duration = Duration::from_secs(300);

pub struct Today {
    started_at: Time,
    /// The takings that were doubted before the radio had given the time.
    undated: Vec<(MemberId, Seq)>,
}

impl Today {
    pub fn new(started_at: Time) -> Self {
        Self { started_at, undated: Vec::new() }
    }

    /// The date of the start, once every honest stamp is sure to be later.
    pub fn started_on(&self, now: Time, carrier: &dyn Carrier) -> Option<Time> {
        (carrier.has_time() && now.since(self.started_at) > STAMP_LEAD_MAX)
            .then(|| carrier.date(self.started_at))
    }

    fn is_since_start(&self, turn: &Turn, stamp: Stamp) -> bool {
        (turn.carrier.date(self.started_at)..=turn.date() + STAMP_LEAD_MAX).contains(&stamp.time())
    }

    /// Whether the order seems to have been certified at some other time than since the handset started.
    pub fn doubts(&mut self, turn: &Turn, order: &Order, stamp: Stamp) -> bool {
        let is_doubted = !self.is_since_start(turn, stamp);
        self.undated.extend((is_doubted && !turn.carrier.has_time()).then_some((order.payer, order.seq)));
        is_doubted
    }

    pub fn review(&mut self, turn: &mut Turn, member: MemberId, drawers: &mut [Drawer]) {
        while turn.carrier.has_time()
            && let Some((payer, seq)) = self.undated.pop()
        {
            if let Some(held) = drawers.iter_mut().find_map(|drawer| drawer.held.get_mut(&(payer, seq))) {
                held.is_recovered = !self.is_since_start(turn, held.stamp);
                TAKINGS.put(turn.writes(), &(member, payer, seq), held);
            }
        }
    }
}
