//! How brisk trade is within earshot, and how fast each ward answers, judged from what is overheard. It
//! sets the timetable by which batches leave: none at all on a quiet day.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::WardId;
use rand::Rng;

use crate::papers::{Batch, Stamp};
use crate::turn::Turn;

/// Payments are counted over about this long.
const MEMORY: Duration = Duration::from_secs(120);
/// With fewer payments than this in memory, nobody is likely to join a batch.
const BRISK_PAYMENTS: f32 = 3.0;
/// How far apart a ward's batches leave on a busy day. On slower ones it is a half or a quarter of this.
const HEADWAY: Duration = Duration::from_secs(80);
/// The payments in memory, or the scarcity of the relays nearby, at which the headway goes up a step.
const TRADE_STEPS: [f32; 3] = [BRISK_PAYMENTS, 12.0, 40.0];
const FULL_ORDERS: usize = 6;
const SCARCITY_STEPS: [f32; 3] = [0.65, 0.85, 1.05];
/// A payer is in the room by this long before a departure, whatever the clerk's clock says, or waits for the next.
const BOARDED_BY: Duration = Duration::from_secs(7);
/// Payers come to the room spread over this long, and longer for each that is expected.
const BOARDING_MIN: Duration = Duration::from_secs(3);
const BOARDING_PER_ORDER: Duration = Duration::from_millis(400);
/// What a batch's way to its ward and back takes when nothing holds it up.
const ROUND_TRIP: Duration = Duration::from_secs(6);
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1800);
const ANSWERING_MEMORY: Duration = Duration::from_secs(300);
const JAM_PATIENCE: Duration = Duration::from_secs(600);
/// The scarcity at which relays have used most of what they keep for payments, and hold them up.
const JAM: f32 = 1.35;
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

#[derive(Clone, Copy)]
pub struct Departure {
    /// When to go to the room.
    pub board_at: Time,
    pub leaves_at: Time,
    pub headway: Duration,
}

/// A ward's latest batch, to tell a repeat from news.
struct Latest {
    stamp: Stamp,
    orders: usize,
    round_trip: Duration,
    heard_at: Time,
}

impl Bustle {
    pub fn hear_batch(&mut self, now: Time, batch: &Batch) {
        let (stamp, orders) = (batch.stamp, batch.orders.len());
        let is_recent = now.since(stamp.time()) < ROUND_TRIP_MAX && stamp.time().since(now) < ROUND_TRIP;
        let is_news = |latest: &Latest| {
            (stamp, orders) != (latest.stamp, latest.orders)
                && (stamp >= latest.stamp || latest.round_trip > ROUND_TRIP * 3)
        };
        if is_recent && self.latest.get(&batch.ward).is_none_or(is_news) {
            let round_trip =
                (self.round_trip(now, batch.ward) + now.since(stamp.time() + Stamp::UNIT / 2)) / 2;
            self.latest.insert(batch.ward, Latest { stamp, orders, round_trip, heard_at: now });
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
        self.latest.get(&ward).is_some_and(|latest| now.since(latest.heard_at) < ANSWERING_MEMORY)
    }

    /// While relays are jammed or a ward is slow, a batch that left at this time is most likely waiting its
    /// turn and not lost. Sending its orders again would only lengthen the queue.
    pub fn is_queued(&self, turn: &Turn, ward: WardId, left_at: Time) -> bool {
        let round_trip = self.round_trip(turn.now, ward);
        let is_jammed = turn.carrier.scarcity() >= JAM;
        let patience = (round_trip * 3).max(if is_jammed { JAM_PATIENCE } else { Duration::ZERO });
        turn.now.since(left_at) < patience.min(ROUND_TRIP_MAX)
    }

    pub fn round_trip(&self, now: Time, ward: WardId) -> Duration {
        let latest = self.latest.get(&ward).filter(|_| self.is_answering(now, ward));
        latest.map_or(ROUND_TRIP, |latest| latest.round_trip.max(ROUND_TRIP))
    }

    /// How far apart a ward's batches leave. `None` where a payment can leave at once.
    pub fn headway(&self, turn: &Turn, ward: WardId) -> Option<Duration> {
        // One full batch says more to a handset that has just arrived than its own count does.
        let is_full = |latest: &Latest| {
            latest.orders >= FULL_ORDERS && turn.now.since(latest.heard_at) < ANSWERING_MEMORY
        };
        let payments = if self.latest.values().any(is_full) { f32::MAX } else { self.payments(turn.now) };
        let by_trade = TRADE_STEPS.iter().filter(|&&step| payments >= step).count();
        let by_scarcity = SCARCITY_STEPS.iter().filter(|&&step| turn.carrier.scarcity() >= step).count();
        if self.round_trip(turn.now, ward) > HEADWAY / 2 {
            return Some(HEADWAY * 2);
        }
        by_trade.max(by_scarcity).checked_sub(1).map(|step| HEADWAY / (4 >> step))
    }

    /// The next batch that an order can catch. Every handset works out the same times from its clock, so
    /// they need be in the room only just before. The wards take turns, which keeps their tours apart.
    pub fn next_departure(&self, turn: &mut Turn, ward: WardId, headway: Duration) -> Departure {
        let phase = HEADWAY * u32::from(ward.0) / turn.charter.wards.len() as u32;
        let earliest = (turn.now + BOARDED_BY).since(Time::ZERO + phase);
        let leaves_at =
            Time::from_micros(earliest.as_micros().next_multiple_of(headway.as_micros()) as u64) + phase;
        let share = turn.charter.ward(ward).members.len() as f32 / turn.charter.members.len() as f32;
        let expected = self.payments(turn.now) * share * headway.div_duration_f32(MEMORY);
        let boarding = BOARDING_PER_ORDER.mul_f32(expected) + BOARDING_MIN;
        Departure {
            headway,
            board_at: leaves_at - BOARDED_BY - boarding.mul_f32(libm::sqrtf(turn.dice.random())),
            leaves_at,
        }
    }

    pub fn receipt_spread(&self, now: Time) -> Duration {
        RECEIPT_SPREAD_PER_PAYMENT.mul_f32(self.payments(now)).min(RECEIPT_SPREAD_MAX)
    }
}
