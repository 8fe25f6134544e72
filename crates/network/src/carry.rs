//! Store-carry-forward. On a market day people go between the market and every village all the time, so a handset
//! that overhears a packet for a neighbour keeps a spare copy, and pages the neighbour with it once it has travelled.
//! A spare costs no relay anything. Custody stays where it was, so nothing rests on a spare.

use alloc::collections::VecDeque;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::parcel::Class;
use rand::Rng;

use crate::params::FORWARDING_PACE_MAX;
use crate::queue::{Held, Way};
use crate::wire::{AckId, End, Packet};
use crate::{Network, Port, Role};

const SPARES_MAX: usize = 64;
/// How long a spare is kept for the way home, and for the way to the market, whose channel is dear.
const HOMEWARD_LIFETIME: Duration = Duration::from_secs(45 * 60);
const OUTWARD_LIFETIME: Duration = Duration::from_secs(10 * 60);
/// A traveller pages with its spares over this long, and so often with each.
const PAGING_SPAN: Duration = Duration::from_secs(60);
pub const SPARE_TRIES: u32 = 2;

struct Spare {
    packet: Packet,
    id: u64,
    /// The ack that would show that its recipient has it.
    ack: AckId,
    is_homeward: bool,
    heard_at: Time,
    sendings: u32,
}

/// Oldest first.
#[derive(Default)]
pub struct Spares(VecDeque<Spare>);

impl Spares {
    pub fn note_ack(&mut self, ack: AckId) {
        self.0.retain(|spare| spare.ack != ack);
    }
}

impl Network {
    /// Keeps a copy of a packet with which a neighbour is being paged at this end of the way to the market.
    pub(crate) fn keep_spare(&mut self, now: Time, id: u64, packet: &Packet) {
        let (Role::Handset { forwards: true, .. }, Some(home), End::Handset(recipient, spot)) =
            (self.role, self.home, packet.destination)
        else {
            return;
        };
        let is_homeward = self.atlas.is_market(self.site);
        if self.atlas.is_market(spot) != is_homeward
            || (packet.port, packet.class) != (Port::Texts, Class::Standard)
            || self.atlas.snr_db(home, self.atlas.home(recipient)) < Sf7.snr_floor_db()
            || !self.is_market_open(now)
        {
            return;
        }
        let ack = AckId::of(id, spot, packet.detours);
        if let Some(spare) = self.spares.0.iter_mut().find(|spare| spare.id == id) {
            (spare.ack, spare.sendings) = (ack, spare.sendings + 1);
            return;
        }
        if self.spares.0.len() == SPARES_MAX {
            self.spares.0.pop_front();
        }
        self.spares.0.push_back(Spare {
            packet: packet.clone(),
            id,
            ack,
            is_homeward,
            heard_at: now,
            sendings: 1,
        });
    }

    /// This handset has settled at a spot. It pages with the spares that were for there.
    pub(crate) fn deliver_spares(&mut self, now: Time) {
        let is_at_market = self.atlas.is_market(self.site);
        let is_home = self.home.is_some_and(|home| self.atlas.is_in_earshot(home, self.site));
        let is_able = self.airtime.spent(now) < FORWARDING_PACE_MAX;
        let is_for_here =
            |spare: &Spare| if spare.is_homeward { is_home && !is_at_market } else { is_at_market };
        let (here, kept) = self.spares.0.drain(..).partition(is_for_here);
        self.spares.0 = kept;
        for Spare { mut packet, is_homeward, heard_at, sendings, .. } in here {
            let lifetime = if is_homeward { HOMEWARD_LIFETIME } else { OUTWARD_LIFETIME };
            let lifetime = lifetime.mul_f32(harrow_base::knob(if is_homeward { 62 } else { 63 }, 1.0)); // PROBE
            // One sending at home may well have been answered unheard.
            let is_missed = is_homeward || sendings > 2;
            if let End::Handset(_, spot) = &mut packet.destination
                && is_able
                && is_missed
                && now.since(heard_at) < lifetime
            {
                *spot = self.site;
                let ready = now + PAGING_SPAN.mul_f32(self.dice.random());
                let expires = now + PAGING_SPAN * 4;
                harrow_base::count("T spares", is_homeward.into(), 1.0); // PROBE
                self.queue.push(Held {
                    is_spare: true,
                    ready,
                    expires,
                    ..Held::new(now, packet, Way::Routed)
                });
            }
        }
    }
}
