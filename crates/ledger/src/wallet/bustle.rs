//! How brisk trade is within earshot, and how fast each ward answers, judged from what is overheard. It
//! sets the timetable by which batches leave: none at all on a quiet day.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::WardId;
use rand::Rng;

use super::turnstile::Turnstile;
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
/// With so many orders a batch was gathered at a market.
pub const MARKET_ORDERS: usize = 6;
const SCARCITY_STEPS: [f32; 3] = [0.65, 0.85, 1.05];
/// A payer is in the room by this long before a departure, whatever the clerk's clock says, or waits for the next.
const BOARDED_BY: Duration = Duration::from_secs(7);
/// Payers come to the room spread over this long, and longer for each that is expected.
const BOARDING_MIN: Duration = Duration::from_secs(3);
const BOARDING_PER_ORDER: Duration = Duration::from_millis(400);
/// What a batch's way to its ward and back takes when nothing holds it up.
const ROUND_TRIP: Duration = Duration::from_secs(6);
const ROUND_TRIP_MAX: Duration = Duration::from_secs(5400);
const ANSWERING_MEMORY: Duration = Duration::from_secs(300);
/// How long a batch is taken to be in a queue: where relays are busy, and where they are jammed.
/// `journal/overload.md` has the trials behind these.
const BUSY_PATIENCE: Duration = Duration::from_secs(300);
const JAM_PATIENCE: Duration = Duration::from_secs(9000);
/// The most that slow answers alone can make it.
const PATIENCE_MAX: Duration = Duration::from_secs(1800);
/// A batch is lost once one that left this much later has come back, and the same in a jam.
const OVERTAKEN_BY: Duration = Duration::from_secs(100);
const JAM_OVERTAKEN_BY: Duration = Duration::from_secs(600);
/// How long the valley may take to clear what a jam has left.
const JAM_MEMORY: Duration = Duration::from_secs(12 * 3600);
/// Those who come home from a jam with payments still to make meet this rarely, so that they share batches too.
const HOME_HEADWAYS: u32 = 16;
/// A queue cannot be long where there are few to stand in it. With under this many members a jam's waits
/// are shorter, by up to so many times: `journal/storms.md`.
const LARGE_EXCHANGE_MEMBERS: usize = 800;
const SMALL_EXCHANGE_DIVISOR: usize = 10;
/// The scarcity from which a batch costs too much to leave half empty,
const BUSY: f32 = 0.55;
/// if there are so many payments in memory that it will soon fill,
const HEAVY_PAYMENTS: f32 = 70.0;
/// and how many orders make it worth sending then, and in a jam.
const BUSY_ORDERS: usize = 24;
const JAM_ORDERS: usize = 26;
/// One who has orders left over is in the room this long before anybody else, and so becomes the clerk.
const HEAD_START: Duration = Duration::from_secs(4);
/// The scarcity at which relays have used most of what they keep for payments, and hold them up.
const JAM: f32 = 1.25;
/// Receipts can wait and certificates cannot, so in a rush receipts are spread out by this much for
/// each payment in memory.
const RECEIPT_SPREAD_PER_PAYMENT: Duration = Duration::from_millis(40);
const RECEIPT_SPREAD_MAX: Duration = Duration::from_secs(45);

#[derive(Default)]
pub struct Bustle {
    pub turnstile: Turnstile,
    payments: f32,
    counted_at: Time,
    /// The slowest round trip lately, and when that was last worked out.
    worst: (Time, Duration),
    full_batch_at: Option<Time>,
    /// When a batch was last heard that had stood in a long queue.
    late_batch_at: Option<Time>,
    latest: BTreeMap<WardId, Latest>,
}

#[derive(Clone, Copy)]
pub struct Departure {
    /// When whoever has orders left over goes to the room,
    pub opens_at: Time,
    /// and when a payer does.
    pub board_at: Time,
    pub leaves_at: Time,
    pub headway: Duration,
}

