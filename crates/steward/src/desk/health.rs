//! Which relays are alive, and what is wrong with them, from their alarms and reports.
//!
//! A relay is silent if a neighbour's [watchdog](crate::watchdog) says so, or if it does not answer the desk though the
//! valley is idle. Its own answer outweighs both. It may have been its neighbours' only watcher, or their only way to
//! the desk, so they are asked too.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, RelayId, Urgency};
use harrow_payments::Turn;

use super::own_relay;
use super::reports::Reports;
use crate::message::{Alarm, Message};
use crate::parameters::health::*;
use crate::tree::Tree;
use crate::vitals::Symptoms;

const SYMPTOMS: Table<RelayId, Symptoms> = Table::new(0x83);

pub struct Health {
    symptoms: BTreeMap<RelayId, Symptoms>,
    /// The date of each relay's last alarm, and that at which each was last said to be silent.
    alarmed: BTreeMap<RelayId, Time>,
    accused: BTreeMap<RelayId, Time>,
    /// Those whose neighbours have been asked because of them.
    suspects: BTreeSet<RelayId>,
    /// When to ask the relays that have no watcher left.
    pub due: Option<Time>,
}

impl Health {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        let (alarmed, accused, suspects, due) = Default::default();
        Ok(Self { symptoms: SYMPTOMS.load(disk)?, alarmed, accused, suspects, due })
    }

    pub fn hear_alarm(
        &mut self,
        turn: &mut Turn,
        reports: &mut Reports,
        secret: &Secret,
        from: RelayId,
        (alarm, tag): (&Alarm, u32),
    ) {
        let (key, today) = (&turn.charter.relay(from).key, turn.date());
        let is_fresh = |date_s: u64| date_s.abs_diff(today.as_secs()) <= ALARM_AGE_MAX.as_secs();
        let last_s = self.alarmed.get(&from).map(|date| date.as_secs()).filter(|&it| is_fresh(it));
        if is_fresh(alarm.date_s) && last_s < Some(alarm.date_s) && tag == alarm.tag(secret, key) {
            self.alarmed.insert(from, Time::from_secs(alarm.date_s));
            let acknowledgement = Message::AlarmHeard { tag: alarm.acknowledgement(secret, key) };
            acknowledgement.send(turn, Address::Relay(from), Urgency::Payment);
            if reports.awaits(from) || self.symptoms_of(from).faults != alarm.symptoms.faults {
                reports.ask_now(turn, from);
            }
            self.note(turn, reports, from, alarm.symptoms.clone());
        }
    }

    /// The report answers a question of that date, and says nothing against an alarm that is later.
    pub fn hear_report(
        &mut self,
        turn: &mut Turn,
        reports: &mut Reports,
        from: RelayId,
        asked: Time,
        symptoms: &Symptoms,
    ) {
        let today = turn.date();
        let is_outdated_by = |date: Option<&Time>| date.is_some_and(|&date| asked < date && date <= today);
        if !is_outdated_by(self.alarmed.get(&from)) {
            self.note(turn, reports, from, symptoms.clone());
        }
        if is_outdated_by(self.accused.get(&from)) {
            return reports.ask_now(turn, from);
        }
        for (watcher, symptoms) in &mut self.symptoms {
            if symptoms.silent.remove(&from) {
                SYMPTOMS.put(turn.writes(), watcher, symptoms);
            }
        }
    }

    fn note(&mut self, turn: &mut Turn, reports: &mut Reports, from: RelayId, symptoms: Symptoms) {
        let known = self.symptoms.entry(from).or_default();
        if *known != symptoms {
            for &accused in symptoms.silent.difference(&known.silent) {
                self.accused.insert(accused, turn.date());
                reports.doubt(turn, accused);
            }
            known.silent.difference(&symptoms.silent).for_each(|&back| reports.ask_now(turn, back));
            SYMPTOMS.put(turn.writes(), &from, &symptoms);
            *known = symptoms;
        }
    }

    /// Asks the relays that the latest news puts in doubt.
    pub fn review(&mut self, turn: &mut Turn, reports: &mut Reports) {
        let is_suspect = |&it: &RelayId| self.is_accused(it) || reports.asked_in_vain(it) >= VAIN_TO_SUSPECT;
        let suspects = BTreeSet::from_iter(turn.charter.relays_in_service().filter(is_suspect));
        let is_due = self.due.take_if(|due| *due <= turn.now).is_some();
        if suspects == self.suspects && !is_due {
            return;
        }
        let (tree, desk) = (Tree::new(turn.charter), own_relay(turn.charter));
        let is_unwatched = |relay| tree.neighbours(relay).iter().all(|it| suspects.contains(it));
        let mut doubted =
            BTreeSet::from_iter(turn.charter.relays_in_service().filter(|&it| is_due && is_unwatched(it)));
        for &new in suspects.difference(&self.suspects) {
            doubted.extend(tree.neighbours(new));
            // Two side by side suggest a power cut or a partition, whose extent one step at a time would take hours to find.
            if tree.neighbours(new).iter().any(|it| suspects.contains(it)) {
                doubted.extend(tree.subtree(new, desk));
            }
        }
        doubted.retain(|&relay| !suspects.contains(&relay) && !reports.awaits(relay));
        // Those that failed together may be back together.
        let around_recovered = self.suspects.difference(&suspects).flat_map(|&back| tree.neighbours(back));
        doubted.extend(around_recovered.filter(|it| suspects.contains(it)));
        doubted.into_iter().for_each(|relay| reports.ask_now(turn, relay));
        self.due = self.due.or(Some(turn.now + UNWATCHED_GAP)).filter(|_| !suspects.is_empty());
        self.suspects = suspects;
    }

    fn is_accused(&self, relay: RelayId) -> bool {
        self.symptoms.values().any(|symptoms| symptoms.silent.contains(&relay))
    }

    pub fn is_silent(&self, reports: &Reports, relay: RelayId) -> bool {
        self.is_accused(relay) || reports.asked_in_vain(relay) >= VAIN_TO_CONCLUDE
    }

    pub fn symptoms_of(&self, relay: RelayId) -> Symptoms {
        self.symptoms.get(&relay).cloned().unwrap_or_default()
    }

    /// What a replaced relay said does not go for its successor.
    pub fn forget(&mut self, turn: &mut Turn, relay: RelayId) {
        self.symptoms.remove(&relay);
        SYMPTOMS.remove(turn.writes(), &relay);
    }
}
