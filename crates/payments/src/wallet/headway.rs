//! How long a batch is gathered for. `journal/overload.md` has the trials behind these figures.
//!
//! Most of what a batch costs is the same however few orders it has, so the *headway* between a ward's batches
//! sets what trade takes of the relays' airtime. It is as short as leaves them a reserve for a rush.

use harrow_base::{Duration, Time};
use harrow_charter::WardId;

use super::bustle::Bustle;
use super::lane::Lane;
use super::pace::{RUSH_GAP, below, market_gap};
use crate::turn::Turn;

/// The longest that a payment should take on a market day, for each ward in trade, while the witnesses have airtime to spare.
const WAIT_PER_WARD: Duration = Duration::from_secs(17);
const WARDS_MIN: u32 = 4;
const WARD_MEMORY: Duration = Duration::from_secs(300);
/// The headway is what the ward's round trip leaves of that wait, but never less than this share.
const HEADWAY_SHARE_MIN: f32 = 0.65;
/// Below so many seconds of spare airtime, the wait is so many times longer.
const STRAINS: [(f32, f32); 3] = [(1.5, 2.6), (3.0, 1.85), (4.5, 1.4)];

/// Where trade is lighter the headway is a half or a quarter: below so many payments in memory, and with relays
/// less scarce than this.
const TRADE_STEPS: [f32; 2] = [12.0, 40.0];
const SCARCITY_STEPS: [f32; 2] = [0.65, 0.85];
/// Away from a market, texts leave witnesses little to spare. Only less than this is a sign of strain there.
const VILLAGE_SPARE: Duration = Duration::from_millis(4500);
/// A ward that has been silent this long has batches queueing for it, which had better be full.
const LONG_SILENCE: Duration = Duration::from_secs(180);
const SILENT_STRAIN: f32 = 2.5;
/// Headways are long enough that the line moves this many times faster than batches join it.
const LINE_MARGIN: f32 = 1.6;
/// Behind a long line a batch fills for as long as it would wait there, up to this.
const FILLING_MAX: Duration = Duration::from_secs(250);

impl Bustle {
    /// When a batch that is begun now is to leave. `None` if an order can leave at once.
    pub fn next_departure(&self, turn: &Turn, ward: WardId) -> Option<Time> {
        let headway = self.headway(turn, ward);
        // In a throng, a room with no clerk is one whose batch has only just left.
        if self.is_thronged(turn) {
            return Some(turn.now + headway);
        }
        let is_crowded = self.is_brisk(turn.now) || turn.is_queueing();
        self.lane(ward).left_at().map(|at| at + headway).filter(|&at| is_crowded && at > turn.now)
    }

    fn headway(&self, turn: &Turn, ward: WardId) -> Duration {
        let (now, lane) = (turn.now, self.lane(ward));
        let payments = if self.is_thronged(turn) { f32::MAX } else { self.payments(now) };
        let by_trade = TRADE_STEPS.iter().filter(|&&step| payments >= step).count();
        let by_scarcity = SCARCITY_STEPS.iter().filter(|&&step| turn.carrier.scarcity() >= step).count();
        let steps =
            if lane.spare(now) < VILLAGE_SPARE { TRADE_STEPS.len() } else { by_trade.max(by_scarcity) };
        let wait = (WAIT_PER_WARD * self.wards_in_trade(now).max(WARDS_MIN)).mul_f32(self.strain(turn, ward));
        let headway =
            wait.saturating_sub(lane.round_trip(now)).max(wait.mul_f32(HEADWAY_SHARE_MIN)) / (4 >> steps);
        if !self.is_thronged(turn) {
            return headway;
        }
        // A batch had better fill in its room than wait in the line.
        let gap = market_gap(turn);
        let in_line = self.line.wait(now, gap).min(FILLING_MAX);
        headway.max((gap * self.wards_in_trade(now)).mul_f32(LINE_MARGIN)).max(in_line)
    }

    /// Whether the relays can afford a batch that leaves early for a payer who has waited long.
    pub fn may_hurry(&self, turn: &Turn, ward: WardId) -> bool {
        self.is_thronged(turn)
            && market_gap(turn) <= RUSH_GAP
            && !self.is_rush(turn.now)
            && self.strain(turn, ward) <= 1.0
    }

    /// Every batch's seal comes in by the same few relays, whatever its ward.
    fn wards_in_trade(&self, now: Time) -> u32 {
        self.lanes()
            .iter()
            .filter(|lane| lane.left_at().is_some_and(|at| now.since(at) < WARD_MEMORY))
            .count() as u32
    }

    /// A market's wards share the ways to them, so none goes faster than the usual one can.
    fn strain(&self, turn: &Turn, ward: WardId) -> f32 {
        let (now, lane, fellows) = (turn.now, self.lane(ward), turn.charter.fellow_wards(ward));
        let of = |lane: &Lane| below(&STRAINS, lane.spare(now)).unwrap_or(1.0);
        let usual = fellows.clone().map(|ward| of(self.lane(ward))).sum::<f32>() / fellows.count() as f32;
        of(lane).max(usual).max(if lane.silence(now) > Some(LONG_SILENCE) { SILENT_STRAIN } else { 1.0 })
    }
}