impl Departure {
    /// The one after.
    pub fn later(self) -> Self {
        let Self { opens_at, board_at, leaves_at, headway } = self;
        Self {
            opens_at: opens_at + headway,
            board_at: board_at + headway,
            leaves_at: leaves_at + headway,
            headway,
        }
    }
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
        self.turnstile.hear_return(batch.ward, stamp);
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
            self.worst = (now, self.worst_round_trip(now).max(now.since(stamp.time())));
            if orders >= MARKET_ORDERS && round_trip > HEADWAY / 2 {
                self.late_batch_at = Some(now);
            }
            self.full_batch_at = (orders >= MARKET_ORDERS).then_some(now).or(self.full_batch_at);
        }
    }

    pub fn hear_departure(&mut self, turn: &Turn, ward: WardId, stamp: Stamp) {
        let now = turn.now;
        self.turnstile.hear_departure(turn, ward, stamp);
        // Otherwise nobody would learn that trade has picked up until the ward answered, if it did.
        if !self.is_brisk(now) {
            self.count(now, 1);
        }
    }

    fn count(&mut self, now: Time, payments: usize) {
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

    /// Whether this is a market in full swing. One full batch says more to a handset that has just
    /// arrived than its own count does.
    pub fn is_thronged(&self, turn: &Turn) -> bool {
        let is_in_crowd = turn.carrier.is_in_crowd();
        let memory = if is_in_crowd { ROUND_TRIP_MAX } else { ANSWERING_MEMORY };
        self.full_batch_at.is_some_and(|at| turn.now.since(at) < memory)
            || is_in_crowd && turn.carrier.scarcity() >= JAM
    }

    /// How many orders a batch should have, if it is not to wait for the next departure.
    pub fn least_orders(&self, turn: &Turn, ward: WardId) -> usize {
        match turn.carrier.scarcity() {
            _ if !self.is_thronged(turn) => 0,
            _ if self.is_jammed(turn, ward) => JAM_ORDERS,
            scarcity if scarcity >= BUSY && self.payments(turn.now) >= HEAVY_PAYMENTS => BUSY_ORDERS,
            _ => 0,
        }
    }

    pub fn is_busy(&self, turn: &Turn) -> bool {
        turn.carrier.scarcity() >= BUSY
    }

    pub fn was_jammed(&self, now: Time) -> bool {
        self.late_batch_at.is_some_and(|at| now.since(at) < JAM_MEMORY)
    }

    /// Whether the handset was in a jammed market earlier today, and is not there now.
    pub fn is_home_from_jam(&self, turn: &Turn) -> bool {
        self.was_jammed(turn.now) && !turn.carrier.is_in_crowd()
    }

    /// The same, while the relays at home are still busy.
    pub fn has_left_jam(&self, turn: &Turn) -> bool {
        self.is_home_from_jam(turn) && !self.is_thronged(turn) && turn.carrier.scarcity() >= BUSY
    }

    pub fn is_jammed(&self, turn: &Turn, ward: WardId) -> bool {
        turn.carrier.scarcity() >= JAM || self.round_trip(turn.now, ward) > HEADWAY / 2
    }

    /// For how long silence means that an order is waiting its turn, and not that it is lost. Sending it
    /// again would only lengthen the queue.
    pub fn patience(&self, turn: &Turn, ward: WardId) -> Duration {
        let is_thronged = self.is_thronged(turn);
        let least = match self.is_jammed(turn, ward) {
            true if is_thronged => to_scale(turn, JAM_PATIENCE),
            _ if self.has_left_jam(turn) => to_scale(turn, JAM_PATIENCE / 2),
            _ if is_thronged || turn.carrier.scarcity() >= JAM => BUSY_PATIENCE,
            _ => Duration::ZERO,
        };
        (self.round_trip(turn.now, ward) * 3).min(PATIENCE_MAX).max(least)
    }

    /// Each relay of a market has a queue of its own, so one batch may take as long as the slowest lately.
    fn worst_round_trip(&self, now: Time) -> Duration {
        self.worst.1.saturating_sub(now.since(self.worst.0) / 4)
    }

    pub fn is_overtaken(&self, turn: &Turn, ward: WardId, left_at: Time) -> bool {
        let least = if self.is_jammed(turn, ward) { JAM_OVERTAKEN_BY } else { OVERTAKEN_BY };
        let later = left_at + least + self.worst_round_trip(turn.now) * 2;
        self.latest.get(&ward).is_some_and(|latest| latest.stamp.time() > later)
    }

    pub fn round_trip(&self, now: Time, ward: WardId) -> Duration {
        let latest =
            self.latest.get(&ward).filter(|it| now.since(it.heard_at) < ANSWERING_MEMORY + it.round_trip);
        latest.map_or(ROUND_TRIP, |latest| latest.round_trip.max(ROUND_TRIP))
    }

    /// How far apart a ward's batches leave. `None` where a payment can leave at once.
    pub fn headway(&self, turn: &Turn, ward: WardId) -> Option<Duration> {
        // One full batch says more to a handset that has just arrived than its own count does.
        let payments = if self.is_thronged(turn) { f32::MAX } else { self.payments(turn.now) };
        let by_trade = TRADE_STEPS.iter().filter(|&&step| payments >= step).count();
        let by_scarcity = SCARCITY_STEPS.iter().filter(|&&step| turn.carrier.scarcity() >= step).count();
        if self.has_left_jam(turn) {
            return Some(to_scale(turn, HEADWAY * HOME_HEADWAYS));
        } else if self.round_trip(turn.now, ward) > HEADWAY / 2 {
            return Some(HEADWAY);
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
        let usual = BOARDING_PER_ORDER.mul_f32(expected) + BOARDING_MIN;
        // Nobody can see a rush coming, and where batches are scarce anyway there is no need to be punctual.
        let is_slack = self.least_orders(turn, ward) > 0;
        let boarding =
            if is_slack { usual.max(headway.saturating_sub(2 * (BOARDED_BY + HEAD_START))) } else { usual };
        let chance: f32 = turn.dice.random();
        let ahead = boarding.min(leaves_at.since(turn.now + BOARDED_BY)).mul_f32(if is_slack {
            chance
        } else {
            libm::sqrtf(chance)
        });
        Departure {
            headway,
            opens_at: leaves_at - BOARDED_BY - boarding - HEAD_START,
            board_at: leaves_at - BOARDED_BY - ahead,
            leaves_at,
        }
    }

    pub fn receipt_spread(&self, now: Time) -> Duration {
        RECEIPT_SPREAD_PER_PAYMENT.mul_f32(self.payments(now)).min(RECEIPT_SPREAD_MAX)
    }
}

/// A wait that suits a large exchange's jam, cut down for this one.
pub fn to_scale(turn: &Turn, wait: Duration) -> Duration {
    let divisor = LARGE_EXCHANGE_MEMBERS / turn.charter.members.len().max(1);
    wait / divisor.clamp(1, SMALL_EXCHANGE_DIVISOR) as u32
}
