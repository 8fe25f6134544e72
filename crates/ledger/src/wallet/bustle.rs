//! How brisk trade is within earshot, and how fast each ward answers, judged from what is overheard. It
//! sets how long a batch is gathered for: not at all on a quiet day.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::WardId;

use crate::papers::{Batch, Stamp};
use crate::turn::Turn;

/// Payments are counted over about this long.
const MEMORY: Duration = Duration::from_secs(120);
/// With fewer payments than this in memory, nobody is likely to join a batch.
const BRISK_PAYMENTS: f32 = 3.0;
const GATHERING: Duration = Duration::from_secs(55);
/// The scarcity above which batches are gathered however slow trade is, and for the full time at 1.
const PINCH: f32 = 0.65;
/// What a batch's way to its ward and back takes when nothing holds it up.
const ROUND_TRIP: Duration = Duration::from_secs(6);
/// Receipts can wait and certificates cannot, so in a rush receipts are spread out by this much for
/// each payment in memory.
const RECEIPT_SPREAD_PER_PAYMENT: Duration = Duration::from_millis(40);
const RECEIPT_SPREAD_MAX: Duration = Duration::from_secs(45);

#[derive(Default)]
pub struct Bustle {
    payments: f32,
    counted_at: Time,
    latest: BTreeMap<WardId, Latest>,
}

/// A ward's latest batch, to tell a repeat from news.
struct Latest {
    stamp: Stamp,
    orders: usize,
    round_trip: Duration,
}

impl Bustle {
    pub fn hear_batch(&mut self, now: Time, batch: &Batch) {
        let (stamp, orders) = (batch.stamp, batch.orders.len());
        let is_recent = now.since(stamp.time()).max(stamp.time().since(now)) < MEMORY;
        let is_news =
            |latest: &Latest| stamp >= latest.stamp && (stamp, orders) != (latest.stamp, latest.orders);
        if is_recent && self.latest.get(&batch.ward).is_none_or(is_news) {
            let round_trip =
                (self.round_trip(now, batch.ward) + now.since(stamp.time() + Stamp::UNIT / 2)) / 2;
            self.latest.insert(batch.ward, Latest { stamp, orders, round_trip });
            self.count(now, orders);
        }
    }

    pub fn count(&mut self, now: Time, payments: usize) {
        (self.payments, self.counted_at) = (self.payments(now) + payments as f32, now);
    }

    fn payments(&self, now: Time) -> f32 {
        self.payments * libm::expf(-now.since(self.counted_at).div_duration_f32(MEMORY))
    }

    pub fn is_brisk(&self, now: Time) -> bool {
        self.payments(now) >= BRISK_PAYMENTS
    }

    /// Whether the ward has been heard to certify anything lately.
    pub fn is_answering(&self, now: Time, ward: WardId) -> bool {
        self.latest.get(&ward).is_some_and(|latest| now.since(latest.stamp.time()) < MEMORY)
    }

    pub fn round_trip(&self, now: Time, ward: WardId) -> Duration {
        let latest = self.latest.get(&ward).filter(|_| self.is_answering(now, ward));
        latest.map_or(ROUND_TRIP, |latest| latest.round_trip.max(ROUND_TRIP))
    }

    /// Whether the relays nearby are too short of airtime for batches of one.
    pub fn is_pinched(&self, turn: &Turn) -> bool {
        turn.carrier.scarcity() > PINCH
    }

    pub fn gathering(&self, turn: &Turn) -> Duration {
        let pinch = (turn.carrier.scarcity() - PINCH) / (1.0 - PINCH);
        GATHERING.mul_f32(if self.is_brisk(turn.now) { 1.0 } else { pinch.clamp(0.0, 1.0) })
    }

    pub fn receipt_spread(&self, now: Time) -> Duration {
        RECEIPT_SPREAD_PER_PAYMENT.mul_f32(self.payments(now)).min(RECEIPT_SPREAD_MAX)
    }
}
