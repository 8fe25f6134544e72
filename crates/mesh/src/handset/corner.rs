//! A market's common channel is needed for payments, and its side channels are idle most of the day. So each village has a
//! *corner*: a moment on a side channel at which its people listen, and at which texts for them are said.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Heard, Tuning};
use harrow_base::{Duration, Time};

use super::Handset;
use crate::clock::Clock;
use crate::hop::{Held, Lodging};
use crate::route::Route;
use crate::timetable::{PERIOD, Turn};
use crate::wire::{End, Header, Hop, Pocket, TICK};

/// Nothing is begun this near either end, since clocks differ and a frame takes time. The last overlaps the next turn.
const MARGINS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_millis(400));
/// Those who have waited for a corner begin within this share of the time between its margins.
const SPREAD_SHARE: f32 = 0.8;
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

    fn corner(&self, now: Time, Turn { channel, start, length }: Turn) -> Corner {
        let crowds_ms = (now.as_micros() / 1000) as i64 + (self.ahead_s * 1000.0) as i64;
        let phase_ms = (crowds_ms - start.as_millis() as i64).rem_euclid(PERIOD.as_millis() as i64);
        let (opened, length) = (now - Duration::from_millis(phase_ms as u64), length + MARGINS.1);
        let opens = if now.since(opened) < length { opened } else { opened + PERIOD };
        Corner { tuning: Tuning { channel, sf: Sf7 }, opens, length }
    }
}

/// The present or next opening of a village's corner.
#[derive(Clone, Copy)]
pub struct Corner {
    pub tuning: Tuning,
    opens: Time,
    length: Duration,
}

impl Corner {
    pub fn is_open(self, now: Time) -> bool {
        (self.opens..self.opens + self.length).contains(&now)
    }

    fn is_over(self, now: Time) -> bool {
        now >= self.opens + self.length
    }

    pub fn next_change(self, now: Time) -> Time {
        if now < self.opens { self.opens } else { self.opens + self.length }
    }
}

impl Handset {
    fn corner_at(&self, now: Time, rank: usize) -> Option<Corner> {
        let turns = &self.core.atlas.corners;
        let turn = turns[rank.checked_rem(turns.len())?];
        self.was_in_crowd(now).then(|| self.clock.corner(now, turn))
    }

    /// The market town's people are in earshot at home too, where some must always listen for echoes. So they are spread
    /// over all the corners.
    fn corner_of(&self, now: Time, end: End) -> Option<Corner> {
        let atlas = &self.core.atlas;
        match end {
            End::Pocket(Pocket::Handset(id), _) if end.is_of_market_town(atlas) => {
                self.corner_at(now, id.index())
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

    /// Whether the next try is for a reader who is paying. One who may be in the square is tried twice in the corner, twice
    /// on the common channel, and then once in each. Only the last try waits for a common channel that stays busy.
    pub(super) fn is_try_for_payer(&self, held: &Held) -> bool {
        let is_skipped = held.pocket_misses < 5 && self.access.turns_texts_away();
        let may_be_here = self.was_reader_heard(held) || held.own && self.is_neighbour(held.piece.to);
        matches!(held.pocket_misses, 2 | 3 | 5) && may_be_here && !is_skipped
    }

    /// Where a piece is said, if not on the common channel. One who attends no corner is tried only there.
    pub(super) fn corner_for(&self, now: Time, held: &Held) -> Option<Corner> {
        let is_forwarded =
            held.lodging == Lodging::Elsewhere && held.piece.to.is_of_market_town(&self.core.atlas);
        let has_no_corner = self.presence.keeps_stall(held.piece.to) || self.is_beyond_square(held.piece.to);
        let is_its_turn = !(self.is_try_for_payer(held) || is_forwarded || has_no_corner);
        (is_its_turn && self.is_text_in_market(now, held)).then(|| self.corner_of(now, held.piece.to))?
    }

    pub(super) fn by_corner(&self, now: Time, held: &Held, route: Route) -> Route {
        let corner = self.corner_for(now, held).filter(|_| matches!(route.hop, Hop::Pocket | Hop::All));
        corner.map_or(route, |it| Route { channel: Some(it.tuning.channel), ..Route::direct(route.hop, Sf7) })
    }

    /// Puts off a piece until its corner is open. Whether it did.
    pub(super) fn await_corner(&mut self, now: Time, held: &mut Held, route: Route) -> bool {
        let Some(Corner { opens, length, .. }) = route.channel.and_then(|_| self.corner_for(now, held))
        else {
            return false;
        };
        let (first, last) = (opens + MARGINS.0, opens + length - MARGINS.1);
        if (first..last).contains(&now) {
            return false;
        }
        held.put_off(if now < first { first } else { first + PERIOD });
        held.due += self.core.jitter(last.since(first).mul_f32(SPREAD_SHARE));
        true
    }
}
