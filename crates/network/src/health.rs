//! What is wrong, for whoever looks after a node. No rule rests on any of it.

use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

use harrow_base::{Duration, Time};
use harrow_charter::SiteId;

use crate::Network;
use crate::params::BEACON_GAP;
use crate::wire::Load;

/// A clock that is out by less than this is not worth a visit.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// No other relay that knows the date has borne out this node's time.
    NoTime,
    ClockWrong {
        ahead_s: i64,
    },
    NeighbourDown {
        name: String,
    },
    OutOfAirtime,
    NewerVersion,
}

impl Trouble {
    /// What stays the same while a trouble lasts.
    pub fn subject(&self) -> String {
        match self {
            Self::NoTime => "time".into(),
            Self::ClockWrong { .. } => "clock".into(),
            Self::NeighbourDown { name } => ["relay ", name].concat(),
            Self::OutOfAirtime => "airtime".into(),
            Self::NewerVersion => "version".into(),
        }
    }
}

impl fmt::Display for Trouble {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::NoTime => write!(out, "No relay has confirmed the time. Check the aerial, and the clock."),
            Self::ClockWrong { ahead_s } => {
                let way = if *ahead_s > 0 { "ahead of" } else { "behind" };
                let (count, unit) = match ahead_s.abs() {
                    seconds @ ..7200 => (seconds / 60, "minutes"),
                    seconds @ ..172_800 => (seconds / 3600, "hours"),
                    seconds => (seconds / 86_400, "days"),
                };
                write!(
                    out,
                    "This clock is {count} {unit} {way} the relays', so the times shown here are wrong. Set it."
                )
            }
            Self::NeighbourDown { name } => {
                write!(out, "Relay {name} is no longer heard. Check its power and its aerial.")
            }
            Self::OutOfAirtime => {
                write!(out, "This relay's airtime is spent, and packets are waiting for it.")
            }
            Self::NewerVersion => {
                write!(out, "Other radios speak a newer version. Upgrade Harrow on this one.")
            }
        }
    }
}

impl Network {
    pub fn troubles(&self, now: Time) -> Vec<Trouble> {
        let ahead_s = now.as_secs() as i64 - self.time(now).as_secs() as i64;
        let has_listened = now.since(self.radio.started_at) > BEACON_GAP;
        let mut troubles: Vec<_> = [
            (has_listened && !self.has_time(), Trouble::NoTime),
            (ahead_s.unsigned_abs() >= CLOCK_ERROR_MAX.as_secs(), Trouble::ClockWrong { ahead_s }),
            (self.radio.load.level > Load::FULL, Trouble::OutOfAirtime),
            (self.newer_heard_at.is_some_and(|at| now.since(at) < BEACON_GAP * 12), Trouble::NewerVersion),
        ]
        .into_iter()
        .filter_map(|(holds, trouble)| holds.then_some(trouble))
        .collect();
        let name = |site: SiteId| self.atlas.charter().survey.site(site).name.clone();
        let relays = self.atlas.charter().relays_in_service().map(SiteId::from);
        let down = relays.filter(|&relay| self.has_lost_neighbour(now, relay));
        troubles.extend(down.map(|relay| Trouble::NeighbourDown { name: name(relay) }));
        troubles
    }
}
