//! How brisk trade is within earshot, judged from what is overheard. It sets how long an order waits for
//! company: not at all on a quiet day.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Charter, WardId};

use super::lane::Lane;
use crate::message::{Spare, Ticket};
use crate::papers::Certificate;
use crate::turn::Turn;

/// How far apart a ward's batches leave on a market day, unless they are full sooner. `journal/gathering.md`
/// has the trials.
const HEADWAY: Duration = Duration::from_secs(56);
/// Payments are counted over about this long.
const MEMORY: Duration = Duration::from_secs(120);
/// With fewer payments than this in memory, nobody is likely to join a batch.
const BRISK_PAYMENTS: f32 = 3.0;
/// The payments in memory, or the scarcity of the relays nearby, from which the headway is half of that, all
/// of it and twice it. Below them it is a quarter.
const TRADE_STEPS: [f32; 2] = [12.0, 40.0];
const SCARCITY_STEPS: [f32; 3] = [0.65, 0.85, 1.35];
/// With so many orders a batch was gathered at a market.
pub const MARKET_ORDERS: usize = 6;
/// How long one such batch is taken to mean that a market is on, and the same while a crowd can be heard.
const THRONG_MEMORY: Duration = Duration::from_secs(240);
const CROWD_MEMORY: Duration = Duration::from_secs(5400);
/// A certificate that is older than this is being shown again, and says nothing of trade now.
const NEWS_AGE_MAX: Duration = Duration::from_secs(1800);
/// Receipts can wait and certificates cannot, so in a rush receipts are spread out by this much for
/// each payment in memory.
const RECEIPT_SPREAD_PER_PAYMENT: Duration = Duration::from_millis(40);
const RECEIPT_SPREAD_MAX: Duration = Duration::from_secs(45);

pub struct Bustle {
    /// One for each ward.
    lanes: Vec<Lane>,
    payments: f32,
    counted_at: Time,
    market_batch_at: Option<Time>,
}

impl Bustle {
    pub fn new(charter: &Charter) -> Self {
        let lanes = charter.wards.iter().map(|_| Lane::default()).collect();
        Self { lanes, payments: 0.0, counted_at: Time::ZERO, market_batch_at: None }
    }

    pub fn lane(&self, ward: WardId) -> &Lane {
        &self.lanes[ward.index()]
    }

    pub fn hear_departure(&mut self, now: Time, ticket: Ticket) {
        if self.lanes[ticket.ward.index()].hear_departure(now, ticket) {
            self.count(now, ticket);
        }
    }

    pub fn hear_return(&mut self, now: Time, ticket: Ticket) {
        if now.since(ticket.stamp.time()) < NEWS_AGE_MAX
            && self.lanes[ticket.ward.index()].hear_return(now, ticket)
        {
            self.count(now, ticket);
        }
    }

    pub fn hear_spare(&mut self, now: Time, ward: WardId, spare: Spare) {
        self.lanes[ward.index()].hear_spare(now, spare);
    }

    /// The handset goes into a room, where it hears none of this.
    pub fn stop_listening(&mut self, now: Time) {
        self.lanes.iter_mut().for_each(|lane| lane.expect_answers(now));
    }

    fn count(&mut self, now: Time, ticket: Ticket) {
        (self.payments, self.counted_at) = (self.payments(now) + f32::from(ticket.orders), now);
        if usize::from(ticket.orders) >= MARKET_ORDERS {
            self.market_batch_at = Some(now);
        }
    }

    fn payments(&self, now: Time) -> f32 {
        self.payments * libm::expf(-now.since(self.counted_at).div_duration_f32(MEMORY))
    }

    pub fn is_brisk(&self, now: Time) -> bool {
        self.payments(now) >= BRISK_PAYMENTS
    }

    /// Whether this is a market in full swing. One full batch says more to a handset that has just
    /// arrived than its own count does.
    pub fn is_thronged(&self, turn: &Turn) -> bool {
        let memory = if turn.carrier.is_in_crowd() { CROWD_MEMORY } else { THRONG_MEMORY };
        self.market_batch_at.is_some_and(|at| turn.now.since(at) < memory)
    }

    /// Most of what a batch costs is the same however few orders it has, so this caps what a ward's trade
    /// can take of the relays' airtime.
    pub fn headway(&self, turn: &Turn, ward: WardId) -> Duration {
        let payments = if self.is_thronged(turn) { f32::MAX } else { self.payments(turn.now) };
        let by_trade = TRADE_STEPS.iter().filter(|&&step| payments >= step).count();
        let by_scarcity = SCARCITY_STEPS.iter().filter(|&&step| turn.carrier.scarcity() >= step).count();
        let (headway, lane) = (HEADWAY / 4 * (1 << by_trade.max(by_scarcity)), self.lane(ward));
        let stretched = HEADWAY.mul_f32(lane.strain(turn.now));
        let least = lane.round_trip(turn.now).min(headway * 3);
        if stretched > HEADWAY { stretched.max(headway) } else { headway }.max(least)
    }

    /// When a batch that is begun now is to leave. `None` if an order can leave at once.
    pub fn next_departure(&self, turn: &Turn, ward: WardId) -> Option<Time> {
        let headway = self.headway(turn, ward);
        // In a throng, a room with no clerk is one whose batch has only just left.
        if self.is_thronged(turn) {
            return Some(turn.now + headway);
        }
        let is_crowded = self.is_brisk(turn.now) || turn.is_queueing();
        self.lane(ward).left_at.map(|at| at + headway).filter(|&at| is_crowded && at > turn.now)
    }

    /// Whether a clerk calls this certificate out, so that payees in earshot need not be shown it.
    pub fn is_called_out(&self, turn: &Turn, certificate: &Certificate) -> bool {
        certificate.batch.orders.len() > 1 || self.is_brisk(turn.now) || self.is_thronged(turn)
    }

    pub fn receipt_spread(&self, now: Time) -> Duration {
        RECEIPT_SPREAD_PER_PAYMENT.mul_f32(self.payments(now)).min(RECEIPT_SPREAD_MAX)
    }
}
