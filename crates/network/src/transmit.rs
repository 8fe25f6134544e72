//! What a node's radio does next: listen, sense, or send a frame.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::{self, Answer, Command, Portion, Purpose, SpreadingFactor, Tuning};
use harrow_charter::parcel::{Channel, Class};
use rand::Rng;

use crate::Network;
use crate::draft::{Draft, PACKET_HEADER_BYTES};
use crate::link::access::Step;
use crate::link::channels;
use crate::params::CANDIDATE_SLOT;
use crate::wire::{AckId, Load, Speaker};

pub struct Radio {
    pub started_at: Time,
    /// What a relay last said of itself.
    pub load: Load,
    busy_with: Option<Task>,
    tuned_to: Option<Tuning>,
    /// Where a handset listens for an ack, and until when.
    ack_window: Option<(Tuning, Time)>,
    /// A radio is deaf while it sends, so it sends nothing while a prompt ack may be coming.
    pub listening_until: Time,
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

    pub fn wake_by(&mut self, time: Time) {
        self.wake = Some(self.wake.map_or(time, |wake| wake.min(time)));
    }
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
            .chain(self.location.due)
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

    /// Pays for the frame, and starts to wait for its acks.
    fn commit(&mut self, now: Time, draft: Draft, tuning: Tuning) -> Command {
        let Draft { frame, packets, .. } = draft;
        let bytes = frame.seal(&self.atlas);
        let airtime = self.atlas.band().time_on_air(tuning.sf, bytes.len());
        crate::probe::sent(self, &frame, &packets, tuning, airtime); // PROBE
        crate::probe_texts::sent(self, &frame, &packets, tuning, airtime); // PROBE
        let ends = now + radio::TURNAROUND + airtime;
        let mut purposes = Vec::from_iter(frame.acks.iter().map(|ack| self.acks.portion(ack)));
        let (mut expedited_bytes, mut sent_once) = (0, Vec::new());
        for (index, route) in packets {
            let held = &self.queue.0[index];
            let weight = (held.packet.payload.len() + PACKET_HEADER_BYTES) as u16;
            purposes.push(held.portion(weight));
            expedited_bytes += if held.packet.class == Class::Expedited { weight } else { 0 };
            let Some(route) = route else {
                sent_once.push(index);
                self.events.extend(held.key.map(crate::Event::Sent));
                continue;
            };
            if held.packet.class == Class::Expedited || !self.is_relay() {
                let slots = route.candidates.len() as u32
                    + if held.packet.class == Class::Expedited {
                        harrow_base::knob(20, 2.0) as u32
                    } else {
                        0
                    };
                self.radio.listening_until = ends + CANDIDATE_SLOT * slots;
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
        if let Some(report) = &frame.report {
            let links: usize = report.advertisements.iter().map(|it| 2 + it.offsets_db.len()).sum();
            purposes.push(Portion::overhead(Purpose::Routing, 24 + links as u16));
            self.note_reported(now, report, tuning.channel);
        }
        if let Speaker::Handset { solicits: true, .. } = frame.speaker {
            purposes.push(Portion::overhead(Purpose::Routing, 8));
            self.note_solicited(ends, tuning.sf);
        }
        let weights: u16 = purposes.iter().map(|portion| portion.bytes).sum();
        self.airtime.spend(now, airtime, f32::from(expedited_bytes) / f32::from(weights.max(1)));
        self.radio.busy_with = Some(Task::Sending);
        Command::Send(radio::Frame { tuning, bytes, purposes })
    }
}
