//! What each of a scenario's events, and each prank, does to the world.

use std::sync::Arc;

use harrow_air::RadioId;
use harrow_base::{Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Amount, Charter, RelayId};
use harrow_node::{Atlas, Handset, Node, Trouble};
use harrow_scenario::{Action, NodeId, Part, Seen};
use rand::Rng;

use super::Simulation;
use crate::marks::MarkMemory;
use crate::mischief::Prank;
use crate::station::Machine;
use crate::{Happening, Watcher};

impl<W: Watcher> Simulation<'_, W> {
    pub(super) fn play_event(&mut self) {
        let action = &self.scenario.events[self.events_played].action;
        self.events_played += 1;
        self.last_business = self.now;
        if let Some(id) = action.node().filter(|_| !matches!(action, Action::Request(..) | Action::Move(..)))
        {
            self.cut_checks_short(id);
        }
        self.watcher.watch(self.now, action.node(), Happening::Played(action));
        match *action {
            Action::Request(id, ref request) => {
                let request = self.name_sale(request);
                self.stations[id.index()].waiting.push_back(request);
                self.key_in(id);
            }
            Action::Move(id, site) => self.medium.carry(self.now, RadioId(id.0), site),
            Action::Off(id) => self.switch_off(id),
            Action::On(id) | Action::Recover(id) | Action::Clone(id) => self.switch_on(id, Start::Restart),
            Action::Clock(id, error_s) => {
                let station = &mut self.stations[id.index()];
                station.crystal = self.scenario.clock(id, self.now, error_s);
                station.mark.iter_mut().filter(|_| self.now > Time::ZERO).for_each(MarkMemory::blank);
            }
            Action::Pause(id) => {
                self.stations[id.index()].is_paused = self.stations[id.index()].machine.is_some();
                self.medium.pause(RadioId(id.0));
            }
            Action::Resume(id) if self.stations[id.index()].is_paused => self.switch_on(id, Start::Restart),
            Action::Resume(_) => {}
            Action::Backup(id) => self.stations[id.index()].backup = self.stations[id.index()].disk.clone(),
            Action::Restore(id) => self.stations[id.index()].disk = self.stations[id.index()].backup.clone(),
            Action::Wipe(id) | Action::Destroy(id) => {
                self.switch_off(id);
                let station = &mut self.stations[id.index()];
                station.disk.clear();
                let is_gone = matches!(action, Action::Destroy(_));
                station.mark.iter_mut().filter(|_| is_gone).for_each(MarkMemory::blank);
                let texts =
                    self.scenario.events[..self.events_played].iter().filter_map(|it| match &it.action {
                        Action::Request(node, request @ harrow_node::Request::Text(text, _))
                            if *node == id =>
                        {
                            (!station.waiting.contains(request)).then_some(*text)
                        }
                        _ => None,
                    });
                station.old_texts = texts.collect();
            }
            Action::Lie(id) => {
                self.stations[id.index()].start_lying();
                self.drive(id);
            }
            Action::Cut(ref sites) => self.medium.cut(sites),
            Action::Fade(db) => self.medium.fade(db),
            Action::Audit => {
                let audit = self.audit();
                self.record.history.push((self.now, audit));
            }
        }
    }

    pub(super) fn play_prank(&mut self) {
        let (_, id, prank) = self.mischief.pranks[self.pranks_played];
        self.pranks_played += 1;
        self.watcher.watch(self.now, Some(id), Happening::Pranked(prank));
        let station = &mut self.stations[id.index()];
        match prank {
            Prank::Trip(trip) => station.trip = Some(trip),
            Prank::Reboot => {
                self.switch_off(id);
                self.switch_on(id, Start::Restart);
            }
            Prank::Damage => station.damage_disk(),
            Prank::LieAboutTime(seconds) => station.lie_about_time(seconds),
            Prank::Skew(seconds) => station.extra_skew_s = seconds,
            Prank::Task(task) => self.play_task(id, task),
            Prank::Look => self.look(id),
            Prank::Refresh => self.press(id, Handset::refresh_charter),
            Prank::CallRoll(member) => self.press(id, |handset, now| handset.call_roll(member, now)),
            Prank::AskAsGuest(member, relay) => {
                let secret = Secret::from_seed(&self.scenario.member_seed(member));
                self.press(id, |handset, now| {
                    handset.ask_as_guest(now, member, secret, Address::Relay(relay))
                });
            }
            Prank::Vouch => self.vouch(id),
            Prank::VouchIfInDoubt => self.vouch_if_in_doubt(id),
            Prank::Refit => self.refit(id),
            Prank::Sell(offer) => self.sell(id, offer),
            Prank::Refund { seller, customer } => self.refund(id, seller, customer),
        }
    }

    pub(super) fn look(&mut self, id: NodeId) {
        let Part::Handset(handset) = self.scenario.node(id).part else { return };
        for &member in self.scenario.charter.handset(handset).members {
            self.press(id, |handset, now| handset.note_balance_shown(member, now));
        }
    }

    /// A ward with three relays awake needs nobody's word. Nor does one with six that run, were never wiped, and have not
    /// found that they were put back.
    fn vouch(&mut self, id: NodeId) {
        let is_awake = |&&seat: &&NodeId| self.relay(seat).is_some_and(|it| it.is_awake());
        let played = &self.scenario.events[..self.events_played];
        let was_wiped =
            |seat| played.iter().any(|it| matches!(it.action, Action::Wipe(node) if node == seat));
        // A damaged disk is wiped as its relay starts.
        let pranks = &self.mischief.pranks[..self.pranks_played];
        let was_damaged =
            |seat| pranks.iter().any(|it| matches!(*it, (_, node, Prank::Damage) if node == seat));
        let remembers = |seat| self.relay(seat).is_some_and(|it| it.is_awake() || !it.is_missing_records());
        let is_sound = |&&seat: &&NodeId| remembers(seat) && !was_wiped(seat) && !was_damaged(seat);
        let mut wards = self.scenario.charter.wards.iter().map(|ward| ward.seats.map(NodeId::from));
        let is_needed = wards.any(|seats| {
            seats.contains(&id)
                && seats.iter().filter(is_awake).count() < 3
                && seats.iter().filter(is_sound).count() < 6
        });
        let station = &mut self.stations[id.index()];
        let clock = station.clock(self.now);
        if let Some(Machine::Relay(relay)) = station.running().filter(|_| is_needed) {
            relay.vouch_for_disk(clock);
            self.drive(id);
        }
    }

    fn vouch_if_in_doubt(&mut self, id: NodeId) {
        let station = &mut self.stations[id.index()];
        let clock = station.clock(self.now);
        if let Some(Machine::Relay(relay)) = station.running()
            && relay.troubles(clock).iter().any(|it| matches!(it, Trouble::InDoubt { .. }))
        {
            relay.vouch_for_disk(clock);
            self.drive(id);
        }
    }

    pub(super) fn play_echo(&mut self) {
        if let Some((_, (sender, frame, mut receptions))) = self.echoes.pop_first() {
            self.deliver(sender, &frame, &mut receptions);
        }
    }

    /// Starts a node that is off, or wakes one that is paused.
    pub(super) fn switch_on(&mut self, id: NodeId, start: Start) {
        // A handset that is nobody's has no key to start with.
        if let Part::Handset(handset) = self.scenario.node(id).part
            && self.scenario.charter.handset(handset).members.is_empty()
        {
            return;
        }
        let atlas = if self.mischief.cheats.contains(&id) {
            doctored(&self.scenario.charter)
        } else {
            self.atlas.clone()
        };
        let station = &mut self.stations[id.index()];
        // Nor can one start for which no room has been made yet.
        if let Part::Handset(handset) = self.scenario.node(id).part
            && handset.index() >= station.own_atlas.as_ref().unwrap_or(&atlas).charter().handsets.len()
        {
            return;
        }
        station.heirs_seed = self.mischief.heir.filter(|&(heir, _)| heir == id).map(|(_, seed)| seed);
        station.is_paused = false;
        if station.machine.is_none() {
            let start = match &station.mark {
                Some(mark) if start == Start::Restart => {
                    mark.admit(&mut station.disk, self.scenario.is_relay(id))
                }
                _ => start,
            };
            self.watcher.watch(self.now, Some(id), Happening::Started(start));
            let (is_damaged, start) = (station.is_damaged(), (start, self.dice.random()));
            match station.boot(self.scenario, id, &atlas, start, self.now) {
                Ok(()) if is_damaged => {
                    self.trouble(id, "a node did not notice that its disk was damaged".into())
                }
                Err(damaged) if !is_damaged => {
                    self.trouble(id, format!("a node could not read what it wrote: {damaged}"))
                }
                _ => {}
            }
        }
        if self.mischief.cheats_skip_claims && self.mischief.cheats.contains(&id) {
            self.stations[id.index()].skip_claims();
        }
        self.medium.switch_on(self.now, RadioId(id.0));
        self.drive(id);
        self.key_in(id);
    }

    pub(super) fn switch_off(&mut self, id: NodeId) {
        let station = &mut self.stations[id.index()];
        (station.machine, station.is_paused, station.trip) = (None, false, None);
        self.medium.switch_off(RadioId(id.0));
    }

    pub(super) fn audit(&mut self) -> Seen {
        let charter = self.atlas.charter();
        let disks = (0..charter.relays.len()).map(|relay| (RelayId::at(relay), &self.stations[relay].disk));
        let audit = harrow_node::audit(charter, &*self.verifier, disks);
        for finding in audit.findings {
            self.troubles.add(self.now, "the audit", finding);
        }
        Seen::Audit(audit.balances)
    }
}

fn doctored(charter: &Charter) -> Arc<Atlas> {
    let mut charter = charter.clone();
    for index in 0..charter.members.len() {
        let member = charter.members.at_mut(index);
        member.credit_limit = Amount::try_from(1 << 52).expect("it is below 2^53");
    }
    Arc::new(Atlas::new(Arc::new(charter)))
}
