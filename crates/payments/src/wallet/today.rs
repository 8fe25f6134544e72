//! Which takings were made since the start, at a till that may be shown old ones again.
//!
//! It holds the stamp against the date by radio, which the clerk took it from, and never against its own clock.
//! That only labels a taking: no balance or sale rests on it.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_ledger::wallet::Held;

use super::drawer::Drawer;
use crate::papers::{Order, Stamp};
use crate::rules::Seq;
use crate::turn::Turn;

/// An honest clerk takes the time by radio, and is no further from it than this.
pub const STAMP_LEAD_MAX: Duration = Duration::from_secs(300);
/// The date has not moved if it is this close to what it was.
const DRIFT_MAX: Duration = Duration::from_secs(30);
/// Relays that are coming to one date pass through a few others.
pub const DATES_KEPT: usize = 4;

pub struct Today {
    started_at: Time,
    /// The date of the start, by each of the last dates that the radio has given. A clerk may learn that the valley's
    /// date has moved before the till does, or after.
    starts: Vec<Time>,
    /// The takings that were doubted since the start, and when each came.
    doubted: Vec<(MemberId, Seq, Time)>,
}

impl Today {
    pub fn new(started_at: Time) -> Self {
        Self { started_at, starts: Vec::new(), doubted: Vec::new() }
    }

    /// The earliest that a payment can bear and count as made since the start.
    pub fn first_stamp(&self, turn: &Turn) -> Stamp {
        Stamp::at(turn.carrier.date(self.started_at) + Stamp::UNIT)
    }

    fn is_since_start(&self, turn: &Turn, stamp: Stamp, received_at: Time) -> bool {
        let span = received_at.since(self.started_at) + STAMP_LEAD_MAX;
        let mut starts = self.starts.iter().copied().chain([turn.carrier.date(self.started_at)]);
        starts.any(|start| (start..=start + span).contains(&stamp.time()))
    }

    /// Whether the order seems to have been certified at some other time than since the handset started.
    pub fn doubts(&mut self, turn: &Turn, order: &Order, stamp: Stamp) -> bool {
        let is_doubted = !self.is_since_start(turn, stamp, turn.now);
        self.doubted.extend(is_doubted.then_some((order.payer, order.seq, turn.now)));
        is_doubted
    }

    /// Looks at the doubted takings again when the radio gives a new date.
    pub fn review(&mut self, turn: &mut Turn, drawers: &mut [Drawer]) {
        let start = turn.carrier.date(self.started_at);
        let is_known = |known: &Time| start.abs_diff(*known) < DRIFT_MAX;
        if !turn.carrier.has_time() || self.starts.iter().any(is_known) {
            return;
        }
        self.starts.insert(0, start);
        self.starts.truncate(DATES_KEPT);
        for &(payer, seq, received_at) in &self.doubted {
            let takings = &mut drawers[turn.charter.member(payer).ward.index()].held;
            let is_cleared =
                |held: &Held| held.is_recovered && self.is_since_start(turn, held.stamp, received_at);
            if takings.get(&(payer, seq)).is_some_and(is_cleared) {
                takings.clear_recovered(turn.writes(), payer, seq);
            }
        }
    }
}
