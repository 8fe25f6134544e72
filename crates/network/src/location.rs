//! Finding a handset. Nearly every handset is at home or at its market, so a packet is paged at home and, while
//! the market is open, then at the market. That costs the relays nothing until there is something to deliver. Only
//! a handset that is anywhere else sends location updates, as in Mobile IP.

use harrow_base::radio::Purpose;
use harrow_base::{Duration, Time};
use harrow_charter::SiteId;
use harrow_charter::parcel::{Channel, Class, Congestion, Key};
use rand::Rng;

use crate::link::channels;
use crate::params::{LOCATION_MEMORY, LOCATION_REFRESH, MARKET_OPEN_MEMORY, SIGHTING_MEMORY};
use crate::queue::{Held, Way};
use crate::route::paths::{Request, Route};
use crate::wire::{End, Frame, Load, Packet};
use crate::{Network, Port, Role};

/// Handsets keep word of those who live this near.
const NEIGHBOURHOOD_KM: f32 = 2.0;
/// An announcement is made twice, this far apart.
const ANNOUNCEMENT_GAP: Duration = Duration::from_secs(4);
/// A recipient is paged for this many rounds after the quick tries: at home before the market is tried, anywhere else
/// before the packet goes home, and then at home before the search begins again.
const ROUNDS_BEFORE_MARKET: u32 = 1;
pub const ROUNDS_AWAY: u32 = 2;
const ROUNDS_AT_HOME: u32 = 4;
const GUESS_TRIES: u32 = 2;
/// Each search adds detours. With this many a packet stays at its recipient's home, who is most likely switched off.
const SEARCH_DETOURS_MAX: u8 = 2 * Packet::DETOURS_MAX / 3;

#[derive(Default)]
pub struct Location {
    /// When a handset next considers telling where it is.
    pub due: Option<Time>,
    /// Where it was at the last such time.
    settled_at: Option<SiteId>,
    /// The place away from home that its last update named, and when.
    told: Option<(SiteId, Time)>,
    /// When there was last a sign of life from the nearest market.
    market_open_at: Option<Time>,
    /// What a relay nearer to it last said of the queues on the way.
    to_market: Load,
}

impl Network {
    /// Whether anyone has lately been heard at the nearest market, by this node or by the relays on the way there.
    pub fn is_market_open(&self, now: Time) -> bool {
        self.location.market_open_at.is_some_and(|at| now.since(at) < MARKET_OPEN_MEMORY)
    }

    /// Word that a market is open only travels away from it, so it dies out when the market does.
    pub(crate) fn note_market(&mut self, now: Time, frame: &Frame) {
        let told = frame.report.as_ref().and_then(|report| report.to_market);
        let Some(market) = self.atlas.nearest_market(self.site) else { return };
        let is_outward = || {
            self.atlas.nearest_market(frame.site) == Some(market)
                && (!self.is_relay() || self.atlas.km(frame.site, market) < self.atlas.km(self.site, market))
        };
        if let Some(load) = told.filter(|_| is_outward()) {
            (self.location.market_open_at, self.location.to_market) = (Some(now), load);
        } else if frame.site == market {
            (self.location.market_open_at, self.location.to_market) = (Some(now), Load::default());
        }
    }

    /// The queueing on a route to this goal. Load reports reach only so far, so for a market it is passed on outwards.
    pub(crate) fn queueing_s(&self, now: Time, route: &Route) -> f32 {
        let is_told = self.atlas.nearest_market(self.site) == Some(route.goal) && self.is_market_open(now);
        route.queueing_s.max(if is_told { self.location.to_market.queueing_s() } else { 0.0 })
    }

    pub(crate) fn load_to_market(&self, now: Time) -> Option<Load> {
        let market = self.atlas.nearest_market(self.site).filter(|_| self.is_market_open(now))?;
        let request =
            Request { goals: &[market], class: Class::Standard, plane: now.as_secs(), came_from: None };
        let route = self.router(now).route(&request);
        Some(Load::with_queueing(route.map_or(0.0, |route| self.queueing_s(now, &route))))
    }

    /// Three in four of those whom a text is for are not at the market, and its channel is dear. So a text looks
    /// there only briefly, and just once, for travellers to overhear, if its reader was lately heard from elsewhere.
    pub(crate) fn has_guessed_enough(&self, now: Time, held: &Held) -> bool {
        let End::Handset(handset, _) = held.packet.destination else { return false };
        let tries = if self.directory.find(now, handset).is_some() { 1 } else { GUESS_TRIES };
        held.is_guess && held.packet.port == Port::Texts && held.tries >= tries
    }

    /// A round of paging has gone unanswered. Sends the packet on to the next place to look, if it is time to.
    pub(crate) fn search_on(&mut self, now: Time, index: usize, rounds: u32, is_last_chance: bool) {
        let is_market_open = self.is_market_open(now);
        let held = &mut self.queue.0[index];
        let End::Handset(handset, spot) = held.packet.destination else { return };
        let (home, is_expedited) = (self.atlas.home(handset), held.packet.class == Class::Expedited);
        if held.is_guess {
            let known = self.directory.find(now, handset).filter(|&it| it != spot);
            held.redirect(now, known.unwrap_or(home));
            // Only the guess failed, and not a hop.
            held.packet.detours = 0;
        } else if spot != home {
            if rounds >= ROUNDS_AWAY && (!is_expedited || is_last_chance) {
                held.redirect(now, home);
                held.packet.was_missed = true;
            }
        } else if held.packet.was_missed {
            held.packet.was_missed = rounds < ROUNDS_AT_HOME;
        } else if let Some(market) =
            self.atlas.nearest_market(home).filter(|&it| is_market_open && it != home)
            && (rounds >= ROUNDS_BEFORE_MARKET || is_expedited)
            && held.packet.class != Class::Bulk
            && held.packet.detours < SEARCH_DETOURS_MAX
        {
            held.redirect(now, market);
        }
    }

