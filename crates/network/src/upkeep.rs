//! The network's own traffic: load reports and beacons, and what a node learns from any frame.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf8, Sf9, Sf10};
use harrow_base::radio::{Heard, Tuning};
use harrow_base::{Dice, Duration, Time};
use harrow_charter::SiteId;
use harrow_charter::parcel::Channel;
use rand::Rng;

use crate::link::channels;
use crate::link::estimator::Estimator;
use crate::link::hop::Radios;
use crate::params::{ADVERTISERS_MAX, BEACON_GAP, LOCATION_SETTLING, REPORT_GAP, SILENCE_MAX};
use crate::queue::Way;
use crate::wire::{Frame, Load, Report, Speaker};
use crate::{Network, Role};

/// A handset that has lost the relays asks for a beacon at each of these in turn, and stays at the one answered.
const SOLICITATIONS: [SpreadingFactor; 6] = [Sf7, Sf7, Sf8, Sf9, Sf10, Sf10];
const SOLICITATION_WAIT: Duration = Duration::from_secs(4);
/// Relays answer within this, those that heard best first.
const ANSWER_SPREAD: Duration = Duration::from_secs(2);
/// The least time between two answers at one spreading factor, and between two rounds of asking.
const ANSWER_GAP: Duration = Duration::from_secs(20);
const SOLICITATION_GAP: Duration = Duration::from_secs(60);
/// A neighbour that is heard this often, and has been silent for three beacons, seems to be down.
const SURELY_HEARD: f32 = 0.85;

pub struct Upkeep {
    /// A relay's.
    reported_at: Time,
    reported_to_market_at: Time,
    beacon: (Time, SpreadingFactor),
    answered_at: [Option<Time>; 4],
    advertised: usize,
    /// A handset's.
    relay_heard_at: Option<Time>,
    solicited_at: Option<Time>,
    solicitation: (Time, usize),
}

impl Upkeep {
    pub fn new(now: Time, role: Role, dice: &mut Dice) -> Self {
        let silence = if let Role::Guest(_) = role {
            Duration::ZERO
        } else {
            SILENCE_MAX.mul_f32(dice.random_range(1.0..1.3))
        };
        Self {
            reported_at: now,
            reported_to_market_at: now,
            beacon: (now + BEACON_GAP.mul_f32(dice.random()), Sf7),
            answered_at: [None; 4],
            advertised: 0,
            relay_heard_at: None,
            solicited_at: None,
            solicitation: (now + silence, 0),
        }
    }

    /// A packet has found no next hop. If no relay has been heard lately either, the handset may have moved.
    pub fn note_failure(&mut self, now: Time) {
        let is_old = |at: Option<Time>| at.is_none_or(|at| now.since(at) > SOLICITATION_GAP);
        if is_old(self.relay_heard_at) && is_old(self.solicited_at) {
            self.solicitation = (now, 0);
        }
    }
}

