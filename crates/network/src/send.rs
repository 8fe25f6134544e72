//! From a parcel of this node's own to packets in its queue.

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::parcel::{Address, Class, Parcel};
use harrow_charter::{SEATS, SiteId};

use crate::link::channels;
use crate::queue::{Held, Way};
use crate::route::paths::Request;
use crate::wire::{End, Fragment, Packet};
use crate::{Network, Port, fragments};

const ALL_SEATS: u8 = (1 << SEATS) - 1;
const SERIALS_REMEMBERED: usize = 128;

impl Network {
    pub fn send(&mut self, now: Time, port: Port, parcel: Parcel) {
        parcel.key.inspect(|&key| self.queue.cancel(key));
        let parts = fragments::split(&parcel.bytes, self.atlas.payload_bytes_max);
        if parts.len() > Fragment::COUNT_MAX {
            return;
        }
        let (way, copy_to) = match parcel.to {
            Address::Broadcast(it) => (Way::Broadcast(Some(channels::number(&self.atlas, it)), Sf7), None),
            Address::Seats(ward) => (Way::Broadcast(None, Sf7), Some(ward)),
            _ => (Way::Routed, parcel.copy_to),
        };
        let (mut destination, mut is_guess) = (self.end_of(now, parcel.to), false);
        match (&mut destination, parcel.to) {
            // Anyone may be at the market, and it costs no relay anything to look.
            (End::Handset(handset, spot), Address::Handset(_))
                if self.atlas.is_market(self.site) && (port, parcel.class) != (Port::Texts, Class::Bulk) =>
            {
                let is_sighted = *spot == self.site && parcel.class != Class::Expedited;
                (is_guess, *spot) = (self.atlas.home(*handset) != self.site && !is_sighted, self.site);
            }
            (End::Handset(handset, spot), Address::Handset(_))
                if parcel.class == Class::Bulk && !self.is_worth_following(*spot) =>
            {
                *spot = self.atlas.home(*handset);
            }
            // Fragments go to the nearest seat that they name, so the nearer ones that cost more are left out.
            (End::Seats(..), _) if parts.len() > 1 && way == Way::Routed => {
                let km = self
                    .cheapest_seat(now, destination, &parcel)
                    .map_or(0.0, |it| self.atlas.km(self.site, it));
                destination =
                    self.without(destination, |it| self.atlas.km(self.site, it) < km).unwrap_or(destination);
            }
            _ => {}
        }
        let source = if destination == End::Anyone { End::Anyone } else { self.own_end() };
        let Parcel { class, congestion, key, deadline, purpose, .. } = parcel;
        let mut whole = (parts.len() == 1 && way == Way::Routed).then_some(parcel);
        for (fragment, payload) in parts {
            let mut packet = Packet {
                port,
                class,
                source,
                destination,
                serial: 0,
                fragment,
                detours: 0,
                was_missed: false,
                congestion,
                payload,
            };
            if destination != End::Anyone {
                packet.serial = self.next_serial(packet.id());
            }
            let held = Held::new(now, packet, way);
            let expires = deadline.map_or(held.expires, |deadline| now + deadline);
            self.seen.note(now, held.id, &held.packet);
            // The next hop would pass one fragment on just as the next came, and spoil it.
            let place = fragment.filter(|_| way == Way::Routed).map_or(0, |it| it.index.into());
            let ready = now + harrow_base::Duration::from_secs_f32(harrow_base::knob(19, 2.5)) * place;
            self.queue.push(Held {
                ready,
                key,
                purpose,
                copy_to,
                expires,
                is_guess,
                parcel: whole.take(),
                ..held
            });
        }
    }

    pub(crate) fn end_of(&self, now: Time, address: Address) -> End {
        match address {
            Address::Relay(relay) => End::Relay(relay),
            Address::Ward(ward) => End::Seats(ward, ALL_SEATS),
            Address::AnySeat { ward, seats } => End::Seats(ward, seats & ALL_SEATS),
            Address::Seats(ward) => End::Seats(ward, 0),
            Address::Handset(id) => {
                End::Handset(id, self.directory.find(now, id).unwrap_or(self.atlas.home(id)))
            }
            Address::HandsetAt { handset, near } => End::Handset(handset, self.spot(near)),
            Address::Guest { near, number } => End::Guest(number, self.spot(near)),
            Address::Broadcast(_) => End::Anyone,
        }
    }

    /// An address that came in a message may name a relay's site. Nothing is sent to one as if it were a spot.
    fn spot(&self, site: SiteId) -> SiteId {
        let nearest = |a: &_, b: &_| self.atlas.km(site, *a).total_cmp(&self.atlas.km(site, *b));
        if self.atlas.is_relay(site) {
            self.atlas.spots().min_by(nearest).unwrap_or(site)
        } else {
            self.atlas.merged(site)
        }
    }

    fn cheapest_seat(&mut self, now: Time, seats: End, parcel: &Parcel) -> Option<SiteId> {
        let plane = rand::Rng::random(&mut self.dice);
        let request = Request { goals: &self.goals(seats), class: parcel.class, plane, came_from: None };
        Some(self.router(now).route(&request)?.goal)
    }

    fn next_serial(&mut self, content: u64) -> u8 {
        let earlier = self.serials.iter().position(|&(other, _)| other == content);
        let serial = earlier
            .and_then(|place| self.serials.remove(place))
            .map_or(0, |(_, it)| (it + 1) % Packet::SERIALS);
        self.serials.truncate(SERIALS_REMEMBERED - 1);
        self.serials.push_front((content, serial));
        serial
    }
}
