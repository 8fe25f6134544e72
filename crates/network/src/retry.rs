//! What becomes of a packet whose ack does not come. A hop repairs its own loss: the packet is tried a few times,
//! on whatever route is best by then, and rests between rounds.

use harrow_base::{Duration, Time};
use harrow_charter::SiteId;
use harrow_charter::parcel::Class;
use rand::Rng;

use crate::carry::SPARE_TRIES;
use crate::location::ROUNDS_AWAY;
use crate::params::{
    CANDIDATE_SLOT, ELECTION_SLOTS, EXPEDITED_REST, EXPEDITED_TRIES_MAX, QUICK_TRIES, REST_GROWTH, REST_MAX,
    REST_MIN, SLOT,
};
use crate::queue::{Held, Way};
use crate::route::paths::Route;
use crate::wire::{Load, Packet};
use crate::{Event, Network, Port};

/// From the end of a frame to its recipient's prompt ack.
const PROMPT_ACK: Duration = Duration::from_millis(150);
/// A crowd's election, and its claim.
const ELECTION: Duration = SLOT.saturating_mul(ELECTION_SLOTS).saturating_add(PROMPT_ACK);
/// A handset's further acks, which may queue behind the packet's own next hop at SF10.
const SLOW_ACK: Duration = Duration::from_millis(2500);
/// About how long a relay with no airtime left takes to earn that of an ack.
const DRY_ACK: Duration = Duration::from_secs(8);

impl Network {
    /// From the end of a frame to when its ack is overdue.
    pub(crate) fn ack_timeout(&self, now: Time, held: &Held, route: &Route) -> Duration {
        let (first, is_crowd) = (route.candidates[0], !self.is_relay());
        let repeat = if is_crowd { ELECTION } else { Duration::ZERO };
        if held.packet.destination.spot() == Some(self.site) && first == self.site {
            PROMPT_ACK
        } else if first == self.site {
            ELECTION
        } else if !self.atlas.is_relay(first) {
            ELECTION + if is_crowd { ELECTION } else { SLOW_ACK }
        } else if held.packet.class == Class::Expedited {
            let is_dry = self.is_dry(now, first) && held.tries > 0;
            CANDIDATE_SLOT * (1 + route.candidates.len() as u32)
                + repeat
                + Duration::from_secs_f32(if is_crowd { 0.0 } else { harrow_base::knob(13, 0.5) })
                + DRY_ACK * u32::from(is_dry)
        } else {
            let level = self.view.load(now, first).map_or(Load::FULL / 2, |load| load.level + 1);
            // A relay waits for the ack's second ride, since its own second try is dear.
            (Load::new(level, 0.0).hold() + CANDIDATE_SLOT * 2) * (2 - u32::from(is_crowd)) + repeat
        }
    }

    /// Whether a relay has said that it has next to no airtime left.
    pub(crate) fn is_dry(&self, now: Time, relay: SiteId) -> bool {
        self.view.load(now, relay).is_some_and(|load| load != Load::DOWN && load.congestion() > 0.9)
    }

    pub(crate) fn expire(&mut self, now: Time) {
        for held in self.queue.0.extract_if(.., |held| held.expires <= now) {
            let port = held.packet.port;
            self.events.extend(held.parcel.map(|parcel| Event::Stranded { port, parcel }));
        }
        // One lost frame counts once against its link, however many packets it held.
        let mut blamed: Option<SiteId> = None;
        for index in 0..self.queue.0.len() {
            let held = &mut self.queue.0[index];
            let Some(route) = (held.ready <= now).then(|| held.flight.take()).flatten() else { continue };
            if held.is_spare {
                held.expires = if held.tries < SPARE_TRIES { held.expires } else { now };
                continue;
            }
            let first = route.candidates[0];
            let is_last_hop = held.packet.destination.spot() == Some(first);
            if first != self.site && blamed.replace(first) != Some(first) {
                self.measure_ack(now, &route, false);
                route.candidates[1..]
                    .iter()
                    .for_each(|&it| self.links.note_outcome(now, it, route.chance, false));
            }
            let held = &mut self.queue.0[index];
            // Nobody is answering at that spot, so its other packets need not find that out again.
            let is_worth_trying =
                held.packet.class == Class::Expedited && !matches!(self.role, crate::Role::Relay(_));
            if is_last_hop
                && first != self.site
                && !is_worth_trying
                && self.links.has_stopped_answering(now, first)
            {
                held.tries = held.tries.max(QUICK_TRIES + ROUNDS_AWAY);
            }
            // Nor need the other packets for a handset that has let a whole round go by.
            let (destination, tries) = (held.packet.destination, held.tries);
            if is_last_hop && tries >= QUICK_TRIES && !held.is_guess {
                let others = self
                    .queue
                    .0
                    .iter_mut()
                    .filter(|it| it.packet.destination == destination && it.way == Way::Routed);
                others.for_each(|it| it.tries = it.tries.max(tries));
            }
            let held = &self.queue.0[index];
            let was_at_goal = self.atlas.is_relay(first) && self.goals_of(&held.packet).contains(&first);
            let is_down = self.links.has_stopped_answering(now, first)
                || self.view.load(now, first) == Some(Load::DOWN);
            if held.tries > 1 && held.packet.class == Class::Expedited && was_at_goal && is_down {
                self.pass_over(now, index, first);
            } else if held.tries >= QUICK_TRIES {
                self.end_round(now, index, is_last_hop);
            } else if is_last_hop && self.has_guessed_enough(now, held) {
                self.search_on(now, index, 0, false);
            }
        }
    }