impl Network {
    /// Says whether that leaves the node anything to do.
    pub(crate) fn learn_from(&mut self, now: Time, frame: &Frame, heard: &Heard) -> bool {
        let mut is_stirred = false;
        let was_hearing_market = self.hears_market(now);
        if let Some(home) = self.home {
            let measured_db = || self.links.snr_db(frame.site, self.atlas.snr_db(frame.site, self.site));
            let site =
                self.locator.note_frame(&self.atlas, now, (self.site, home), frame.site, heard, measured_db);
            is_stirred = site != self.site;
            if is_stirred {
                self.move_to(now, site);
            }
        }
        if self.atlas.is_market(frame.site) && self.atlas.is_in_earshot(self.site, frame.site) {
            self.market_heard_at = Some(now);
            is_stirred |= !was_hearing_market;
        }
        self.note_market(now, frame);
        match frame.speaker {
            Speaker::Relay(load) => {
                self.measure_frame(now, frame.site, heard);
                self.view.note_load(now, frame.site, load, 0.0);
                if let Some(report) = &frame.report {
                    self.view.note_report(&self.atlas, now, self.site, frame.site, report);
                    for advertisement in &report.advertisements {
                        self.link_state.note(&self.atlas, now, self.site, advertisement);
                    }
                    self.measure_silence(now);
                    let airtime = self.atlas.band().time_on_air(heard.tuning.sf, heard.bytes.len());
                    self.clock.note_report(now - airtime, frame.site, report.date);
                }
                is_stirred |= self.clock.note_relay(now);
                // A beacon that was lost by chance must not leave a handset deaf to its crowd, which listens at SF7.
                if self.listens != Sf7
                    && heard.snr_db >= Sf7.snr_floor_db() + 2.0 * self.atlas.band().fading_db
                {
                    (self.listens, is_stirred) = (Sf7, true);
                }
                is_stirred |= self.note_relay(now, frame.report.is_some(), heard.tuning);
            }
            Speaker::Handset { listens, solicits } if self.is_relay() => {
                if solicits {
                    self.answer_solicitation(now, heard);
                    is_stirred = true;
                } else {
                    self.measure_frame(now, frame.site, heard);
                    self.links.note_listening(frame.site, listens);
                }
            }
            // A handset on another channel cannot hear relays, and is not lost while it hears its own crowd.
            Speaker::Handset { .. } if self.channel != Channel::Common => {
                self.upkeep.solicitation.0 = self.upkeep.solicitation.0.max(now + BEACON_GAP);
            }
            Speaker::Handset { solicits: false, .. } if frame.site != self.site => {
                self.measure_frame(now, frame.site, heard);
            }
            Speaker::Handset { .. } => {}
        }
        is_stirred
    }

    /// Whether a frame from a market in earshot was heard lately.
    pub fn hears_market(&self, now: Time) -> bool {
        self.market_heard_at.is_some_and(|at| now.since(at) < crate::params::MARKET_SILENCE)
    }

    fn note_relay(&mut self, now: Time, is_beacon: bool, tuning: Tuning) -> bool {
        let upkeep = &mut self.upkeep;
        if let Role::Relay(_) = self.role {
            // Another has answered the handset that asked.
            if is_beacon
                && upkeep.beacon.1 == tuning.sf
                && upkeep.beacon.0 < upkeep.reported_at + BEACON_GAP / 2
            {
                upkeep.beacon = (upkeep.reported_at + BEACON_GAP, Sf7);
            }
            return false;
        }
        let is_first = upkeep.relay_heard_at.replace(now).is_none();
        let was_lost = upkeep.solicitation.1 > 0;
        upkeep.solicitation = (now + SILENCE_MAX + SILENCE_MAX.mul_f32(0.3 * self.dice.random::<f32>()), 0);
        if is_first {
            self.location.due = Some(now + LOCATION_SETTLING.mul_f32(self.dice.random_range(1.0..4.0)));
        }
        if was_lost {
            self.wake_all(now);
        }
        is_first || was_lost
    }

    fn answer_solicitation(&mut self, now: Time, heard: &Heard) {
        let sf = heard.tuning.sf;
        let answered_at = &mut self.upkeep.answered_at[sf as usize - Sf7 as usize];
        if answered_at.is_none_or(|at| now.since(at) > ANSWER_GAP) {
            *answered_at = Some(now);
            let faintness = (1.0 - (heard.snr_db - sf.snr_floor_db()) / 20.0).clamp(0.0, 1.0);
            self.upkeep.beacon =
                (now + ANSWER_SPREAD.mul_f32(0.8 * faintness + 0.2 * self.dice.random::<f32>()), sf);
        }
    }

    fn move_to(&mut self, now: Time, site: SiteId) {
        if !self.atlas.is_in_earshot(self.site, site) {
            self.links = Estimator::default();
            self.wake_all(now);
        }
        self.site = site;
        self.location.due = Some(now + LOCATION_SETTLING);
    }

    fn wake_all(&mut self, now: Time) {
        for held in self.queue.0.iter_mut().filter(|held| held.way == Way::Routed) {
            (held.tries, held.flight, held.ready) = (0, None, now);
        }
    }

