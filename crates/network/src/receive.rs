//! What a node does with a frame: learn from it, let go of what it acks, and take the packets that it hands over.

use harrow_base::radio::{Heard, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::parcel::{Address, Channel, Class, Congestion};
use harrow_charter::{RelayId, SiteId};
use rand::Rng;

use crate::link::acks::Owed;
use crate::link::hop::Radios;
use crate::link::{channels, election};
use crate::params::{CANDIDATE_SLOT, FORWARDING_PACE_MAX, HOLD_MAX, REST_MAX};
use crate::queue::{Held, PACKETS_MAX, Way};
use crate::route::repeaters::COPIES;
use crate::wire::{Ack, AckId, End, Entry, Frame, Opened, Packet, Speaker};
use crate::{Event, Network, Port, Role};

/// The last candidate repeats an earlier one's ack if the sender would hear it less often than this.
pub const ACK_HELP_CHANCE: f32 = 0.65;
/// A crowd repeats an ack that the one handset which waits for it would hear less often than this.
const ACK_REPEAT_CHANCE: f32 = 0.8;
/// An ack gets frames of its own until it is this unlikely to have been missed. A relay's airtime is dearer.
const RELAY_TOLERANCE: f32 = 0.6;
const HANDSET_TOLERANCE: f32 = 0.1;
/// With less airtime than this a node leaves a packet to other candidates.
const HEADROOM_MIN: Duration = Duration::from_millis(800);
const ACK_HEADROOM: Duration = Duration::from_millis(90);
const CROWD_HEADROOM_MIN: Duration = Duration::from_secs(5);
/// A handset has been looking for a recipient for some minutes when their packet shows so many detours.
const SEARCH_DETOURS: u8 = 2;
/// An ack that has not left after this long is dropped.
const ACK_LIFETIME: Duration = HOLD_MAX.saturating_mul(4);
const OVERHEARD_REMEMBERED: usize = 64;

/// A packet, and the hop that it came by.
#[derive(Clone)]
pub struct Arrival {
    packet: Packet,
    id: u64,
    from: Sender,
    /// The last of the candidates, who helps an earlier one's ack back to the sender.
    is_last: bool,
}

#[derive(Clone, Copy)]
struct Sender {
    site: SiteId,
    /// Where a handset listens for its ack.
    listens: Option<Tuning>,
}

impl Arrival {
    fn ack_id(&self) -> AckId {
        AckId::of(self.id, self.from.site, self.packet.detours)
    }
}

/// What the winner of a crowd's election is to do, besides acking.
pub enum CrowdDuty {
    Forward(Arrival),
    /// With this crowd's place among the packet's repeaters.
    RepeatPacket(Packet, usize),
    RepeatAck,
}

impl Network {
    /// `false` means that there is nothing new to poll for.
    pub fn handle_frame(&mut self, now: Time, heard: Heard) -> bool {
        let atlas = self.atlas.clone();
        self.handle_opened(now, heard, &Opened::new(heard.bytes, &atlas))
    }

    /// The same, where the bytes that were heard have been opened already.
    pub fn handle_opened(&mut self, now: Time, heard: Heard, opened: &Opened) -> bool {
        if !core::ptr::eq(opened.atlas, &*self.atlas) {
            return self.handle_frame(now, heard);
        }
        let Some(frame) = &opened.frame else {
            if Frame::is_newer(heard.bytes, &self.atlas) {
                self.newer_heard_at = Some(now);
            }
            return false;
        };
        if self.is_relay() && frame.site == self.site {
            return false;
        }
        let mut is_stirred = self.learn_from(now, frame, &heard) || self.election.is_running();
        if self.election.is_running() {
            self.election
                .note_frame(now, now - self.atlas.band().time_on_air(heard.tuning.sf, heard.bytes.len()));
        }
        let listens = match frame.speaker {
            Speaker::Relay(_) => None,
            Speaker::Handset { .. } if !self.is_relay() => Some(heard.tuning),
            Speaker::Handset { listens, .. } => Some(Tuning { channel: channels::COMMON, sf: listens }),
        };
        let from = Sender { site: frame.site, listens };
        for &ack in &frame.acks {
            is_stirred |= self.hear_ack(now, frame.site, ack);
        }
        for (entry, &id) in frame.entries.iter().zip(&opened.ids) {
            is_stirred |= self.hear_entry(now, from, entry, id, heard.tuning);
        }
        is_stirred
    }

    fn hear_ack(&mut self, now: Time, speaker: SiteId, ack: Ack) -> bool {
        self.spares.note_ack(ack.id);
        // An ack's name is short, and other packets share it by chance. So it counts only while one may be on its way,
        // and only from a node that was asked. A handset may be wrong about its spot, so any crowd stands for another.
        let (relays, own) = (self.atlas.charter().relays.len(), self.site);
        let is_speaker = |&site: &SiteId| site == speaker || site.min(speaker).index() >= relays;
        let is_released = self.release(now, speaker, |held, is_goal| {
            let is_candidate =
                || held.last_route.as_ref().is_some_and(|it| it.candidates.iter().any(is_speaker));
            let is_for_this_hop = now.since(held.sent_at) < ACK_LIFETIME
                && held.sent.contains(&ack.id)
                && (is_goal || is_speaker(&own) || is_candidate());
            // A recipient that overheard the hop before has acked that one.
            let is_for_hop_before = held.came_from.is_some_and(|it| it.1 == ack.id && it.0 != speaker);
            is_for_this_hop || is_goal && is_for_hop_before && now.since(held.since) < HOLD_MAX
        });
        let is_suppressed = self.suppress(now, speaker, |arrival| arrival.ack_id() == ack.id);
        // A repeater's claim shows that a multicast needs no second try.
        for held in self.queue.0.iter_mut().filter(|held| held.sent.contains(&ack.id.for_repeater())) {
            held.copy_to = None;
        }
        if let Some(CrowdDuty::Forward(arrival)) = self.election.withdraw(ack.id) {
            self.seen.note(now, arrival.id, &self.as_taken(&arrival));
        }
        if speaker == self.site {
            self.election.note_claim(now, ack.id);
        }
        let is_asked = ack.repeater == Some(self.site) && !is_released;
        is_asked && self.contend(now, ack.id, CrowdDuty::RepeatAck) || is_released || is_suppressed
    }

    /// Lets go of the packets that another node has. The test is told whether the speaker is where each is going.
    fn release(&mut self, now: Time, speaker: SiteId, has_it: impl Fn(&Held, bool) -> bool) -> bool {
        let own = self.site;
        let is_goal = |end| {
            speaker != own && (end == End::Relay(RelayId(speaker.0)) || End::spot(end) == Some(speaker))
        };
        let (mut is_any, mut outcomes) = (false, alloc::vec::Vec::new());
        for held in self
            .queue
            .0
            .extract_if(.., |it| it.way == Way::Routed && has_it(it, is_goal(it.packet.destination)))
        {
            if let Some(route) = held.flight.filter(|route| route.candidates[0] != own) {
                // An ack from elsewhere means that a later candidate took it, unless the first's needed help.
                let is_first = speaker == route.candidates[0] || speaker == own;
                if is_first || route.chance > ACK_HELP_CHANCE && route.candidates.contains(&speaker) {
                    outcomes.push((route, is_first));
                }
            }
            is_any = true;
        }
        outcomes.into_iter().for_each(|(route, is_acked)| self.measure_ack(now, &route, is_acked));
        is_any
    }

    /// Stands down as a candidate for what the speaker has taken.
    fn suppress(&mut self, now: Time, speaker: SiteId, is_taken: impl Fn(&Arrival) -> bool) -> bool {
        let Some(place) = self.standing_by.iter().position(|(_, arrival)| is_taken(arrival)) else {
            return false;
        };
        let (_, arrival) = self.standing_by.swap_remove(place);
        // A speaker that is further from the goal may yet hand the packet to this node, and that is no duplicate.
        if self.is_nearer(speaker, self.site, &arrival.packet) {
            self.seen.note(now, arrival.id, &self.as_taken(&arrival));
        }
        let sender = self.atlas.radios(arrival.from.site, SpreadingFactor::Sf7);
        let snr_db = self.atlas.best_snr_db(speaker, arrival.from.site)
            + self.link_state.offset_db(speaker, arrival.from.site);
        if arrival.is_last && sender.chance(self.atlas.band(), snr_db, SpreadingFactor::Sf7) < ACK_HELP_CHANCE
        {
            self.owe_ack(now, &arrival, 1.0);
        }
        true
    }

    fn hear_entry(&mut self, now: Time, from: Sender, entry: &Entry, id: u64, tuning: Tuning) -> bool {
        let Entry { packet, candidates, repeaters } = entry;
        let mut is_stirred = self.learn_place(now, from.site, packet);
        let is_recipient = self.is_recipient(packet, candidates);
        let is_paging = *candidates == [from.site] && packet.destination.spot() == Some(from.site);
        if is_paging && !is_recipient {
            self.keep_spare(now, id, packet);
        }
        let rank = candidates.iter().position(|&site| site == self.site);
        let is_seeking = self.knows_better(now, from.site, packet, candidates);
        let repeater = repeaters.iter().position(|&site| site == self.site);
        let may_concern =
            is_recipient || rank.is_some() || is_seeking || repeater.is_some() || self.is_relay();
        if !may_concern && self.queue.0.iter().all(|held| held.id != id) {
            return is_stirred;
        }
        if packet.destination == End::Anyone {
            return self.hear_broadcast(from, packet, tuning);
        }
        let is_last = rank == Some(candidates.len().wrapping_sub(1));
        let arrival = Arrival { id, packet: packet.clone(), from, is_last };
        if let Some(place) = repeater {
            let id = arrival.ack_id().for_repeater();
            is_stirred |= self.contend(now, id, CrowdDuty::RepeatPacket(arrival.packet.clone(), place));
        }
        // One who pages may have only a spare copy.
        if !candidates.is_empty() && (!is_paging || packet.class == Class::Expedited) {
            is_stirred |= self.hear_forwarding(now, &arrival);
        }
        if is_recipient {
            self.receive(now, &arrival, !candidates.is_empty(), tuning);
            return true;
        }
        is_stirred |= self.overhear(&arrival);
        // In its recipient's own spot a packet is for the recipient alone, or for one who knows where they went.
        let is_for_recipient = from.site == self.site && arrival.packet.destination.spot() == Some(self.site);
        match rank {
            Some(rank) if self.is_relay() => self.stand_by(now, arrival, rank, candidates.len()),
            Some(_) if !is_for_recipient || is_seeking => {
                _ = self.contend(now, arrival.ack_id(), CrowdDuty::Forward(arrival))
            }
            // Nobody at the recipient's home has known where they went, and this relay does.
            None if self.is_relay()
                && *candidates == [from.site]
                && arrival.packet.detours >= SEARCH_DETOURS
                && self.better_place(now, &arrival.packet).is_some() =>
            {
                let turn = self.dice.random_range(3..8);
                self.stand_by(now, arrival, turn, 1);
            }
            _ => return is_stirred,
        }
        true
    }

    fn is_recipient(&self, packet: &Packet, candidates: &[SiteId]) -> bool {
        match (packet.destination, self.role) {
            (End::Anyone, _) => true,
            (End::Seats(ward, 0), Role::Relay(id)) => self.atlas.charter().ward(ward).seats.contains(&id),
            (End::Seats(..), _) => false,
            (destination, _) => !candidates.is_empty() && destination.name() == self.own_end().name(),
        }
    }

    fn hear_broadcast(&mut self, from: Sender, packet: &Packet, tuning: Tuning) -> bool {
        let Some(bytes) = self.arriving.add(packet) else { return false };
        let is_trade = tuning.channel == channels::number(&self.atlas, Channel::Trade);
        let from = match from.listens {
            None => Address::Relay(RelayId(from.site.0)),
            Some(_) => {
                Address::Broadcast(if self.is_relay() && is_trade { Channel::Trade } else { self.channel })
            }
        };
        self.events.push_back(match self.is_relay() {
            true => Event::Overheard { from, bytes },
            false => Event::Arrived {
                port: packet.port,
                from,
                class: packet.class,
                congestion: packet.congestion,
                bytes,
            },
        });
        true
    }

    /// Another node is passing this packet on. That is a passive ack if it was a candidate, and makes a copy
    /// here needless if it is nearer the goal.
    fn hear_forwarding(&mut self, now: Time, arrival: &Arrival) -> bool {
        let (speaker, Packet { detours, .. }) = (arrival.from.site, &arrival.packet);
        let is_suppressed = self.suppress(now, speaker, |it| it.id == arrival.id && it.from.site != speaker);
        if !self.queue.0.iter().any(|held| held.id == arrival.id) {
            return is_suppressed;
        }
        let is_nearer = self.is_nearer(speaker, self.site, &arrival.packet);
        self.release(now, speaker, |held, _| {
            let was_named = held.flight.as_ref().is_some_and(|route| route.candidates.contains(&speaker));
            held.id == arrival.id
                && (is_nearer && *detours >= held.packet.detours
                    || was_named && *detours > held.packet.detours)
        }) || is_suppressed
    }

    fn is_nearer(&self, one: SiteId, other: SiteId, packet: &Packet) -> bool {
        let goals = self.goals_of(packet);
        self.atlas.rank_for(one, &goals) < self.atlas.rank_for(other, &goals)
    }

    fn overhear(&mut self, Arrival { packet, id, .. }: &Arrival) -> bool {
        if !self.is_relay() || packet.port != Port::Payments || self.overheard_ids.contains(id) {
            return false;
        }
        self.overheard_ids.truncate(OVERHEARD_REMEMBERED - 1);
        self.overheard_ids.push_front(*id);
        let from = address_of(packet.source);
        self.events.extend(self.overheard.add(packet).map(|bytes| Event::Overheard { from, bytes }));
        true
    }

    /// The packet has arrived.
    fn receive(&mut self, now: Time, arrival: &Arrival, needs_ack: bool, tuning: Tuning) {
        crate::probe::took(self, "GOT", arrival.id, arrival.from.site); // PROBE
        if needs_ack && self.is_relay() {
            self.owe_ack(now, arrival, 1.0);
        } else if needs_ack {
            self.ack_promptly(now, arrival, tuning);
        }
        let packet = &arrival.packet;
        if self.seen.has_arrived(now, arrival.id) {
            return;
        }
        self.seen.note_arrived(now, arrival.id);
        if let End::Handset(handset, spot) = packet.source {
            self.directory.learn(now, handset, spot, crate::params::SIGHTING_MEMORY);
        }
        let (port, from, congestion) = (packet.port, address_of(packet.source), self.mark(now, packet));
        self.events.extend(self.arriving.add(packet).map(|bytes| Event::Arrived {
            port,
            from,
            class: packet.class,
            congestion,
            bytes,
        }));
    }

    /// Explicit congestion notification: a relay raises the mark to its own level.
    pub(crate) fn mark(&self, now: Time, packet: &Packet) -> Congestion {
        let is_marked = self.is_relay() && packet.class == Class::Expedited;
        let own =
            if is_marked { Congestion::from_share(self.airtime.congestion(now)) } else { Congestion(0) };
        packet.congestion.max(own)
    }

    fn stand_by(&mut self, now: Time, arrival: Arrival, rank: usize, candidates: usize) {
        let is_short = self.airtime.headroom(now) < HEADROOM_MIN && candidates > 1;
        let is_known = self.is_duplicate(now, &arrival);
        match if is_short { candidates + rank } else { rank } {
            0 => self.take(now, arrival),
            // The sender has missed an ack, so it is told again without delay.
            _ if is_known && arrival.is_last => self.take(now, arrival),
            _ if self.standing_by.iter().any(|(_, it)| it.id == arrival.id) => {}
            turn => self.standing_by.push((now + CANDIDATE_SLOT * turn as u32, arrival)),
        }
    }

    pub(crate) fn take_turns(&mut self, now: Time) {
        while let Some(place) = self.standing_by.iter().position(|(due, _)| *due <= now) {
            let (_, arrival) = self.standing_by.swap_remove(place);
            self.take(now, arrival);
        }
    }

    /// Enters the crowd's election, if this handset is willing and able. Its owner's own business comes first.
    fn contend(&mut self, now: Time, id: AckId, duty: CrowdDuty) -> bool {
        let Role::Handset { id: handset, forwards: true } = self.role else { return false };
        let slot = match self.atlas.home(handset) == self.site && !self.atlas.is_market(self.site) {
            true => election::resident_slot(self.atlas.rank(handset), id.0.into()),
            false => Some(election::visitor_slot(&mut self.dice)),
        };
        let is_able = || {
            self.channel == Channel::Common
                && self.wanted.is_none()
                && self.queue.0.first().is_none_or(|held| held.packet.class != Class::Expedited)
                && self.airtime.headroom(now) >= CROWD_HEADROOM_MIN
                && self.airtime.spent(now) < FORWARDING_PACE_MAX
        };
        slot.filter(|_| is_able()).map(|slot| self.election.enter(now, slot, id, duty)).is_some()
    }

    pub(crate) fn win(&mut self, now: Time, id: AckId, duty: CrowdDuty) {
        let tuning = self.common_tuning();
        match duty {
            CrowdDuty::Forward(arrival) => {
                self.ack_promptly(now, &arrival, tuning);
                if arrival.packet.class != Class::Expedited || !self.election.was_claimed(now, id) {
                    self.take(now, arrival);
                }
                return;
            }
            CrowdDuty::RepeatPacket(..) if self.election.was_claimed(now, id) => {}
            CrowdDuty::RepeatPacket(packet, place) => {
                for (copy, (sf, wait)) in
                    COPIES.into_iter().enumerate().take(harrow_base::knob(10, 3.0) as usize)
                {
                    let channel =
                        channels::for_copy(&self.atlas, &packet, place + copy * Entry::REPEATERS_MAX);
                    let held = Held::new(now, packet.clone(), Way::Broadcast(Some(channel), sf));
                    self.queue
                        .push(Held { ready: now + wait.mul_f32(self.dice.random_range(1.0..2.0)), ..held });
                }
            }
            CrowdDuty::RepeatAck => {}
        }
        self.prompt_acks.get_or_insert((tuning, [].into())).1.push(Ack { id, repeater: None });
    }

    /// The packet as this node would hold it.
    fn as_taken(&self, Arrival { packet, from, .. }: &Arrival) -> Packet {
        let is_detour = !self.is_nearer(self.site, from.site, packet);
        Packet { detours: packet.detours + u8::from(is_detour), ..packet.clone() }
    }

    fn is_duplicate(&self, now: Time, arrival: &Arrival) -> bool {
        self.seen.get(now, arrival.id).is_some_and(|(detours, _)| self.as_taken(arrival).detours <= detours)
    }

    /// Takes custody.
    fn take(&mut self, now: Time, arrival: Arrival) {
        let mut packet = self.as_taken(&arrival);
        crate::probe::took(self, "RX", arrival.id, arrival.from.site); // PROBE
        if self.is_relay() && self.goals_of(&packet).contains(&self.site) {
            return self.receive(now, &arrival, true, self.common_tuning());
        }
        // To take a packet without acking it would have its sender make a second copy.
        if self.airtime.headroom(now) < ACK_HEADROOM
            || self.queue.0.len()
                >= if packet.class == Class::Expedited { 2 * PACKETS_MAX } else { PACKETS_MAX }
        {
            return;
        }
        if self.is_relay() {
            self.owe_ack(now, &arrival, 1.0);
        }
        if self.is_duplicate(now, &arrival)
            || packet.detours
                > if packet.class == Class::Expedited {
                    crate::params::EXPEDITED_DETOURS_MAX
                } else {
                    Packet::DETOURS_MAX
                }
        {
            return;
        }
        let has_looped =
            self.seen.get(now, arrival.id).is_some_and(|(_, spot)| spot == packet.destination.spot());
        self.seen.note(now, arrival.id, &packet);
        if packet.destination == End::Spot(self.site) {
            return self.announce(now, packet);
        }
        // A backup has taken what its goal did not. Nobody else will find a relay that is down either.
        if packet.class == Class::Expedited && packet.detours > arrival.packet.detours {
            let goals = self.goals_of(&packet);
            let is_down =
                |site| goals.contains(&site) && self.view.load(now, site) == Some(crate::wire::Load::DOWN);
            let Some(destination) = self.without(packet.destination, is_down) else { return };
            packet.destination = destination;
        }
        // Views differ, or a way is cut. Either mends in time, so a packet that has come round waits for that.
        let rest = Duration::from_millis(250 << packet.detours.min(16)).min(REST_MAX);
        let ready = if has_looped { now + rest } else { now };
        packet.congestion = self.mark(now, &packet);
        self.queue.0.retain(|held| held.id != arrival.id || held.way != Way::Routed);
        let came_from = Some((arrival.from.site, arrival.ack_id()));
        self.queue.push(Held {
            came_from,
            ready,
            is_at_source: false,
            ..Held::new(now, packet, Way::Routed)
        });
    }

    /// A handset's first ack goes at once, which also tells its own crowd to stand down.
    fn ack_promptly(&mut self, now: Time, arrival: &Arrival, tuning: Tuning) {
        let owed = self.ack_for(now, arrival);
        self.prompt_acks.get_or_insert((tuning, [].into())).1.push(owed.ack);
        self.owe_ack(now, arrival, 1.0 - owed.chances[0]);
    }

    fn owe_ack(&mut self, now: Time, arrival: &Arrival, missed: f32) {
        let owed = Owed { missed, ..self.ack_for(now, arrival) };
        if missed > owed.tolerated + (1.0 - crate::params::CLEAR_SHARE) / 2.0 {
            self.acks.owe(owed);
        }
    }

    fn ack_for(&mut self, now: Time, arrival: &Arrival) -> Owed {
        let (atlas, Sender { site, listens }) = (&self.atlas, arrival.from);
        let (band, bias_db) = (atlas.band(), self.router(now).bias_db(site));
        let radios = atlas.radios(site, listens.map_or(SpreadingFactor::Sf7, |it| it.sf));
        let snr_db = atlas.best_snr_db(self.site, site) + bias_db;
        // A handset can afford a margin.
        let sf = radios.ack_sf(band, if self.is_relay() { snr_db } else { snr_db - 2.0 * band.fading_db });
        let alone = Radios::Relay.chance(band, atlas.snr_db(self.site, site) + bias_db, sf);
        let repeater = listens.and(Some(site).filter(|&site| alone < ACK_REPEAT_CHANCE && site != self.site));
        let wait = match arrival.packet.class {
            _ if !self.is_relay() => CANDIDATE_SLOT.mul_f32(self.dice.random_range(0.3..1.0)),
            Class::Expedited => Duration::ZERO,
            Class::Standard | Class::Bulk => self.radio.load.hold(),
        };
        Owed {
            ack: Ack { id: arrival.ack_id(), repeater },
            to: site,
            sf,
            channel: listens.map(|it| it.channel),
            chances: SpreadingFactor::ALL.map(|sf| radios.chance(band, snr_db, sf)),
            due: now + wait,
            tolerated: match (self.is_relay(), listens) {
                (true, ..) => RELAY_TOLERANCE,
                (false, None) => harrow_base::knob(12, 0.01),
                (false, ..) => HANDSET_TOLERANCE,
            },
            expires: now
                + if arrival.packet.class == Class::Expedited { CANDIDATE_SLOT * 16 } else { ACK_LIFETIME },
            missed: 1.0,
            sendings: 0,
        }
    }
}

fn address_of(source: End) -> Address {
    match source {
        End::Relay(relay) => Address::Relay(relay),
        End::Handset(handset, near) => Address::HandsetAt { handset, near },
        End::Guest(number, near) => Address::Guest { near, number },
        End::Anyone | End::Seats(..) | End::Spot(_) => Address::Broadcast(Channel::Common),
    }
}
