//! Where full batches wait for the ward to have airtime. A tour among dry witnesses costs twice as much,
//! since no step is followed in time and each is sent again, so it is better not begun.

use alloc::collections::BTreeSet;
use core::cmp::Reverse;

use harrow_base::{Duration, Time};
use harrow_charter::QUORUM;

use super::Witness;
use crate::papers::Reference;
use crate::turn::Turn;

const WAITING_MAX: usize = 64;
const LOOK: Duration = Duration::from_secs(4);
/// Enough to call out a batch twice and take a step.
const RESERVE_MIN: Duration = Duration::from_millis(1500);
/// The price of a relay that has all but nothing left.
const DRY_PRICE: f32 = 70.0;
/// Word of the peers' airtime may be old, so one tour goes this often whatever it says.
const DOUBT: Duration = Duration::from_secs(75);
/// While full batches wait, a small one is let past this often.
const SMALL_GAP: Duration = Duration::from_secs(300);
/// Batches within so many orders of each other go in order of age.
const ORDERS_PER_RANK: usize = 12;

#[derive(Default)]
pub struct Lobby {
    waiting: BTreeSet<Reference>,
    look_at: Time,
    small_passed_at: Time,
}

impl Lobby {
    pub fn due(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.look_at)
    }

    pub fn admit(&mut self, now: Time, batch: Reference) {
        if self.waiting.is_empty() {
            self.look_at = now;
        }
        if self.waiting.len() < WAITING_MAX {
            self.waiting.insert(batch);
        }
    }

    pub fn lets_small_pass(&mut self, now: Time) -> bool {
        let may_pass = self.waiting.is_empty() || now.since(self.small_passed_at) >= SMALL_GAP;
        if may_pass {
            self.small_passed_at = now;
        }
        may_pass
    }
}

impl Witness {
    pub(super) fn tend_lobby(&mut self, turn: &mut Turn) {
        if self.lobby.due().is_none_or(|due| due > turn.now) {
            return;
        }
        self.lobby.look_at = turn.after_about(LOOK);
        let has_airtime = |&&seat: &&_| turn.carrier.price_of(seat).is_some_and(|price| price < DRY_PRICE);
        let is_ward_ready = self.seats.iter().filter(has_airtime).count() >= QUORUM
            || turn.now.since(self.trips.began_at) >= DOUBT;
        if turn.carrier.reserve() < RESERVE_MIN || !is_ward_ready {
            return;
        }
        let rank = |batch: &Reference| {
            let batch = &self.hearsay.submission(*batch)?.0.batch;
            let open = batch.orders.iter().filter(|order| order.seq >= self.books.account(order.payer).next);
            Some((open.count().div_ceil(ORDERS_PER_RANK), Reverse(batch.stamp))).filter(|(rank, _)| *rank > 0)
        };
        let best = self.lobby.waiting.iter().copied().max_by_key(rank);
        self.lobby.waiting.retain(|batch| rank(batch).is_some());
        if let Some(batch) = best.filter(|batch| self.lobby.waiting.remove(batch)) {
            self.set_out(turn, batch, true);
        }
    }
}
