//! Where a queued packet goes next, at what spreading factor and on which channel, or that it must wait.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor;
use harrow_charter::parcel::{Channel, Class};
use rand::Rng;

use crate::link::channels;
use crate::params::{
    ADMISSION_BYTES, ADMISSION_WAIT_MAX, BACKPRESSURE_WAIT, BULK_LEVEL_MAX, CANDIDATE_SLOT, HOP_LEVEL_MAX,
    QUEUEING_ACCEPTED_S, QUICK_TRIES,
};
use crate::queue::{Held, Way};
use crate::route::paths::{Request, Route};
use crate::wire::Entry;
use crate::{Network, Port};

/// A handset tries its own crowd as its first hop this often, when it has to get back to another channel.
const HANDOVER_TRIES: u32 = 2;
/// A market that has cost this many times more tries than its link should is tried on the trade channel first.
const LOOKOUT_DOUBT: f32 = 3.0;
/// At a market, one in so many tries at a text's reader is made on the channel where they are less likely to be.
const TEXT_PAGING_PERIOD: u32 = 6;

impl Network {
    /// How a packet is to be sent: its entry, route, spreading factor and channel. One that has no way on rests.
    pub(crate) fn next_hop(
        &mut self,
        now: Time,
        index: usize,
    ) -> Option<(Entry, Option<Route>, SpreadingFactor, Option<u8>)> {
        if let Some(spot) = self
            .better_place(now, &self.queue.0[index].packet)
            .filter(|_| self.queue.0[index].way == Way::Routed)
        {
            self.queue.0[index].redirect(now, spot);
        }
        let held = &self.queue.0[index];
        let repeaters = held
            .copy_to
            .filter(|_| held.tries < 2)
            .map(|ward| self.router(now).repeaters(ward).0)
            .unwrap_or_default();
        let repeaters_channel = (!repeaters.is_empty()).then_some(channels::COMMON);
        let mut entry = Entry { packet: held.packet.clone(), candidates: Vec::new(), repeaters };
        entry.packet.congestion = self.mark(now, &entry.packet);
        if let Way::Broadcast(channel, sf) = held.way {
            return Some((entry, None, sf, channel.or(repeaters_channel)));
        }
        let Some(mut route) = self.route(now, held) else {
            let rest = match held.packet.class {
                Class::Expedited => CANDIDATE_SLOT * 4,
                _ if self.is_relay() => BACKPRESSURE_WAIT,
                _ => (now.since(held.since) / 2).clamp(BACKPRESSURE_WAIT, ADMISSION_WAIT_MAX),
            };
            self.queue.0[index].ready = now + rest.mul_f32(self.dice.random_range(0.5..1.5));
            self.radio.wake_by(self.queue.0[index].ready);
            return None;
        };
        let first = route.candidates[0];
        let is_last_hop = first == self.site && held.packet.destination.spot() == Some(first);
        // Where relays are faint, each handset listens at whichever spreading factor it last got an answer at.
        if held.tries > 0
            && held.packet.destination.spot() == Some(first)
            && (route.sf != SpreadingFactor::Sf7 || self.atlas.is_faint(first))
        {
            route.sf = SpreadingFactor::ALL[self.dice.random_range(0..SpreadingFactor::ALL.len())];
        }
        let channel = match self.atlas.is_relay(first) {
            true => repeaters_channel,
            // Lookouts are on the common channel, and the rest on the trade channel.
            false if is_last_hop && self.atlas.is_market(first) && route.sf == SpreadingFactor::Sf7 => {
                let is_lookout = matches!(held.packet.destination, crate::wire::End::Handset(id, _) if channels::is_lookout(id));
                let is_likely_trade = !is_lookout || held.packet.port == Port::Payments;
                // A text keeps to the likely channel for longer, since it would drown relays on the common one.
                let period = if held.packet.port == Port::Texts { TEXT_PAGING_PERIOD } else { 2 };
                let channel = if is_likely_trade != (held.tries + 1).is_multiple_of(period) {
                    Channel::Trade
                } else {
                    Channel::Common
                };
                Some(channels::number(&self.atlas, channel))
            }
            // A market's neighbour is on the trade channel while it has business there.
            false if is_last_hop && self.is_at_market() && held.packet.port == Port::Payments => {
                let channel = if held.tries.is_multiple_of(2) { Channel::Trade } else { Channel::Common };
                Some(channels::number(&self.atlas, channel))
            }
            // A small market may have no lookout to spare, and then its trade channel is quiet enough to be heard on.
            false if self.atlas.is_market(first) && held.packet.destination.spot() == Some(first) => {
                let lacks_lookouts = self.links.cost_factor(now, first) > LOOKOUT_DOUBT;
                let is_trade =
                    held.tries % 3 == if lacks_lookouts { 0 } else { 2 } && route.sf == SpreadingFactor::Sf7;
                // What can wait is left to the lookouts, since an ack on the trade channel is seldom heard outside.
                let is_trade =
                    is_trade && (held.packet.class == Class::Expedited || held.tries > QUICK_TRIES);
                Some(channels::number(&self.atlas, if is_trade { Channel::Trade } else { Channel::Common }))
            }
            false => Some(channels::COMMON),
        };
        entry.candidates.clone_from(&route.candidates);
        let sf = route.sf;
        Some((entry, Some(route), sf, channel))
    }

