//! Filling a frame from the queue and the acks that are owed, as far as the duty cycle allows.

use alloc::vec::Vec;

use harrow_base::radio::{SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::parcel::{Channel, Class};

use crate::Network;
use crate::link::channels;
use crate::params::{BACKPRESSURE_WAIT, CANDIDATE_SLOT};
use crate::queue::{Held, Way};
use crate::route::paths::Route;
use crate::wire::{Frame, Speaker};

/// About what a packet's fields add to its payload.
pub const PACKET_HEADER_BYTES: usize = 7;
/// How many packets are routed in search of those that can share one frame.
const RIDERS_TRIED_MAX: usize = 16;

/// A frame that is ready to go, and what it was made from.
pub struct Draft {
    pub frame: Frame,
    pub sf: SpreadingFactor,
    /// `None` while only relays need to hear it.
    pub channel: Option<u8>,
    /// The place in the queue of each entry, with its route unless it is a broadcast.
    pub packets: Vec<(usize, Option<Route>)>,
    pub bits: usize,
}

impl Network {
    pub(crate) fn empty_draft(&mut self, now: Time, sf: SpreadingFactor, channel: Option<u8>) -> Draft {
        let speaker = if self.is_relay() {
            let is_waiting = |held: &&Held| held.packet.class == Class::Standard && held.ready <= now;
            let bytes = self
                .queue
                .0
                .iter()
                .filter(is_waiting)
                .map(|held| held.packet.payload.len() + PACKET_HEADER_BYTES);
            self.radio.load =
                self.airtime.load(now, self.airtime_of(SpreadingFactor::Sf7, 8 * bytes.sum::<usize>()));
            Speaker::Relay(self.radio.load)
        } else {
            Speaker::Handset { listens: self.listens, solicits: false }
        };
        let frame = Frame { site: self.site, speaker, report: None, acks: Vec::new(), entries: Vec::new() };
        Draft { bits: frame.bits(&self.atlas), frame, sf, channel, packets: Vec::new() }
    }

    pub(crate) fn airtime_of(&self, sf: SpreadingFactor, bits: usize) -> Duration {
        self.atlas.band().time_on_air(sf, bits.div_ceil(8))
    }

    /// Whether a class may spend this much now. If not, the node is woken when it might.
    fn can_afford(&mut self, now: Time, headroom: Duration, class: Class, airtime: Duration) -> bool {
        let short = (airtime + self.airtime.reserve(now, class)).saturating_sub(headroom);
        if !short.is_zero() {
            self.radio
                .wake_by(now + self.airtime.time_to_earn(short).clamp(CANDIDATE_SLOT, BACKPRESSURE_WAIT / 4));
        }
        short.is_zero()
    }

    /// The frame that this node would send now. If there is none, it has noted when to look again.
    pub(crate) fn draft(&mut self, now: Time) -> Option<Draft> {
        self.acks.expire(now);
        let ack = self.acks.most_urgent().copied();
        let is_for_market = self.owes_market_a_report(now);
        let (beacon_due, beacon_sf) =
            if is_for_market { (now, SpreadingFactor::Sf7) } else { self.next_beacon() };
        if now < self.radio.listening_until && self.queue.0.iter().any(|held| held.flight.is_some()) {
            self.radio.wake_by(self.radio.listening_until);
            return None;
        }
        let hold = if self.is_relay() { self.radio.load.hold() } else { Duration::ZERO };
        let dues = [ack.map_or(Time::NEVER, |ack| ack.due), beacon_due];
        let is_due = dues.iter().any(|&at| at <= now);
        let mut wake = dues.into_iter().filter(|&at| at > now).min().unwrap_or(Time::NEVER);
        let (mut waiting_bytes, mut is_packet_due) = (0, false);
        for held in &self.queue.0 {
            let due = match held.packet.class {
                Class::Expedited => held.ready,
                Class::Standard => held.ready.max(held.since + hold),
                Class::Bulk => held.ready.max(held.since + hold * 4),
            };
            waiting_bytes +=
                if held.ready <= now { held.packet.payload.len() + PACKET_HEADER_BYTES } else { 0 };
            is_packet_due |= due <= now && held.flight.is_none();
            wake = wake.min(held.expires).min(if due > now || held.flight.is_some() {
                due
            } else {
                Time::NEVER
            });
        }
        if wake < Time::NEVER {
            self.radio.wake_by(wake);
        }
        is_packet_due |= waiting_bytes > self.atlas.payload_bytes_max;
        if !is_due && !is_packet_due {
            return None;
        }

        let headroom = self.airtime.headroom(now);
        let ack = ack.filter(|ack| ack.due <= now);
        let mut draft = None;
        // An expedited packet leads, and then an ack that is due. Packets ride on either.
        let first = self.queue.0.iter().find(|held| held.ready <= now && held.flight.is_none());
        if is_packet_due && (ack.is_none() || first.is_some_and(|held| held.packet.class == Class::Expedited))
        {
            self.add_packets(now, headroom, &mut draft);
        }
        if draft.is_none()
            && let Some(ack) = ack
            && self.can_afford(
                now,
                headroom + self.airtime.reserve(now, Class::Expedited),
                Class::Expedited,
                self.airtime_of(ack.sf, 8 * 16),
            )
        {
            draft = Some(self.empty_draft(now, ack.sf, ack.channel));
            draft.as_mut()?.bits += 8 * 3;
            self.add_packets(now, headroom, &mut draft);
        }
        if draft.is_none()
            && beacon_due <= now
            && self.can_afford(
                now,
                headroom,
                Class::Expedited,
                self.airtime_of(beacon_sf, 8 * if self.is_relay() { 40 } else { 8 }),
            )
        {
            let channel =
                channels::number(&self.atlas, if is_for_market { Channel::Trade } else { Channel::Common });
            let mut beacon = self.empty_draft(now, beacon_sf, Some(channel));
            match &mut beacon.frame.speaker {
                Speaker::Handset { listens, solicits } => (*listens, *solicits) = (beacon_sf, true),
                Speaker::Relay(_) => beacon.frame.report = Some(self.report(now)),
            }
            draft = Some(beacon);
        }
        draft
    }

    /// Adds the packets that fit, in the order of the queue. The first starts the draft if there is none yet.
    fn add_packets(&mut self, now: Time, headroom: Duration, draft: &mut Option<Draft>) {
        let (bits_max, mut tried) = (8 * self.atlas.band().max_frame_bytes, 0);
        let acks_bits = 24 * self.acks.iter().filter(|owed| owed.sendings == 0).count().min(8);
        for index in 0..self.queue.0.len() {
            let held = &self.queue.0[index];
            let (class, least_bits) =
                (held.packet.class, 8 * (held.packet.payload.len() + PACKET_HEADER_BYTES));
            let bits = draft.as_ref().map_or(0, |draft| draft.bits + acks_bits);
            // A handset is deaf while it senses another channel, so at a rendezvous it keeps what can wait.
            let is_for_here = matches!(held.way, Way::Broadcast(Some(it), _) if it == channels::number(&self.atlas, self.channel));
            let is_engaged =
                matches!(self.channel, Channel::Rendezvous(_)) && !is_for_here && class != Class::Expedited;
            if held.ready > now || held.flight.is_some() || is_engaged {
                continue;
            }
            tried += usize::from(draft.is_some());
            if bits > 0 && bits + least_bits > bits_max {
                continue;
            }
            // A relay that is short of airtime saves up for a full frame, since each frame has its fixed cost.
            let wanted = if draft.is_none() && self.is_relay() && class != Class::Expedited {
                bits_max
            } else {
                bits + least_bits
            };
            let sf = draft.as_ref().map_or(SpreadingFactor::Sf7, |draft| draft.sf);
            if tried > RIDERS_TRIED_MAX || !self.can_afford(now, headroom, class, self.airtime_of(sf, wanted))
            {
                return;
            }
            let Some((entry, route, sf, channel)) = self.next_hop(now, index) else { continue };
            let is_first = draft.is_none();
            let it = draft.get_or_insert_with(|| self.empty_draft(now, sf, channel));
            let bits = it.bits + entry.bits(&self.atlas);
            // What can wait does not draw an expedited packet onto the busier common channel.
            let may_pin = class == Class::Expedited || it.frame.class() != Some(Class::Expedited);
            let fits = sf == it.sf
                && match (channel, it.channel) {
                    (Some(_), None) => may_pin,
                    (Some(wanted), Some(chosen)) => wanted == chosen,
                    (None, chosen) => {
                        chosen.is_none_or(|chosen| chosen == channels::COMMON && self.is_relay())
                    }
                }
                && it.frame.entries.iter().all(|other| other.packet != entry.packet);
            if fits && bits <= bits_max && self.can_afford(now, headroom, class, self.airtime_of(sf, bits)) {
                (it.bits, it.channel) = (bits, it.channel.or(channel));
                it.frame.entries.push(entry);
                it.packets.push((index, route));
            } else if is_first {
                *draft = None;
                return;
            }
        }
    }

    pub(crate) fn add_acks_and_report(&mut self, now: Time, draft: &mut Draft, tuning: Tuning) {
        let (headroom, bits_max) = (self.airtime.headroom(now), 8 * self.atlas.band().max_frame_bytes);
        let fits = |network: &Self, frame: &Frame| {
            let bits = frame.bits(&network.atlas);
            bits <= bits_max && network.airtime_of(tuning.sf, bits) <= headroom
        };
        // A beacon was paid for without its advertisements, and only at SF7 are they worth their airtime.
        while (tuning.sf != SpreadingFactor::Sf7 || !fits(self, &draft.frame))
            && draft.frame.report.as_mut().and_then(|report| report.advertisements.pop()).is_some()
        {}
        let mut owed: Vec<_> = self.acks.iter().filter(|owed| owed.rides_on(tuning)).collect();
        owed.sort_by_key(|owed| (owed.sendings, owed.due));
        for owed in owed {
            draft.frame.acks.push(owed.ack);
            if !fits(self, &draft.frame) {
                draft.frame.acks.pop();
                break;
            }
        }
        let is_heard_by_all = tuning == Tuning { channel: channels::COMMON, sf: SpreadingFactor::Sf7 };
        if draft.frame.report.is_none() && is_heard_by_all && self.is_report_due(now) {
            draft.frame.report = Some(self.report(now));
            if !fits(self, &draft.frame) {
                draft.frame.report = None;
            }
        }
    }
}
