//! What is wrong, for whoever looks after a node. No rule rests on any of it.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

use harrow_base::{Duration, Time};
use harrow_charter::Charter;

use crate::Mesh;
use crate::airtime::Scarcity;
use crate::wire::{Speaker, VERSION};

/// Three beacons have been missed.
const NO_TIME_AFTER: Duration = Duration::from_secs(1500);
/// A clock that is out by less than this is not worth a visit.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(120);
/// A node of another version is reported for this long after it was last heard.
const OTHER_VERSION_MEMORY: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// No other relay has borne out this node's time.
    NoTime,
    ClockWrong {
        ahead_s: i64,
    },
    NeighbourDown {
        name: String,
    },
    OutOfAirtime,
    /// A relay or a handset in earshot speaks another version of the protocol. Any member could claim that.
    OtherVersion {
        is_newer: bool,
        is_relay: bool,
        /// The relay's, or that of the spot where the handset is.
        name: String,
    },
    /// A witness has yet to catch up. It has compared logs with `heard` of its six peers, of which `forgetful` have
    /// lost their records.
    NotVoting {
        heard: usize,
        forgetful: usize,
    },
    /// The handset holds a key from before this member's account was moved.
    KeyRetired {
        name: String,
    },
    /// This member's witnesses are split between two orders, until the account is moved to a new key.
    Deadlock {
        name: String,
    },
}

impl Trouble {
    /// What stays the same while a trouble lasts.
    pub fn subject(&self) -> String {
        match self {
            Self::NoTime => "time".into(),
            Self::ClockWrong { .. } => "clock".into(),
            Self::NeighbourDown { name } => ["relay ", name].concat(),
            Self::OutOfAirtime => "airtime".into(),
            Self::OtherVersion { is_newer, is_relay, .. } => {
                format!(
                    "{} {}",
                    if *is_newer { "newer" } else { "older" },
                    if *is_relay { "relay" } else { "handset" }
                )
            }
            Self::NotVoting { .. } => "voting".into(),
            Self::KeyRetired { name } => ["key ", name].concat(),
            Self::Deadlock { name } => ["deadlock ", name].concat(),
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
            Self::NotVoting { heard: 6, forgetful } => write!(
                out,
                "This relay cannot vote: {forgetful} of the six other witnesses have lost their records, and too few \
                 remember what was paid. See \"A ward that has lost its records\" in the guide to setting up a relay."
            ),
            Self::NotVoting { heard, forgetful } => write!(
                out,
                "This relay does not vote yet: it has caught up with {heard} of the six other witnesses, of which \
                 {forgetful} have lost their records. Bring back any that are off or out of reach, and wipe none."
            ),
            Self::KeyRetired { name } => write!(
                out,
                "The account of {name} has been moved to a new key, so it can neither pay nor receive here. \
                 Enter its recovery words again, under More or with `harrow recover`."
            ),
            Self::Deadlock { name } => write!(
                out,
                "The account of {name} cannot pay: someone who had its key signed two payments at once, and the witnesses \
                 are split between them. Have the steward move the account to a new key. It then pays again, \
                 but the larger of the two sums counts as spent."
            ),
            Self::OtherVersion { is_newer, is_relay, name } => {
                let who = if *is_relay { "Relay" } else { "A handset at" };
                let (age, which) = if *is_newer { ("a newer", "this") } else { ("an older", "that") };
                write!(
                    out,
                    "{who} {name} runs {age} version of Harrow, so the two cannot talk. Upgrade {which} one."
                )
            }
            Self::OutOfAirtime => {
                write!(out, "This relay's airtime is spent, and payments are waiting for it.")
            }
        }
    }
}

/// The last speaker of another version and when it was heard, by whether it is newer and whether it is a relay.
#[derive(Default)]
pub(crate) struct OtherVersions(BTreeMap<(bool, bool), (Speaker, Time)>);

impl OtherVersions {
    pub fn hear(&mut self, now: Time, speaker: Speaker, version: u8) {
        self.0.insert((version > VERSION, matches!(speaker, Speaker::Relay { .. })), (speaker, now));
    }

    fn troubles(&self, now: Time, charter: &Charter) -> impl Iterator<Item = Trouble> {
        let recent = self.0.iter().filter(move |(_, (_, at))| now.since(*at) < OTHER_VERSION_MEMORY);
        recent.map(|(&(is_newer, is_relay), (speaker, _))| Trouble::OtherVersion {
            is_newer,
            is_relay,
            name: charter.survey.site(speaker.site()).name.clone(),
        })
    }
}

impl Mesh {
    pub fn troubles(&self, now: Time) -> Vec<Trouble> {
        let (core, is_relay) = (self.core(), matches!(self.0, crate::Kind::Relay(_)));
        let ahead_s = now.as_secs() as i64 - self.date(now).as_secs() as i64;
        let is_spent =
            is_relay && core.shares.scarcity(now, Duration::ZERO).level() > Scarcity::BACKLOG_LONG + 2;
        let checks = [
            (now.since(core.clock.started_at) > NO_TIME_AFTER && !self.has_time(), Trouble::NoTime),
            (ahead_s.unsigned_abs() >= CLOCK_ERROR_MAX.as_secs(), Trouble::ClockWrong { ahead_s }),
            (is_spent && core.shares.spent(now) > 0.5, Trouble::OutOfAirtime),
        ];
        let gone = core.neighbours.outages.gone(now).filter(|_| is_relay);
        let down = gone.map(|relay| Trouble::NeighbourDown {
            name: core.atlas.charter().survey.site(relay.into()).name.clone(),
        });
        let found = checks.into_iter().filter_map(|(holds, trouble)| holds.then_some(trouble));
        core.other_versions.troubles(now, core.atlas.charter()).chain(found).chain(down).collect()
    }
}
