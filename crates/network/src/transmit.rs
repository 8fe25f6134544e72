//! What a node's radio does next: listen, sense, or send a frame filled from its queue and the acks that it owes.

use alloc::vec::Vec;

use harrow_base::radio::{self, Answer, Command, Purpose, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::parcel::{Channel, Class};
use rand::Rng;

use crate::link::access::Step;
use crate::link::channels;
use crate::params::{
    BACKPRESSURE_WAIT, BULK_LEVEL_MAX, CANDIDATE_SLOT, HOP_LEVEL_MAX, QUICK_TRIES, STANDARD_LEVEL_MAX,
};
use crate::queue::{Held, Way};
use crate::route::paths::{Request, Route};
use crate::wire::{AckId, Entry, Frame, Load, Speaker};
use crate::{Network, Port};

/// About what a packet's fields add to its payload.
const PACKET_HEADER_BYTES: usize = 7;
/// How many packets are routed in search of those that can share one frame.
const RIDERS_TRIED_MAX: usize = 16;
/// A handset tries its own crowd as its first hop this often, when it has to get back to another channel.
const HANDOVER_TRIES: u32 = 2;

/// A market that has cost this many times more tries than its link should is tried on the trade channel first.
const LOOKOUT_DOUBT: f32 = 3.0;

pub struct Radio {
    pub started_at: Time,
    /// What a relay last said of itself.
    pub load: Load,
    busy_with: Option<Task>,
    tuned_to: Option<Tuning>,
    /// Where a handset listens for an ack, and until when.
    ack_window: Option<(Tuning, Time)>,
    /// A radio is deaf while it sends, so it sends nothing while a prompt ack may be coming.
    listening_until: Time,
    wake: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Task {
    Sending,
    SensingForElection,
    SensingForAccess,
}

impl Radio {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            load: Load::default(),
            busy_with: None,
            tuned_to: None,
            ack_window: None,
            listening_until: now,
            wake: Some(now),
        }
    }

    fn wake_by(&mut self, time: Time) {
        self.wake = Some(self.wake.map_or(time, |wake| wake.min(time)));
    }
}

/// A frame that is ready to go, and what it was made from.
struct Draft {
    frame: Frame,
    sf: SpreadingFactor,
    /// `None` while only relays need to hear it.
    channel: Option<u8>,
    /// The place in the queue of each entry, with its route unless it is a broadcast.
    packets: Vec<(usize, Option<Route>)>,
    bits: usize,
}

