//! A market's common channel is needed for payments, and its side channels are idle most of the day. So each village has a
//! *corner*: a moment on a side channel at which its people listen, and at which texts for them are said.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Heard, Tuning};
use harrow_base::{Duration, Time};

use super::Handset;
use crate::clock::Clock;
use crate::hop::{Held, Lodging};
use crate::route::Route;
use crate::wire::{End, Header, Hop, Pocket, TICK};

/// How often a corner opens, and for how long.
const PERIOD: Duration = Duration::from_secs(24);
const OPEN: Duration = Duration::from_millis(2400);
/// Nothing is begun this near either end, since clocks differ and a frame takes time.
const MARGINS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(400));
/// Those who have waited for a corner begin within this.
const SPREAD: Duration = Duration::from_millis(1400);
/// From one corner's opening to the next on its channel.
const TURN_MS: u64 = 2000;
/// How many frames the crowd's time is a mean of.
const CLOCK_FRAMES: u16 = 256;
/// A clock that is further out than this is broken, or lies.
const SKEW_MAX_S: f64 = 5.0;

/// Clocks differ by longer than a corner is open. But all in a square hear the same frames, so they agree on the mean of
/// their stamps.
#[derive(Default)]
pub struct CrowdClock {
    /// Ahead of this node's own clock.
    ahead_s: f64,
    frames: u16,
}

impl CrowdClock {
    pub fn hear(&mut self, clock: &Clock, now: Time, header: Header, heard: Heard) {
        let began = now - heard.tuning.sf.time_on_air(heard.bytes.len());
        let lead_s = clock.date(now).as_secs_f64() - now.as_secs_f64();
        let near_date = |ahead_s: f64| ahead_s.clamp(lead_s - SKEW_MAX_S, lead_s + SKEW_MAX_S);
        let ahead_s = header.ticks(clock.date(now)) as f64 * TICK.as_secs_f64() - began.as_secs_f64();
        // The mean begins again when the date has been set.
        self.frames =
            if near_date(self.ahead_s) == self.ahead_s { (self.frames + 1).min(CLOCK_FRAMES) } else { 1 };
        self.ahead_s += (near_date(ahead_s) - self.ahead_s) / f64::from(self.frames);
    }

    /// When the corner with this turn opened, if it is open, and otherwise when it will.
    fn opening(&self, now: Time, turn: u16) -> Time {
        let period_ms = PERIOD.as_millis() as u64;
        let phase_ms =
            u64::from(turn) * TURN_MS + ((self.ahead_s * 1000.0) as i64).rem_euclid(period_ms as i64) as u64;
        let opened = now - Duration::from_millis((now.as_micros() / 1000 + phase_ms) % period_ms);
        if now.since(opened) < OPEN { opened } else { opened + PERIOD }
    }
}

/// The present or next opening of a village's corner.
#[derive(Clone, Copy)]
pub struct Corner {
    pub tuning: Tuning,
    opens: Time,
}

impl Corner {
    pub fn is_open(self, now: Time) -> bool {
        (self.opens..self.opens + OPEN).contains(&now)
    }

    fn is_over(self, now: Time) -> bool {
        now >= self.opens + OPEN
    }

    pub fn next_change(self, now: Time) -> Time {
        if now < self.opens { self.opens } else { self.opens + OPEN }
    }
}

impl Handset {
    fn corner_at(&self, now: Time, rank: u16) -> Option<Corner> {
        let (channel, turn) = self.core.atlas.channels.corner(rank)?;
        self.was_in_crowd(now)
            .then(|| Corner { tuning: Tuning { channel, sf: Sf7 }, opens: self.clock.opening(now, turn) })
    }

    /// The market town's people are in earshot at home too, where some must always listen for echoes. So they are spread
    /// over all the corners.
    fn corner_of(&self, now: Time, end: End) -> Option<Corner> {
        let atlas = &self.core.atlas;
        match end {
            End::Pocket(Pocket::Handset(id), _) if end.is_of_market_town(atlas) => {
                self.corner_at(now, id.0 as u16)
            }
            End::Around(place) if atlas.village(place.spot) == atlas.village(self.square()?) => None,
            End::Around(place) => self.corner_at(now, atlas.village_rank(place.spot)),
            _ => self.corner_at(now, atlas.village_rank(end.village(atlas)?)),
        }
    }

    /// The corner to listen at: its own village's, or one where it has just shared a piece and may be answered.
    pub(super) fn attended_corner(&self, now: Time) -> Option<Corner> {
        let own = || self.corner_of(now, self.end());
        (!self.is_trading && now >= self.access.rush_until)
            .then(|| {
                self.visits
                    .iter()
                    .copied()
                    .filter(|it| !it.is_over(now))
                    .chain(own())
                    .min_by_key(|it| it.opens)
            })
            .flatten()
    }

    /// A piece is being shared in this corner. The answer may miss this opening, so it listens at the next as well.
    pub(super) fn visit(&mut self, now: Time, corner: Corner) {
        self.visits
            .retain(|it| !it.is_over(now) && it.opens != corner.opens && it.opens != corner.opens + PERIOD);
        self.visits.extend([corner, Corner { opens: corner.opens + PERIOD, ..corner }]);
    }

    /// Where a piece is said, if not on the common channel. Every third try is made there, for a reader who is trading.
    pub(super) fn corner_for(&self, now: Time, held: &Held) -> Option<Corner> {
        let is_forwarded =
            held.lodging == Lodging::Elsewhere && held.piece.to.is_of_market_town(&self.core.atlas);
        let is_its_turn = (held.pocket_misses % 3 != 2 || !self.is_reader_here(held)) && !is_forwarded;
        (is_its_turn && self.is_text_in_market(now, held)).then(|| self.corner_of(now, held.piece.to))?
    }

    pub(super) fn by_corner(&self, now: Time, held: &Held, route: Route) -> Route {
        let corner = self.corner_for(now, held).filter(|_| matches!(route.hop, Hop::Pocket | Hop::All));
        corner.map_or(route, |it| Route { channel: Some(it.tuning.channel), ..Route::direct(route.hop, Sf7) })
    }

    /// Puts off a piece until its corner is open. Whether it did.
    pub(super) fn await_corner(&mut self, now: Time, held: &mut Held, route: Route) -> bool {
        let Some(Corner { opens, .. }) = route.channel.and_then(|_| self.corner_for(now, held)) else {
            return false;
        };
        let (first, last) = (opens + MARGINS.0, opens + OPEN - MARGINS.1);
        if (first..last).contains(&now) {
            return false;
        }
        held.put_off(if now < first { first } else { first + PERIOD });
        held.due += self.core.jitter(SPREAD);
        true
    }
}