    /// Tells this handset's home where it is, and the place that it was last said to be, unless a search would find it.
    pub(crate) fn send_location_update(&mut self, now: Time) {
        let (Some(_), Role::Handset { id, .. }) = (self.location.due.take_if(|due| *due <= now), self.role)
        else {
            return;
        };
        self.deliver_spares(now);
        let (atlas, home, site) = (self.atlas.clone(), self.atlas.home(id), self.site);
        let is_here = |spot: SiteId| atlas.is_in_earshot(site, spot);
        let has_moved = !self.location.settled_at.replace(site).is_some_and(is_here);
        let is_in_crowd = atlas.nearest_market(home).is_some_and(is_here)
            && self.market_heard_at.is_some_and(|at| now.since(at) < MARKET_OPEN_MEMORY);
        let (is_home, told) = (is_here(home), self.location.told);
        let is_update_due = match told {
            Some((spot, at)) => !is_here(spot) || now.since(at) >= LOCATION_REFRESH,
            None => !is_in_crowd,
        };
        self.location.due = (!is_home).then(|| now + MARKET_OPEN_MEMORY);
        if is_home || is_update_due {
            self.location.told = (!is_home).then_some((site, now));
        }
        let left = told.map(|(spot, _)| spot).filter(|&it| !is_here(it));
        let tells_home = if is_home { has_moved } else { is_update_due };
        for spot in tells_home.then_some(home).into_iter().chain(left) {
            let packet = Packet {
                port: Port::Location,
                class: Class::Standard,
                source: self.own_end(),
                destination: End::Spot(spot),
                serial: 0,
                fragment: None,
                detours: 0,
                was_missed: false,
                congestion: Congestion::default(),
                // Tells this update from the last, which forwarders may remember.
                payload: [self.dice.random()].into(),
            };
            let key = Key::of(&(Port::Location as u8, spot));
            self.queue.cancel(key);
            if is_here(spot) {
                self.announce(now, packet);
            } else {
                self.queue.push(Held { key: Some(key), ..Held::new(now, packet, Way::Routed) });
            }
        }
    }

    /// Says a location update to everyone in earshot.
    pub(crate) fn announce(&mut self, now: Time, packet: Packet) {
        let channel = if self.atlas.is_market(self.site) { Channel::Trade } else { Channel::Common };
        let way = Way::Broadcast(Some(channels::number(&self.atlas, channel)), self.listens);
        for wait in [Duration::ZERO, ANNOUNCEMENT_GAP] {
            let held = Held::new(now, packet.clone(), way);
            self.queue.push(Held { ready: now + wait, purpose: Purpose::Upkeep, ..held });
        }
    }

    /// Notes where a packet's source is, if that is news. Says whether a packet here was waiting for it.
    pub(crate) fn learn_place(&mut self, now: Time, speaker: SiteId, packet: &Packet) -> bool {
        let End::Handset(handset, spot) = packet.source else { return false };
        // Any other packet may have been on its way for hours.
        if packet.port != Port::Location && (speaker != spot || packet.detours > 0) {
            return false;
        }
        let mut is_awaited = false;
        for held in self.queue.0.iter_mut().filter(|held| held.flight.is_none() && held.way == Way::Routed) {
            let End::Handset(recipient, believed) = held.packet.destination else { continue };
            if recipient == handset && !self.atlas.is_in_earshot(believed, spot) {
                held.redirect(now, spot);
            } else if recipient == handset && held.tries > 0 {
                (held.tries, held.ready) = (0, now);
            }
            is_awaited |= recipient == handset;
        }
        let is_neighbour =
            || self.atlas.km(self.atlas.home(handset), self.home.unwrap_or(self.site)) < NEIGHBOURHOOD_KM;
        if self.is_relay() || is_awaited || self.directory.find(now, handset).is_some() || is_neighbour() {
            // One who sends an update will send another when they leave.
            let memory = if packet.port == Port::Location { LOCATION_MEMORY } else { SIGHTING_MEMORY };
            self.directory.learn(now, handset, spot, memory);
        }
        is_awaited
    }

    /// Where a packet's recipient has gone, if the packet is still making for their home.
    pub(crate) fn better_place(&self, now: Time, packet: &Packet) -> Option<SiteId> {
        let End::Handset(handset, spot) = packet.destination else { return None };
        if packet.was_missed || spot != self.atlas.home(handset) {
            return None;
        }
        // A relay's expedited packet answers one that has just come from there, which is later news than any here.
        if packet.class == Class::Expedited && matches!(packet.source, End::Relay(_)) && spot != self.site {
            return None;
        }
        let is_followed = |&known: &SiteId| packet.class != Class::Bulk || self.is_worth_following(known);
        self.directory
            .find(now, handset)
            .filter(|&it| !self.atlas.is_in_earshot(it, spot))
            .filter(is_followed)
    }

    /// A bulk packet would rather wait at home for one who is at a market than cross the busiest relays.
    pub(crate) fn is_worth_following(&self, spot: SiteId) -> bool {
        !self.atlas.is_market(spot) || self.atlas.is_in_earshot(self.site, spot)
    }

    /// Whether a neighbour is looking for a recipient here in vain.
    pub(crate) fn knows_better(
        &self,
        now: Time,
        speaker: SiteId,
        packet: &Packet,
        candidates: &[SiteId],
    ) -> bool {
        speaker == self.site && candidates == [self.site] && self.better_place(now, packet).is_some()
    }
}
