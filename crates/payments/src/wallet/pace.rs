//! When a batch that is ready may leave, and when it is taken to be lost. `journal/line.md` has the trials.
//!
//! When even full batches are too many, they queue on their clerks' handsets, a *gap* apart: a relay that has run dry
//! makes everything dearer.

use harrow_base::{Duration, Time};
use harrow_charter::WardId;

use super::bustle::{Bustle, FULL_ORDERS};
use super::narrow;
use crate::message::{Queue, Ticket};
use crate::papers::Stamp;
use crate::turn::{Backoff, Turn};

/// Below so many seconds of spare airtime, a ward's batches are so many seconds apart.
const WARD_GAPS: [(f32, f32); 3] = [(1.5, 54.0), (3.0, 36.0), (4.5, 21.0)];
/// From this scarcity of the relays round the market, any two batches are so many seconds apart.
const MARKET_GAPS: [(f32, f32); 3] = [(1.45, 21.0), (1.35, 15.0), (1.25, 10.0)];
/// And whatever the scarcity, this far. Sent as fast as a rush fills them, they collide and cost double.
pub const RUSH_GAP: Duration = Duration::from_secs(4);
/// How far apart batches try the way to a ward that is silent, growing with the silence,
const PROBE_GAP: Backoff = Backoff::secs(40, 240);
/// and the least between any two for one ward, so that their tours do not collide.
const WARD_GAP_MIN: Duration = Duration::from_secs(6);
/// Of the batches that wait for one ward the oldest goes first: each waits this share of the time by which it is
/// younger than the last that left.
const YOUTH_SHARE: f32 = 0.15;
/// Scatters stamps that are close together over a byte.
const LOT_MIX: u32 = 157;
/// A clerk that is fresh from its room listens for a gap and this long, unless it hears of the line sooner.
const LISTEN_MARGIN: Duration = Duration::from_secs(1);
/// With so many payments in memory, frames collide enough to double a round trip.
const SLOW_PAYMENTS: f32 = 600.0;
const RUSH_DELAY: f32 = 0.6;
/// Where relays are so short that batches are kept apart, one may lie in a queue for so many gaps.
const PATIENCE_GAPS: u32 = 5;

/// How often a clerk tells its payers that their batch is still in hand. It is twice this in a rush, and grows with the
/// wait: otherwise a long queue of clerks would fill the channel.
const ASSURANCE_GAP: Duration = Duration::from_secs(20);
const ASSURANCE_GAP_MAX: Duration = Duration::from_secs(180);
const ASSURANCES_PER_WAIT: u32 = 5;

impl Bustle {
    /// The least time between two of the ward's batches, however full.
    fn gap(&self, turn: &Turn, ward: WardId) -> Duration {
        let lane = self.lane(ward);
        let probe =
            lane.silence(turn.now).map(|silence| (silence / 3).clamp(PROBE_GAP.first, PROBE_GAP.longest));
        Duration::from_secs_f32(below(&WARD_GAPS, lane.spare(turn.now)).unwrap_or(0.0))
            .max(probe.unwrap_or(WARD_GAP_MIN))
    }

    /// Whether batches for this ward may have to wait long for their turn.
    pub fn may_have_queue(&self, turn: &Turn, ward: WardId) -> bool {
        self.is_rush(turn.now) || market_gap(turn) > RUSH_GAP || self.gap(turn, ward) > WARD_GAP_MIN
    }

    /// From when a clerk can be sure enough how long the line is.
    pub fn knows_line_at(&self, turn: &Turn, ticket: Ticket) -> Time {
        let listened = turn.carrier.listened_for();
        let may_be_line = usize::from(ticket.orders) >= FULL_ORDERS || self.may_have_queue(turn, ticket.ward);
        if may_be_line && turn.now.since(self.line_heard_at) >= listened {
            turn.now + (market_gap(turn) + LISTEN_MARGIN).saturating_sub(listened)
        } else {
            turn.now
        }
    }

    /// When the ward can take this batch, unless it is sent another first.
    pub fn ward_opens_at(&self, turn: &Turn, ticket: Ticket) -> Time {
        let gap = self.gap(turn, ticket.ward);
        self.lane(ticket.ward).last_left.map_or(Time::ZERO, |(at, last)| {
            // Several that were held up and are all older than the last must not leave together.
            let lot = (ticket.stamp.0 ^ last.0).wrapping_mul(LOT_MIX) as u8;
            let spread = (gap - WARD_GAP_MIN) * u32::from(lot) / (4 * 256);
            at + gap + spread + ticket.stamp.time().since(last.time()).mul_f32(YOUTH_SHARE).min(gap / 3)
        })
    }

    pub fn hear_queue(&mut self, turn: &Turn, queue: Queue) {
        self.line.hear(turn.now, market_gap(turn), queue);
        self.line_heard_at = turn.now;
    }

    pub fn queue(&self, turn: &Turn) -> Queue {
        self.line.tell(turn.now, market_gap(turn))
    }

    /// For a batch that has been waited for `since` then.
    pub fn assurance_gap(&self, turn: &Turn, since: Time) -> Duration {
        let usual = ASSURANCE_GAP * (1 + u32::from(self.is_rush(turn.now)));
        let least = if narrow::is_throng(turn) { narrow::ASSURANCE_GAP } else { usual };
        (turn.now.since(since) / ASSURANCES_PER_WAIT).clamp(least, ASSURANCE_GAP_MAX)
    }

    /// Whether a batch that is no younger than this has just been heard to leave.
    pub fn is_queue_ahead(&self, now: Time, stamp: Stamp) -> bool {
        let is_ahead = |(at, left): (Time, Stamp)| left <= stamp && now.since(at) < ASSURANCE_GAP * 2;
        self.lanes().iter().filter_map(|lane| lane.last_left).any(is_ahead)
    }

    /// How long a batch is away before it is taken to be lost.
    pub fn patience(&self, turn: &Turn, ward: WardId) -> Duration {
        let patience = self.lane(ward).patience(turn.now);
        if self.is_thronged(turn) {
            let rush = (self.payments(turn.now) / SLOW_PAYMENTS).min(1.0);
            patience.mul_f32(1.0 + RUSH_DELAY * rush * rush).max(market_gap(turn) * PATIENCE_GAPS)
        } else {
            turn.allow_for_queues(patience)
        }
    }
}

pub fn market_gap(turn: &Turn) -> Duration {
    if turn.is_narrow() {
        return narrow::batch_gap(turn);
    }
    let gap = MARKET_GAPS.iter().find(|(scarcity, _)| turn.carrier.scarcity() >= *scarcity);
    gap.map_or(RUSH_GAP, |(_, gap)| Duration::from_secs_f32(*gap))
}

/// The value of the first row whose seconds are more than `spare`.
pub fn below(table: &[(f32, f32)], spare: Duration) -> Option<f32> {
    table.iter().find(|(seconds, _)| spare.as_secs_f32() < *seconds).map(|(_, value)| *value)
}