    /// Whether this is a relay, and a close neighbour has fallen silent or stopped answering. If others still hear
    /// from it, only the link is bad.
    pub(crate) fn has_lost_neighbour(&self, now: Time, relay: SiteId) -> bool {
        let heard_at = self.links.heard_at(relay).unwrap_or(self.radio.started_at);
        let is_silent = now.since(heard_at) > BEACON_GAP * 3 || self.links.has_stopped_answering(now, relay);
        let is_vouched_for = |at: Time| at > heard_at + BEACON_GAP;
        if !self.is_relay() || !is_silent || self.link_state.issued_at(relay).is_some_and(is_vouched_for) {
            return false;
        }
        // Its silence has lowered the link's estimate. Word of one of the nearest would have come by now, if it were up.
        let surveyed_db = self.atlas.snr_db(relay, self.site);
        let is_near =
            self.atlas.reported_by(self.site).iter().take(ADVERTISERS_MAX / 2).any(|&it| relay == it.into());
        let was_missed = is_near && now.since(heard_at) > BEACON_GAP * 12;
        let snr_db =
            self.links.snr_db(relay, surveyed_db).max(if was_missed { surveyed_db } else { f32::MIN });
        Radios::Relay.chance(self.atlas.band(), snr_db, Sf7) >= SURELY_HEARD
    }

    /// What this node would tell others of a relay.
    pub(crate) fn load_of(&self, now: Time, relay: SiteId) -> Option<Load> {
        if self.has_lost_neighbour(now, relay) { Some(Load::DOWN) } else { self.view.load(now, relay) }
    }

    pub(crate) fn is_report_due(&self, now: Time) -> bool {
        self.is_relay() && now.since(self.upkeep.reported_at) >= REPORT_GAP
    }

    pub(crate) fn report(&mut self, now: Time) -> Report {
        let relays = self.atlas.reported_by(self.site);
        let loads: Vec<_> = relays.iter().map(|&relay| self.load_of(now, relay.into())).collect();
        for (&relay, _) in relays.iter().zip(&loads).filter(|(_, load)| **load == Some(Load::DOWN)) {
            if self.view.load(now, relay.into()) != Some(Load::DOWN) {
                self.view.note_load(now, relay.into(), Load::DOWN, 0.0);
            }
        }
        Report {
            date: self.clock.date(now),
            to_market: self.load_to_market(now),
            loads,
            advertisements: self.advertisements(now, self.upkeep.advertised),
        }
    }

    /// A relay beside a market also reports on the trade channel, since most of those there hear no other.
    pub(crate) fn owes_market_a_report(&self, now: Time) -> bool {
        self.is_relay()
            && self.hears_market(now)
            && now.since(self.upkeep.reported_to_market_at) >= REPORT_GAP
    }

    pub(crate) fn note_reported(&mut self, now: Time, report: &Report, channel: u8) {
        self.upkeep.advertised += report.advertisements.len();
        if channel == channels::number(&self.atlas, Channel::Trade) {
            self.upkeep.reported_to_market_at = now;
        }
        if channel != channels::COMMON {
            return;
        }
        self.upkeep.reported_at = now;
        self.upkeep.beacon = (now + BEACON_GAP.mul_f32(self.dice.random_range(0.8..1.0)), Sf7);
    }

    /// When a relay's next beacon, or a handset's next solicitation, is due, and at what spreading factor.
    pub(crate) fn next_beacon(&self) -> (Time, SpreadingFactor) {
        let (due, step) = self.upkeep.solicitation;
        if self.is_relay() {
            self.upkeep.beacon
        } else if self.clock.ask_due() < due {
            (self.clock.ask_due(), self.listens)
        } else {
            (due, SOLICITATIONS.get(step).copied().unwrap_or(Sf7))
        }
    }

    pub(crate) fn note_solicited(&mut self, now: Time, sf: SpreadingFactor) {
        if self.clock.ask_due() < self.upkeep.solicitation.0 {
            return self.clock.note_asked(now, self.dice.random());
        }
        let step = self.upkeep.solicitation.1 % (SOLICITATIONS.len() + 1);
        let wait = if step < SOLICITATIONS.len() { SOLICITATION_WAIT } else { SILENCE_MAX };
        self.upkeep.solicitation =
            (now + wait.mul_f32(self.dice.random_range(1.0..1.3)), step % SOLICITATIONS.len() + 1);
        (self.upkeep.solicited_at, self.listens) = (Some(now), sf);
    }
}
