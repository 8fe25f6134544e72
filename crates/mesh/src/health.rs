//! What is wrong, for whoever looks after a node. No rule rests on any of it.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

use harrow_base::{Duration, Time};
use harrow_charter::{Charter, RelayId, SEATS, SiteId};

use crate::Mesh;
use crate::airtime::Scarcity;
use crate::hop::Core;
use crate::wire::{Speaker, VERSION};

/// Three beacons have been missed.
const SILENCE_MAX: Duration = Duration::from_secs(1500);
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
    /// A relay hears no other relay.
    Deaf,
    /// A relay hears a neighbour that does not hear it.
    Unheard,
    /// The radio turns down every frame.
    Mute {
        reason: String,
    },
    BatteryLow {
        percent: u8,
    },
    /// The battery's gauge has stopped giving readings.
    GaugeStale,
    /// A relay or a handset in earshot speaks another version of the protocol. Any member could claim that.
    OtherVersion {
        is_newer: bool,
        is_relay: bool,
        /// The relay's, or that of the spot where the handset is.
        name: String,
    },
    /// A witness has yet to catch up with the `awaited` relays. Of its other peers, `forgetful` have lost their records.
    NotVoting {
        awaited: Vec<String>,
        forgetful: usize,
    },
    /// A witness has yet to get back all the records and history that its ward keeps.
    CatchingUp,
    /// A witness holds up these members' payments, since it may have voted on them if its disk is an old image.
    InDoubt {
        payers: Vec<String>,
    },
    /// The steward has given this relay's place to another key.
    Replaced,
    /// The handset holds a key from before this member's account was moved.
    KeyRetired {
        name: String,
    },
    /// This member's witnesses are split between two orders, until the account is moved to a new key.
    Deadlock {
        name: String,
    },
    /// A witness lacks an earlier payment of this member's, and the next is stuck.
    RecordsLost {
        name: String,
    },
    /// Another handset has taken this member's account over.
    StoodDown {
        name: String,
    },
}

impl Trouble {
    /// Adds this fault of the node's own radio to a list, in place of what it would blame on its neighbours.
    pub fn explain(self, troubles: &mut Vec<Self>) {
        troubles.retain(|it| !matches!(it, Self::NeighbourDown { .. } | Self::Unheard));
        troubles.insert(0, self);
    }

    /// Whether the cure is at this node, and not at another.
    pub fn is_own(&self) -> bool {
        match *self {
            Self::NeighbourDown { .. } => false,
            Self::OtherVersion { is_newer, is_relay, .. } => is_newer && is_relay,
            _ => true,
        }
    }

    /// What stays the same while a trouble lasts.
    pub fn subject(&self) -> String {
        match self {
            Self::NoTime => "time".into(),
            Self::ClockWrong { .. } => "clock".into(),
            Self::NeighbourDown { name } => ["relay ", name].concat(),
            Self::OutOfAirtime => "airtime".into(),
            Self::Deaf => "receiver".into(),
            Self::Unheard => "transmitter".into(),
            Self::Mute { .. } => "radio".into(),
            Self::BatteryLow { .. } => "battery".into(),
            Self::GaugeStale => "gauge".into(),
            Self::OtherVersion { is_newer, is_relay, .. } => {
                format!(
                    "{} {}",
                    if *is_newer { "newer" } else { "older" },
                    if *is_relay { "relay" } else { "handset" }
                )
            }
            Self::NotVoting { .. } => "voting".into(),
            Self::CatchingUp => "catching up".into(),
            Self::InDoubt { .. } => "doubts".into(),
            Self::Replaced => "replaced".into(),
            Self::KeyRetired { name } => ["key ", name].concat(),
            Self::StoodDown { name } => ["stood down ", name].concat(),
            Self::Deadlock { name } => ["deadlock ", name].concat(),
            Self::RecordsLost { name } => ["records ", name].concat(),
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
                    "This clock is {count} {unit} {way} the relays', so the times shown here are wrong. \
                     Set it, or if it is right, correct start_unix_s in settings.toml."
                )
            }
            Self::NeighbourDown { name } => {
                write!(out, "Relay {name} is no longer heard. Check its power and its aerial.")
            }
            Self::NotVoting { awaited, forgetful } if awaited.is_empty() => write!(
                out,
                "This relay cannot vote: {forgetful} of the six other witnesses have lost their records, and too few \
                 remember what was paid. See \"A ward that has lost its records\" in the guide to setting up a relay."
            ),
            Self::NotVoting { awaited, forgetful } => write!(
                out,
                "This relay does not vote yet: it has caught up with {} of the six other witnesses, of which \
                 {forgetful} have lost their records. It waits for {}. Bring back any that are off or out of reach, \
                 and wipe none. A replacement does not end the wait. See \"A ward that waits\" in the guide to \
                 setting up a relay.",
                SEATS - 1 - awaited.len(),
                awaited.join(", ")
            ),
            Self::CatchingUp => write!(
                out,
                "This relay is catching up: it is still fetching its wards' records. Wipe no other relay of those wards."
            ),
            Self::InDoubt { payers } => write!(
                out,
                "This relay cannot tell whether it voted on a half-done payment of {}, who may be unable to pay \
                 meanwhile. See \"A relay in doubt\" in the guide to setting up a relay.",
                payers.join(", ")
            ),
            Self::Replaced => write!(
                out,
                "The steward has replaced this relay, so its key is retired and it witnesses for nobody. \
                 Stop it, and start the folder that has the new keys in its place."
            ),
            Self::KeyRetired { name } => write!(
                out,
                "The account of {name} has been moved to a new key, so it can neither pay nor receive here. \
                 Enter its recovery words again, under More or with `harrow recover`."
            ),
            Self::StoodDown { name } => write!(
                out,
                "Another handset has taken over the account of {name}, so this one takes no payments or texts, and its \
                 balance is out of date. To use this one instead, press \"Use this handset\" or run \
                 `harrow account --take-back`. If nobody in the household set up another, have the steward move the account to a new key."
            ),
            Self::Deadlock { name } => write!(
                out,
                "The account of {name} cannot pay: someone who had its key signed two payments at once, and the witnesses \
                 are split between them. Have the steward move the account to a new key. It then pays again, \
                 but the larger of the two sums counts as spent."
            ),
            Self::RecordsLost { name } => write!(
                out,
                "The account of {name} is held up: a witness says that it lacks an earlier payment, which this handset \
                 is seeking from its payee. Keep both switched on and in reach. If this lasts a day, show the steward \
                 \"A ward that has lost its records\" in the guide to setting up a relay."
            ),
            Self::OtherVersion { is_newer, is_relay, name } => {
                let who = if *is_relay { "Relay" } else { "A handset at" };
                let (age, which) = if *is_newer { ("a newer", "this") } else { ("an older", "that") };
                write!(
                    out,
                    "{who} {name} runs {age} version of Harrow, so the two cannot talk. Upgrade {which} one."
                )
            }
            Self::Deaf => write!(
                out,
                "This relay has heard no other for 25 minutes or more. Unless they are all off, it is deaf: \
                 check its aerial and cable, and the forwarder's channels and `lorawan_public`."
            ),
            Self::Unheard => write!(
                out,
                "This relay seems to be mute: a neighbour keeps calling it, and hears none of its answers. \
                 Check its transmitter and its power setting."
            ),
            Self::Mute { reason } => write!(
                out,
                "This device is mute: its radio refuses every frame ({reason}). Restart the radio, and check its settings."
            ),
            Self::BatteryLow { percent } => {
                write!(out, "This relay's battery is at {percent}%. Check its panel.")
            }
            Self::GaugeStale => write!(
                out,
                "This relay's battery gauge is stale: the file `battery-percent` is over an hour old, or holds no \
                 percentage. Check the script that writes it, or remove the file."
            ),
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

