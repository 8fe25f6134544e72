//! How a relay is doing, for its keeper and for the steward.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::RelayId;
use harrow_mesh::{Contact, Trouble};
use harrow_steward::vitals::{Fault, OtherVersion, Symptoms};

use super::Relay;

/// A battery is low from under the first percentage until it has reached the second.
const BATTERY_LOW_PERCENT: (u8, u8) = (25, 30);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Gauge {
    #[default]
    Missing,
    Stale,
    Percent(u8),
}

#[derive(Default)]
pub(super) struct Battery {
    gauge: Gauge,
    is_low: bool,
}

impl Battery {
    pub fn percent(&self) -> Option<u8> {
        if let Gauge::Percent(percent) = self.gauge { Some(percent) } else { None }
    }
}

impl Relay {
    pub fn id(&self) -> RelayId {
        self.id
    }

    pub fn set_battery(&mut self, gauge: Gauge) {
        let least = if self.battery.is_low { BATTERY_LOW_PERCENT.1 } else { BATTERY_LOW_PERCENT.0 };
        self.battery = Battery { gauge, is_low: matches!(gauge, Gauge::Percent(percent) if percent < least) };
    }

    /// Takes its keeper's word that its disk is as it last left it, and is no older image.
    pub fn vouch_for_disk(&mut self, now: Time) {
        self.chassis.with_turn(now, |turn| self.witnesses.iter_mut().for_each(|it| it.vouch_for_disk(turn)));
    }

    pub fn battery_percent(&self) -> Option<u8> {
        self.battery.percent()
    }

    /// The relays that it has heard since its start.
    pub fn contacts(&self) -> &BTreeMap<RelayId, Contact> {
        self.chassis.mesh.contacts()
    }

    /// The share of its budget that it has used in the last window, and how many pieces wait.
    pub fn load(&self, now: Time) -> (f32, usize) {
        self.chassis.mesh.load(now)
    }

    pub(super) fn look_over(&self, now: Time) -> Vec<Trouble> {
        let mut troubles = self.chassis.mesh.troubles(now);
        if self.crier.as_ref().is_some_and(|crier| crier.is_unheard(now)) {
            Trouble::Unheard.explain(&mut troubles);
        }
        let waking = self.witnesses.iter().find_map(|witness| {
            let (sources, charter) = (witness.overdue_waking(now)?, self.chassis.atlas.charter());
            let name = |seat: usize| charter.relay_name(charter.ward(witness.ward()).seats[seat]).into();
            let awaited = witness.awaited().map(name).collect();
            Some(Trouble::NotVoting { awaited, forgetful: sources.heard - sources.sound })
        });
        let doubted = BTreeSet::from_iter(self.witnesses.iter().flat_map(|it| it.overdue_doubts(now)));
        let payers = Vec::from_iter(doubted.into_iter().map(|it| self.charter().member(it).name.into()));
        let others = [
            (!payers.is_empty()).then_some(Trouble::InDoubt { payers }),
            (self.chassis.atlas.charter().relay(self.id).key != self.key).then_some(Trouble::Replaced),
            waking.clone(),
            (waking.is_none() && self.is_missing_records()).then_some(Trouble::CatchingUp),
            self.battery_percent()
                .filter(|_| self.battery.is_low)
                .map(|percent| Trouble::BatteryLow { percent }),
            (self.battery.gauge == Gauge::Stale).then_some(Trouble::GaugeStale),
        ];
        troubles.extend(others.into_iter().flatten());
        troubles
    }

    pub(super) fn check_health(&mut self, now: Time) {
        if self.crier.as_ref().is_none_or(|crier| now < crier.health_due()) {
            return;
        }
        let faults = self.look_over(now).into_iter().filter_map(|trouble| match trouble {
            Trouble::Deaf => Some(Fault::Deaf),
            Trouble::NotVoting { .. } => Some(Fault::NotVoting),
            Trouble::InDoubt { .. } => Some(Fault::InDoubt),
            Trouble::BatteryLow { .. } => Some(Fault::BatteryLow),
            Trouble::GaugeStale => Some(Fault::GaugeStale),
            _ => None,
        });
        let other_version = |(site, is_relay, is_newer)| OtherVersion { site, is_relay, is_newer };
        let other_versions = self.chassis.mesh.other_versions(now).map(other_version).collect();
        let own = Symptoms { faults: faults.collect(), other_versions, ..Symptoms::default() };
        let contacts = self.contacts().clone();
        if let Some(crier) = &mut self.crier {
            let overheard = |relay| contacts.get(&relay).map(|contact| contact.heard_at);
            self.chassis.with_turn(now, |turn| crier.check_health(turn, own, overheard));
        }
    }
}