    /// `None` if there is none, or if backpressure keeps the packet here for now.
    fn route(&self, now: Time, held: &Held) -> Option<Route> {
        let (packet, is_own) = (&held.packet, held.came_from.is_none());
        let goals =
            self.home_relay_for(now, held).map_or_else(|| self.goals_of(packet), |relay| [relay].into());
        let within_crowd = Route {
            candidates: [self.site].into(),
            sf: self.listens,
            chance: 1.0,
            goal: self.site,
            level: 0,
            queueing_s: 0.0,
            congestion: 0.0,
            delay_s: 0.0,
        };
        if goals.contains(&self.site) {
            return (!self.is_relay()).then_some(within_crowd);
        }
        if held.is_spare {
            return None;
        }
        let (plane, came_from) = (held.id >> 8, held.came_from.map(|(site, _)| site));
        // It may be only the ack that was lost. The same candidates know the packet again, where others would double it.
        let last = held
            .last_route
            .clone()
            .filter(|it| (1..QUICK_TRIES).contains(&held.tries) && it.candidates[0] != self.site);
        let mut route = last.or_else(|| {
            self.router(now).route(&Request { goals: &goals, class: packet.class, plane, came_from })
        })?;
        let first = route.candidates[0];
        let is_at_source = held.is_at_source && !self.is_relay() && held.tries == 0;
        let is_held_back = match packet.class {
            _ if packet.port == Port::Location => false,
            Class::Expedited => false,
            Class::Standard if is_at_source && self.queueing_s(now, &route) > accepted_queueing_s(held) => {
                true
            }
            Class::Bulk if is_at_source && route.level >= BULK_LEVEL_MAX => true,
            _ => self.view.load(now, first).is_some_and(|load| load.level == HOP_LEVEL_MAX),
        };
        if is_held_back {
            return None;
        }
        if is_own
            && self.wanted.is_some()
            && self.channel != Channel::Common
            && packet.class != Class::Expedited
            && held.tries < HANDOVER_TRIES
        {
            return Some(within_crowd);
        }
        // A miss buys a handset some more margin. A relay pays more for that, and waits until the third.
        if self.atlas.is_relay(first)
            && held.tries == if self.is_relay() { 3 } else { 1 }
            && !self.is_dry(now, first)
        {
            route.sf = SpreadingFactor::from_number(route.sf as u8 + 1).unwrap_or(SpreadingFactor::Sf10);
        }
        Some(route)
    }
}

/// Admission control. The draw makes the share that is let in fall smoothly as the queues grow, as in random early
/// detection, and short packets on short paths are the last to be turned away.
fn accepted_queueing_s(held: &Held) -> f32 {
    let draw = ((held.id ^ held.ready.as_micros()).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as f32 / 256.0;
    let bytes = held.packet.payload.len().min(2 * ADMISSION_BYTES) + crate::draft::PACKET_HEADER_BYTES;
    let (least, most) = QUEUEING_ACCEPTED_S;
    let (least, most) = (least * harrow_base::knob(60, 1.0), most * harrow_base::knob(60, 1.0)); // PROBE
    least * libm::powf(most / least, draw) * ADMISSION_BYTES as f32 / bytes as f32
}