impl Network {
    pub fn handle_answer(&mut self, now: Time, answer: Answer) {
        match self.radio.busy_with.take() {
            Some(Task::SensingForAccess) => {
                self.access.handle_sense(now, answer == Answer::Clear, &mut self.dice)
            }
            Some(Task::SensingForElection) => {
                for (id, duty) in self.election.handle_sense(now, answer == Answer::Clear) {
                    self.win(now, id, duty);
                }
            }
            Some(Task::Sending) | None => {}
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.take_turns(now);
        self.expire(now);
        self.send_location_update(now);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let turns = self.standing_by.iter().map(|(due, _)| *due);
        self.radio
            .wake
            .filter(|_| self.radio.busy_with.is_none())
            .into_iter()
            .chain(turns)
            .chain(self.update_due())
            .min()
    }

    /// Called after the events have been dealt with, so that an answer can share a frame with an ack.
    pub fn poll_radio(&mut self, now: Time) -> Option<Command> {
        if self.radio.busy_with.is_some() {
            return None;
        }
        self.radio.wake = None;
        if let Some(command) = self.prompt_frame(now).or_else(|| self.retune(now)) {
            return Some(command);
        }
        if let Some(due) = self.election.next_sense() {
            self.radio.wake_by(due);
            return (due <= now).then(|| self.sense(self.common_tuning(), Task::SensingForElection));
        }
        let Some(mut draft) = self.draft(now) else {
            self.access.reset();
            return None;
        };
        let tuning = self.choose_tuning(&draft);
        if !self.is_relay() {
            let is_expedited = draft.frame.class().is_none_or(|class| class == Class::Expedited);
            match self.access.step(now, tuning, is_expedited, &mut self.dice) {
                Step::Send => {}
                Step::Sense => return Some(self.sense(tuning, Task::SensingForAccess)),
                Step::Wait(until) => {
                    self.radio.wake_by(until);
                    return None;
                }
            }
        }
        self.add_acks_and_report(now, &mut draft, tuning);
        Some(self.commit(now, draft, tuning))
    }

    pub(crate) fn common_tuning(&self) -> Tuning {
        Tuning { channel: channels::COMMON, sf: self.listens }
    }

    fn sense(&mut self, tuning: Tuning, task: Task) -> Command {
        self.radio.busy_with = Some(task);
        Command::Sense(tuning)
    }

    /// A handset listens where its owner's business is, except while it waits for an ack.
    fn retune(&mut self, now: Time) -> Option<Command> {
        if self.is_relay() {
            return None;
        }
        let is_lookout = matches!(self.role, crate::Role::Handset { id, .. } if channels::is_lookout(id));
        let is_visitor = self.atlas.is_market(self.site) && !is_lookout;
        self.channel = match self.wanted {
            Some(Channel::Trade) if !self.hears_market(now) => Channel::Common,
            None if is_visitor && self.hears_market(now) => Channel::Trade,
            wanted => wanted.unwrap_or(Channel::Common),
        };
        if let Some(at) = self.market_heard_at.filter(|_| self.channel == Channel::Trade) {
            self.radio.wake_by(at + crate::params::MARKET_SILENCE);
        }
        let is_awaiting = self.queue.0.iter().any(|held| held.flight.is_some());
        self.radio.ack_window.take_if(|(_, until)| *until <= now || !is_awaiting);
        let tuning = match (self.radio.ack_window, self.channel) {
            (Some((tuning, until)), _) => {
                self.radio.wake_by(until);
                tuning
            }
            (None, Channel::Common) => self.common_tuning(),
            (None, channel) => {
                Tuning { channel: channels::number(&self.atlas, channel), sf: SpreadingFactor::Sf7 }
            }
        };
        (self.radio.tuned_to.replace(tuning) != Some(tuning)).then_some(Command::Listen(tuning))
    }

    fn prompt_frame(&mut self, now: Time) -> Option<Command> {
        let (tuning, mut acks) = self.prompt_acks.take()?;
        acks.truncate(self.atlas.payload_bytes_max / 4);
        let mut draft = self.empty_draft(now, tuning.sf, Some(tuning.channel));
        draft.frame.acks = acks;
        let airtime = self.airtime_of(tuning.sf, draft.frame.bits(&self.atlas));
        (airtime <= self.airtime.headroom(now)).then(|| self.commit(now, draft, tuning))
    }

    fn empty_draft(&mut self, now: Time, sf: SpreadingFactor, channel: Option<u8>) -> Draft {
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

    fn airtime_of(&self, sf: SpreadingFactor, bits: usize) -> Duration {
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
    fn draft(&mut self, now: Time) -> Option<Draft> {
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

    /// How a packet is to be sent: its entry, route, spreading factor and channel. One that has no way on rests.
    fn next_hop(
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
            .map(|ward| self.router(now).repeaters(ward))
            .unwrap_or_default();
        let repeaters_channel = (!repeaters.is_empty()).then_some(channels::COMMON);
        let mut entry = Entry { packet: held.packet.clone(), candidates: Vec::new(), repeaters };
        entry.packet.congestion = self.mark(now, &entry.packet);
        if let Way::Broadcast(channel, sf) = held.way {
            return Some((entry, None, sf, channel.or(repeaters_channel)));
        }
        let Some(mut route) = self.route(now, held) else {
            let rest =
                if held.packet.class == Class::Expedited { CANDIDATE_SLOT * 4 } else { BACKPRESSURE_WAIT };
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
                let channel = if is_likely_trade == held.tries.is_multiple_of(2) {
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
        let goals = self.home_relay_for(held).map_or_else(|| self.goals_of(packet), |relay| [relay].into());
        let within_crowd = Route {
            candidates: [self.site].into(),
            sf: self.listens,
            chance: 1.0,
            goal: self.site,
            level: 0,
            congestion: 0.0,
            delay_s: 0.0,
        };
        if goals.contains(&self.site) {
            return (!self.is_relay()).then_some(within_crowd);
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
        let is_held_back = match packet.class {
            _ if packet.port == Port::Location => false,
            Class::Expedited => false,
            Class::Standard if is_own && route.level >= STANDARD_LEVEL_MAX => true,
            Class::Bulk if is_own && route.level >= BULK_LEVEL_MAX => true,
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

    fn choose_tuning(&mut self, draft: &Draft) -> Tuning {
        let sf = draft.sf;
        // An ack for a handset rides if the frame can as well go on the common channel.
        let for_ack =
            self.acks.iter().find(|owed| owed.sendings == 0 && owed.sf == sf && owed.channel.is_some());
        let channel = draft.channel.or(for_ack.filter(|_| self.is_relay()).and_then(|owed| owed.channel));
        let channel = channel.or(self
            .access
            .tuning()
            .filter(|it| it.sf == sf && it.channel != channels::COMMON)
            .map(|it| it.channel));
        let channel = channel.unwrap_or_else(|| {
            let named = draft.frame.entries.iter().find_map(|entry| entry.candidates.first().copied());
            let to = named.or(self.acks.most_urgent().map(|owed| owed.to)).unwrap_or(self.site);
            channels::for_relay(
                &self.atlas,
                self.site,
                to,
                sf as usize - SpreadingFactor::Sf7 as usize,
                &mut self.dice,
            )
        });
        Tuning { channel, sf }
    }

    fn add_acks_and_report(&mut self, now: Time, draft: &mut Draft, tuning: Tuning) {
        let (headroom, bits_max) = (self.airtime.headroom(now), 8 * self.atlas.band().max_frame_bytes);
        let fits = |network: &Self, frame: &Frame| {
            let bits = frame.bits(&network.atlas);
            bits <= bits_max && network.airtime_of(tuning.sf, bits) <= headroom
        };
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

    /// Pays for the frame, and starts to wait for its acks.
    fn commit(&mut self, now: Time, draft: Draft, tuning: Tuning) -> Command {
        let Draft { frame, packets, .. } = draft;
        let bytes = frame.seal(&self.atlas);
        let airtime = self.atlas.band().time_on_air(tuning.sf, bytes.len());
        let ends = now + radio::TURNAROUND + airtime;
        let mut purposes = Vec::from([(Purpose::Acks, 2 * frame.acks.len() as u16)]);
        let (mut expedited_bytes, mut sent_once) = (0, Vec::new());
        for (index, route) in packets {
            let held = &self.queue.0[index];
            let weight = (held.packet.payload.len() + PACKET_HEADER_BYTES) as u16;
            purposes.push((if held.tries > 0 { Purpose::Retries } else { held.purpose }, weight));
            expedited_bytes += if held.packet.class == Class::Expedited { weight } else { 0 };
            let Some(route) = route else {
                sent_once.push(index);
                self.events.extend(held.key.map(crate::Event::Sent));
                continue;
            };
            if held.packet.class == Class::Expedited || !self.is_relay() {
                self.radio.listening_until = ends + CANDIDATE_SLOT * route.candidates.len() as u32;
            }
            let timeout = self.ack_timeout(now, held, &route);
            let overdue = ends + timeout.mul_f32(self.dice.random_range(1.0..1.3));
            if !self.is_relay() {
                let listens =
                    if self.atlas.is_relay(route.candidates[0]) { self.common_tuning() } else { tuning };
                self.radio.ack_window = Some((listens, overdue));
            }
            let held = &mut self.queue.0[index];
            let ack = AckId::of(held.id, self.site, held.packet.detours);
            held.sent.retain(|&other| other != ack);
            held.sent.push(ack);
            held.sent_at = now;
            held.last_route = Some(route.clone());
            (held.tries, held.ready, held.flight) = (held.tries + 1, overdue, Some(route));
        }
        sent_once.into_iter().rev().for_each(|index| _ = self.queue.0.remove(index));
        let next_ack =
            if self.is_relay() { self.radio.load.hold() } else { CANDIDATE_SLOT.mul_f32(self.dice.random()) };
        self.acks.note_sent(tuning, &frame.acks, ends + next_ack);
        if frame.report.is_some() {
            purposes.push((Purpose::Upkeep, 24));
            self.note_reported(now, tuning.channel);
        }
        if let Speaker::Handset { solicits: true, .. } = frame.speaker {
            purposes.push((Purpose::Upkeep, 8));
            self.note_solicited(ends, tuning.sf);
        }
        purposes.retain(|&(_, weight)| weight > 0);
        let weights: u16 = purposes.iter().map(|&(_, weight)| weight).sum();
        self.airtime.spend(now, airtime, f32::from(expedited_bytes) / f32::from(weights.max(1)));
        self.radio.busy_with = Some(Task::Sending);
        Command::Send(radio::Frame { tuning, bytes, purposes })
    }
}
