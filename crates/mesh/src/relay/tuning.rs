//! Which channel a relay's frame goes on.

use core::ops::Range;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Heard, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::RelayId;
use rand::Rng;

use super::Relay;
use super::speak::RIDERS_MAX;
use crate::channels::COMMON;
use crate::hop::patience;
use crate::route::Route;
use crate::wire::Hop;

/// A link that is this strong survives most of what is said on the common channel.
const CAPTURING_DB: f32 = 5.0;

/// A relay cannot sense the carrier, but handsets leave a gap after every frame on the common
/// channel. Where that is crowded, a relay starts its own frame in the gap.
#[derive(Default)]
pub struct Crowd {
    last_end: Time,
    /// The share of the last seconds that the channel was busy, as of `last_end`.
    load: f32,
    is_awaited: bool,
}

impl Crowd {
    const MEMORY: Duration = Duration::from_secs(10);
    const LOAD_MIN: f32 = 0.08;
    const GAP: Duration = Duration::from_millis(5);
    const WAIT_MAX: Duration = Duration::from_millis(1200);

    /// Whether this relay was waiting for the gap.
    pub fn heard(&mut self, now: Time, heard: Heard) -> bool {
        let kept = libm::expf(-now.since(self.last_end).div_duration_f32(Self::MEMORY));
        self.load =
            self.load * kept + heard.tuning.sf.time_on_air(heard.bytes.len()).div_duration_f32(Self::MEMORY);
        self.last_end = now;
        core::mem::take(&mut self.is_awaited)
    }

    pub fn is_loud(&self, now: Time) -> bool {
        self.load > Self::LOAD_MIN && now.since(self.last_end) < Self::MEMORY
    }

    /// If the channel is not to be used now, when to stop waiting for a gap.
    pub fn wait(&mut self, now: Time) -> Option<Time> {
        let must_wait =
            self.load > Self::LOAD_MIN && (Self::GAP..Self::WAIT_MAX).contains(&now.since(self.last_end));
        self.is_awaited |= must_wait;
        must_wait.then_some(self.last_end + Self::WAIT_MAX)
    }
}

impl Relay {
    /// Relays hear every channel, so a frame for one goes wherever a handset is waiting for something.
    pub(super) fn channel_for(&mut self, now: Time, index: usize, route: Route) -> u8 {
        let piece = &self.core.custody.waiting[index].piece;
        if self.may_use_common(route) && self.claims.wants_crowd(piece) {
            return COMMON;
        }
        let trunks = self.trunks_for(route, self.claims.is_for_market(piece));
        if let Some(channel) = self.channel_needed(route) {
            return channel;
        }
        let listening = || self.acks.pressing().filter_map(|owed| Some((owed.tuning?, owed.is_prompt)));
        if let Some((tuning, _)) =
            listening().find(|&(tuning, is_prompt)| is_prompt && self.suits(route, tuning))
        {
            return tuning.channel;
        }
        let waiting = self.core.custody.waiting.iter().filter(|held| held.ready <= now).take(RIDERS_MAX);
        let riders = waiting.filter_map(|held| {
            let (other, _) = held.route?;
            Some(Tuning { channel: self.channel_needed(other)?, sf: other.sf })
        });
        let wanted =
            listening().map(|(tuning, _)| tuning).chain(riders).find(|&tuning| self.suits(route, tuning));
        wanted.map_or_else(|| self.core.dice.random_range(trunks), |tuning| tuning.channel)
    }

    /// A relay near a market need not keep to the market's trunks when it speaks to takers further out.
    fn trunks_for(&self, route: Route, is_for_market: bool) -> Range<u8> {
        let Hop::Any(takers) = route.hop else { return self.trunks.clone() };
        let atlas = &self.core.atlas;
        atlas.channels.trunks(is_for_market || takers.iter().any(|taker| atlas.market_drowns(self.id, taker)))
    }

    fn channel_needed(&self, route: Route) -> Option<u8> {
        match route.hop {
            Hop::Pocket => Some(route.channel.unwrap_or(COMMON)),
            _ if route.echo.is_some() => Some(COMMON),
            Hop::All | Hop::Relay { .. } => route.channel,
            Hop::Any(_) => None,
        }
    }

    /// On the common channel a hop can share a frame with pieces and acks for handsets, but over a faint link it is lost twice
    /// as often. That does not pay once there are enough pieces to fill a frame on a trunk.
    fn spares_common(&self, near: RelayId) -> bool {
        self.core.shares.backlog >= patience::PROMPT_FRAME
            && self.core.atlas.link(self.id, near).is_some_and(|link| link.snr_db < CAPTURING_DB)
    }

    pub(super) fn suits(&self, route: Route, tuning: Tuning) -> bool {
        let atlas = &self.core.atlas;
        let is_clear = |relay| {
            self.trunks.contains(&tuning.channel)
                || !(self.is_square_loud && atlas.market_drowns(self.id, relay))
        };
        route.sf == tuning.sf
            && match route.hop {
                _ if route.echo.is_some() => self.channel_needed(route) == Some(tuning.channel),
                Hop::All if route.channel.is_some() => route.channel == Some(tuning.channel),
                Hop::Pocket => self.channel_needed(route) == Some(tuning.channel),
                _ if atlas.channels.is_single() => true,
                Hop::Relay { near, .. }
                    if tuning.channel == COMMON && route.channel.is_none() && self.spares_common(near) =>
                {
                    false
                }
                Hop::Relay { near, far } => is_clear(near) && far.is_none_or(is_clear),
                Hop::Any(_) | Hop::All => self.trunks_for(route, false).contains(&tuning.channel),
            }
    }

    pub(super) fn may_use_common(&self, route: Route) -> bool {
        let is_clear = |taker| !self.core.atlas.market_drowns(self.id, taker);
        route.sf == Sf7 && matches!(route.hop, Hop::Any(takers) if takers.iter().all(is_clear))
    }
}
