//! Store-carry-forward. On a market day payments fill the relays, and people go between the market and every village
//! all the time. So a text that is kept from the relays is broadcast to the crowd around, who keep spare copies. Whoever
//! then travels broadcasts those again: at the market, for their readers and their readers' neighbours, and back at home.
//!
//! A spare costs no relay anything, and is not acknowledged. Custody stays where it was, so nothing rests on a spare.

use alloc::collections::VecDeque;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::SiteId;
use harrow_charter::parcel::{Channel, Class};

use crate::link::channels;
use crate::params::FORWARDING_PACE_MAX;
use crate::queue::{Held, Way};
use crate::wire::{AckId, End, Packet};
use crate::{Network, Port, Role};

const SPARES_MAX: usize = 96;
/// How long a spare is kept for the way home, and for the way to the market, where every copy takes dear channel time.
const HOMEWARD_LIFETIME: Duration = Duration::from_secs(90 * 60);
const OUTWARD_LIFETIME: Duration = Duration::from_secs(20 * 60);
/// In a village each broadcast is made twice, this far apart.
const REPEAT_GAP: Duration = Duration::from_secs(15);
/// A spare that has found no airtime for this long is dropped.
const BROADCAST_DEADLINE: Duration = Duration::from_secs(10 * 60);

struct Spare {
    packet: Packet,
    id: u64,
    /// The ack that would show that its recipient has it.
    ack: AckId,
    is_homeward: bool,
    heard_at: Time,
}

/// Oldest first.
#[derive(Default)]
pub struct Spares(VecDeque<Spare>);

impl Spares {
    pub fn note_ack(&mut self, ack: AckId) {
        self.0.retain(|spare| spare.ack != ack);
    }
}

fn is_carried(packet: &Packet) -> bool {
    (packet.port, packet.class) == (Port::Texts, Class::Standard)
}

impl Network {
    /// Offers travellers a packet that has been kept from the relays. At a market they have heard it paged already.
    pub(crate) fn offer_to_travellers(&mut self, now: Time, index: usize) {
        let is_wanted = self.is_market_open(now) && !self.is_relay() && !self.atlas.is_market(self.site);
        let held = &mut self.queue.0[index];
        if is_wanted && is_carried(&held.packet) && held.offer_from <= now {
            held.offer_from = now + now.since(held.since) * 2 + OUTWARD_LIFETIME * 2;
            self.offers.push(held.packet.clone());
            self.radio.wake_by(now + crate::params::SLOT);
        }
    }

    /// Keeps a copy of a packet that was broadcast or paged, if it is going where this handset may go next.
    pub(crate) fn keep_spare(&mut self, now: Time, id: u64, packet: &Packet, is_paged: bool) {
        let (Role::Handset { forwards: true, .. }, Some(home), End::Handset(recipient, spot)) =
            (self.role, self.home, packet.destination)
        else {
            return;
        };
        let is_near = |one: SiteId, other: SiteId| self.atlas.snr_db(one, other) >= Sf7.snr_floor_db();
        let is_homeward = self.atlas.is_market(self.site);
        let is_on_the_way = match is_homeward {
            // One that was broadcast for the market has come from its recipient's home.
            true => self.atlas.is_market(spot) == is_paged && is_near(home, self.atlas.home(recipient)),
            false => !is_paged && (self.atlas.is_market(spot) || !is_near(self.site, spot)),
        };
        if is_on_the_way && is_carried(packet) {
            self.spares.0.retain(|spare| spare.id != id);
            if self.spares.0.len() == SPARES_MAX {
                self.spares.0.pop_front();
            }
            let ack = AckId::of(id, spot, packet.detours);
            self.spares.0.push_back(Spare { packet: packet.clone(), id, ack, is_homeward, heard_at: now });
        }
    }

    /// This handset has settled at a spot, and broadcasts the spares that were for there.
    pub(crate) fn deliver_spares(&mut self, now: Time) {
        let is_at_market = self.atlas.is_market(self.site);
        let is_home = !is_at_market && self.home.is_some_and(|it| self.atlas.is_in_earshot(it, self.site));
        let is_for_here = |spare: &Spare| if spare.is_homeward { is_home } else { is_at_market };
        let (here, kept): (VecDeque<_>, _) = self.spares.0.drain(..).partition(is_for_here);
        self.spares.0 = kept;
        for Spare { mut packet, is_homeward, heard_at, .. } in here {
            let lifetime = if is_homeward { HOMEWARD_LIFETIME } else { OUTWARD_LIFETIME };
            #[rustfmt::skip] let lifetime = lifetime.mul_f32(harrow_base::knob(if is_homeward { 62 } else { 63 }, 1.0)); // PROBE
            if now.since(heard_at) < lifetime && self.airtime.spent(now) < FORWARDING_PACE_MAX {
                if let (End::Handset(_, spot), true) = (&mut packet.destination, is_homeward) {
                    *spot = self.site;
                }
                harrow_base::count("T spares", is_homeward.into(), 1.0); // PROBE
                self.broadcast_spare(now, packet);
            }
        }
    }

    pub(crate) fn broadcast_spare(&mut self, now: Time, packet: Packet) {
        let is_at_market = self.atlas.is_market(self.site);
        let is_for_lookout = matches!(packet.destination,
            End::Handset(id, spot) if channels::is_lookout(id) && self.atlas.is_market(spot));
        let is_trade = is_at_market && !is_for_lookout && self.hears_market(now);
        let channel = channels::number(&self.atlas, if is_trade { Channel::Trade } else { Channel::Common });
        for repeat in 0..if is_at_market { 1 } else { 2 } {
            let held = Held::new(now, packet.clone(), Way::Broadcast(Some(channel), Sf7));
            let (ready, expires) = (now + REPEAT_GAP * repeat, now + BROADCAST_DEADLINE);
            self.queue.push(Held { is_spare: true, ready, expires, ..held });
        }
    }
}