    fn recent(&self, now: Time) -> impl Iterator<Item = (SiteId, bool, bool)> {
        let recent = self.0.iter().filter(move |(_, (_, at))| now.since(*at) < OTHER_VERSION_MEMORY);
        recent.map(|(&(is_newer, is_relay), (speaker, _))| (speaker.site(), is_relay, is_newer))
    }

    fn troubles(&self, now: Time, charter: &Charter) -> impl Iterator<Item = Trouble> {
        self.recent(now).map(|(site, is_relay, is_newer)| Trouble::OtherVersion {
            is_newer,
            is_relay,
            name: charter.survey.site(site).name.clone(),
        })
    }
}

/// What a relay has heard of another since its start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contact {
    pub heard_at: Time,
    pub frames: u64,
    /// The mean of about the last eight frames.
    pub snr_db: f32,
}

pub type Contacts = BTreeMap<RelayId, Contact>;

impl Core {
    pub(crate) fn note_contact(&mut self, now: Time, relay: RelayId, snr_db: f32) {
        let contact = self.contacts.entry(relay).or_insert(Contact { heard_at: now, frames: 0, snr_db });
        (contact.heard_at, contact.frames) = (now, contact.frames + 1);
        contact.snr_db += (snr_db - contact.snr_db) / contact.frames.min(8) as f32;
    }
}

impl Mesh {
    /// Relays only.
    pub fn contacts(&self) -> &Contacts {
        &self.core().contacts
    }

    /// Where nodes of other versions were lately heard, each with whether it is a relay and whether it is newer.
    pub fn other_versions(&self, now: Time) -> impl Iterator<Item = (SiteId, bool, bool)> {
        self.core().other_versions.recent(now)
    }

    pub fn troubles(&self, now: Time) -> Vec<Trouble> {
        let (core, is_relay) = (self.core(), matches!(self.0, crate::Kind::Relay(_)));
        let ahead_s = now.as_secs() as i64 - self.date(now).as_secs() as i64;
        let is_spent =
            is_relay && core.shares.scarcity(now, Duration::ZERO).level() > Scarcity::BACKLOG_LONG + 2;
        let heard_at = core.contacts.values().map(|it| it.heard_at).max().unwrap_or(core.clock.started_at);
        let is_deaf =
            is_relay && now.since(heard_at) > SILENCE_MAX && self.other_versions(now).next().is_none();
        let checks = [
            (now.since(core.clock.started_at) > SILENCE_MAX && !self.has_time(), Trouble::NoTime),
            (is_deaf, Trouble::Deaf),
            (ahead_s.unsigned_abs() >= CLOCK_ERROR_MAX.as_secs(), Trouble::ClockWrong { ahead_s }),
            (is_spent && core.shares.spent(now) > 0.5, Trouble::OutOfAirtime),
        ];
        let gone = core.neighbours.outages.gone(now).filter(|_| is_relay && !is_deaf);
        let down = gone.map(|relay| Trouble::NeighbourDown {
            name: core.atlas.charter().survey.site(relay.into()).name.clone(),
        });
        let found = checks.into_iter().filter_map(|(holds, trouble)| holds.then_some(trouble));
        core.other_versions.troubles(now, core.atlas.charter()).chain(found).chain(down).collect()
    }
}