    /// The relay that an expedited packet is for does not answer. Another seat may do, and a search for some other
    /// way to this one would cost many relays more than the packet is worth.
    fn pass_over(&mut self, now: Time, index: usize, goal: SiteId) {
        self.upkeep.note_failure(now);
        let destination = self.without(self.queue.0[index].packet.destination, |site| site == goal);
        let held = &mut self.queue.0[index];
        match destination {
            Some(it) => {
                (held.packet.destination, held.tries) = (it, 0);
                held.id = held.packet.id();
            }
            None => held.expires = now,
        }
    }

    /// When a spot has not answered this relay, the next try goes by its home relay. Packets and word of their
    /// recipient's move then meet, from whichever side they came. So does a handset's own packet for a neighbour who does not
    /// answer, since one of the two may be wrong about its spot.
    pub(crate) fn home_relay_for(&self, now: Time, held: &Held) -> Option<SiteId> {
        let is_for_neighbour = |spot| spot == self.site && held.came_from.is_none() && !held.is_guess;
        let is_time = |&spot: &SiteId| match self.is_relay() {
            true => held.tries >= QUICK_TRIES,
            false => held.tries > QUICK_TRIES + ROUNDS_AWAY && is_for_neighbour(spot),
        };
        let spot = held.packet.destination.spot().filter(is_time)?;
        let was_last_hop = held.last_route.as_ref()?.candidates[0] == spot;
        // A market's best relay is its busiest, and is troubled only when there seems to be no crowd to take packets.
        let is_needed =
            was_last_hop && (!self.atlas.is_market(spot) || self.links.has_stopped_answering(now, spot));
        is_needed.then(|| self.atlas.home_relay(spot))?.filter(|&relay| relay != self.site)
    }

    fn end_round(&mut self, now: Time, index: usize, is_last_hop: bool) {
        if !is_last_hop {
            self.upkeep.note_failure(now);
        }
        let has_other_way = self.home_relay_for(now, &self.queue.0[index]).is_some();
        let tries_max = if self.is_relay() { EXPEDITED_TRIES_MAX } else { 2 * EXPEDITED_TRIES_MAX };
        let held = &mut self.queue.0[index];
        let rounds = held.tries - QUICK_TRIES;
        let rest = REST_MIN.saturating_mul(REST_GROWTH.pow(rounds.min(8))).min(REST_MAX);
        let rest = if held.packet.class == Class::Expedited { EXPEDITED_REST * (1 + rounds) } else { rest };
        held.ready = now + rest.mul_f32(self.dice.random_range(1.0..1.5));
        if held.packet.class == Class::Expedited && held.tries >= tries_max {
            held.expires = now;
            return;
        }
        // Whoever takes it next learns that it has been trying for a while, and is as slow.
        held.packet.detours = (held.packet.detours + u8::from(rounds > 1))
            .min(Packet::DETOURS_MAX / 2)
            .max(held.packet.detours);
        if is_last_hop && held.packet.port != Port::Location {
            let is_last_chance = held.tries + 2 >= tries_max;
            // It may be only this relay that the recipient cannot hear, so the search does not end with it.
            let rounds = if has_other_way && held.packet.class != Class::Expedited { 0 } else { rounds };
            self.search_on(now, index, rounds, is_last_chance);
        } else if is_last_hop && rounds > if has_other_way { ROUNDS_AWAY } else { 0 } {
            // Word of a move is for those who are there.
            held.expires = now;
        }
    }
}
