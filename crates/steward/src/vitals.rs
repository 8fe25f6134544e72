//! The state of a relay's machine, which comes with each of its reports. No rule rests on it.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{RelayId, SiteId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vitals {
    /// `None` if the machine has no battery gauge.
    pub battery_percent: Option<u8>,
    /// What its clock read when it answered.
    pub clock_s: u64,
    /// Of its software: major, minor and patch.
    pub version: [u16; 3],
}

impl Vitals {
    pub(crate) fn own(now: Time, battery_percent: Option<u8>) -> Self {
        Self { battery_percent, clock_s: now.as_secs(), version: own_version() }
    }
}

/// What a relay finds wrong with itself and around it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Symptoms {
    pub faults: BTreeSet<Fault>,
    /// The neighbours that it watches, and that neither speak nor answer.
    pub silent: BTreeSet<RelayId>,
    pub other_versions: Vec<OtherVersion>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fault {
    Deaf,
    NotVoting,
    BatteryLow,
    GaugeStale,
    InDoubt,
}

/// A node in earshot that speaks another version of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OtherVersion {
    pub site: SiteId,
    pub is_relay: bool,
    pub is_newer: bool,
}

pub fn own_version() -> [u16; 3] {
    [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")]
        .map(|part| part.parse().expect("a version is made of small numbers"))
}

/// Vitals as the desk keeps them, with its own times of asking and of hearing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub vitals: Vitals,
    pub asked_s: u64,
    pub heard_s: u64,
}

impl Sample {
    /// The least and the most by which the relay's clock can be ahead of the desk's. As in NTP, the relay read
    /// its clock at some moment between the question and the answer, and nobody knows which.
    pub fn clock_ahead_s(&self) -> [i64; 2] {
        let ahead_of = |desk_s: u64| self.vitals.clock_s.saturating_sub(desk_s).min(i32::MAX as u64) as i64;
        let behind = |desk_s: u64| desk_s.saturating_sub(self.vitals.clock_s).min(i32::MAX as u64) as i64;
        // Readings are whole seconds, which adds one either way.
        [ahead_of(self.heard_s) - behind(self.heard_s) - 1, ahead_of(self.asked_s) - behind(self.asked_s) + 1]
    }
}
