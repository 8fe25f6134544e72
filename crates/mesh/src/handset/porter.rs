//! While trade keeps the relays busy, one handset at each spot is its *porter*: it takes pieces from relays at
//! SF7 and carries them on with its own airtime, past a relay or to a handset.
//!
//! There is a contest for every shift. A few handsets stand, by chance, and the first to say so serves.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Start, Time};
use harrow_charter::{RelayId, SiteId};
use rand::Rng;

use crate::hop::Core;
use crate::route::SHIFT;
use crate::wire::{Place, Pocket, Porter};

/// How many of a spot's residents stand in a contest, if all are at home.
const CANDIDATES: f32 = 5.0;
/// Candidates speak at some moment within this of the shift's start.
const CONTEST: Duration = Duration::from_secs(4);
/// How far clocks may differ.
const SKEW: Duration = Duration::from_secs(3);
/// A porter says that it serves twice, this far apart, since a relay that misses it loses the shift.
const SECOND_CALL: Duration = Duration::from_secs(3);
/// Handsets stand for this long after a relay has asked for porters. It outlasts a missed beacon.
const WANT_MEMORY: Duration = Duration::from_secs(1000);
/// The share of the time that a handset gives to others, and what it can save up. Over a day they
/// come to 0.27%. With 40 s saved, the few residents of the spots that matter had run dry by the rush.
const GIFT_SHARE: f32 = 0.0012;
const GIFT_SAVED_MAX: Duration = Duration::from_secs(130);
/// A handset stands only with this much to give, and takes nothing more when it is down to the second.
const TO_STAND: Duration = Duration::from_secs(7);
const TO_SERVE: Duration = Duration::from_secs(1);
/// What a porter keeps for its owner.
const OWN_RESERVE: Duration = Duration::from_millis(2500);
/// A handset that has paid or been paid this lately keeps its ear free.
const TRADE_MEMORY: Duration = Duration::from_secs(900);

/// What one handset may hand to a porter in one shift.
pub const HANDSET_BYTES_MAX: usize = 120;
/// How long a text waits at a porter for others to share its frame, and the relay's ack, with.
pub const COMPANY_WAIT: Duration = Duration::from_secs(12);

/// A piece that is carried for someone else.
#[derive(Clone, Copy, Debug)]
pub struct Carried {
    /// The relay that it came from, if any. It must go back to the relays further downhill than that.
    pub below: Option<RelayId>,
    /// It has not yet been through another porter.
    pub is_first: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Until it next thinks of standing.
    Resting,
    /// Until its moment to speak.
    Standing,
    /// Until the shift is over.
    Serving { is_full: bool },
}

pub struct Shifts {
    stage: Stage,
    /// `None` for a handset that never forwards.
    until: Option<Time>,
    spot: Option<SiteId>,
    /// When to call: twice where porters listen, and once on the common channel if that is elsewhere.
    calls: [Option<Time>; 3],
    /// How many bytes each handset has handed over in this shift.
    taken: BTreeMap<Pocket, usize>,
    gift: (Time, Duration),
    traded: Option<Time>,
    wanted_until: Time,
}

impl Shifts {
    pub fn new(forwards: bool, start: Start, now: Time) -> Self {
        let saved = if start == Start::Founding { GIFT_SAVED_MAX } else { Duration::ZERO };
        let (stage, until) = (Stage::Resting, forwards.then_some(now));
        Self {
            stage,
            until,
            spot: None,
            calls: [None; 3],
            taken: BTreeMap::new(),
            gift: (now, saved),
            traded: None,
            wanted_until: now,
        }
    }

    /// What this handset's frames say of it. One that still has pieces to see off goes on listening
    /// as a porter.
    pub fn porter(&self, core: &Core) -> Option<Porter> {
        match self.stage {
            Stage::Serving { is_full: false } => Some(Porter::Open),
            Stage::Serving { .. } => Some(Porter::Full),
            _ => core.custody.all().any(|held| held.carried.is_some()).then_some(Porter::Full),
        }
    }

    pub fn is_standing(&self) -> bool {
        self.stage == Stage::Standing
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.stage, Stage::Serving { .. })
    }

    pub fn has_traded(&self, now: Time) -> bool {
        self.traded.is_some_and(|at| now.since(at) < TRADE_MEMORY)
    }

    pub fn hear_want(&mut self, now: Time) {
        self.wanted_until = now + WANT_MEMORY;
    }

    pub fn trade(&mut self, now: Time) {
        self.traded = Some(now);
    }

    /// Another handset has said that it serves at this spot.
    /// Whether this one was standing.
    pub fn lose(&mut self, now: Time) -> bool {
        let has_lost = self.is_standing();
        if has_lost {
            (self.stage, self.until) = (Stage::Resting, Some(now + SHIFT / 4));
        }
        has_lost
    }

    /// Whether it is time to say that it serves, or that it is full.
    /// And if so, whether on the common channel.
    pub fn must_call(&self, now: Time) -> Option<bool> {
        self.calls.iter().position(|call| call.is_some_and(|due| due <= now)).map(|call| call == 2)
    }

    /// Whether a handset may hand over this much more.
    pub fn admit(&mut self, from: Pocket, bytes: usize) -> bool {
        let taken = self.taken.entry(from).or_default();
        *taken += bytes;
        *taken <= HANDSET_BYTES_MAX
    }

    /// Any frame says as much as a call.
    pub fn spoke(&mut self, now: Time, airtime: Duration) {
        self.calls = self.calls.map(|call| call.filter(|&due| due > now));
        self.gift = (now, self.gift(now).saturating_sub(airtime));
    }

    /// What it can still spend on others.
    pub fn spare(&self, core: &Core, now: Time) -> Duration {
        core.shares.allowance(now, false).headroom.saturating_sub(OWN_RESERVE).min(self.gift(now))
    }

    pub fn handle_timeout(&mut self, core: &mut Core, now: Time, place: Place) {
        let spot = place.spot;
        let can_serve = || core.atlas.porter_tuning(spot).is_some_and(|tuning| tuning.sf == place.sf);
        let is_free = !self.has_traded(now) && self.spot == Some(spot) && can_serve();
        if self.stage == (Stage::Serving { is_full: false }) {
            let carried = core.custody.waiting.iter().filter(|held| held.carried.is_some());
            let owed = carried.map(|held| held.airtime()).sum::<Duration>();
            if !is_free || self.spare(core, now) < owed + TO_SERVE {
                (self.stage, self.calls) = (Stage::Serving { is_full: true }, [Some(now), None, None]);
            }
        }
        if self.until.is_none_or(|until| now < until) {
            return;
        }
        let shift = Time::from_secs((now + SKEW * 2).as_secs() / SHIFT.as_secs() * SHIFT.as_secs());
        let is_wanted = now < self.wanted_until;
        let (stage, until) = match self.stage {
            Stage::Resting if is_free && now < shift && is_wanted && self.spare(core, now) >= TO_STAND => {
                (Stage::Standing, shift + core.jitter(CONTEST))
            }
            Stage::Standing if is_free => {
                let is_apart = core.atlas.porter_tuning(spot) != Some(place.tuning());
                self.calls = [Some(now), Some(now + SECOND_CALL), is_apart.then_some(now + SECOND_CALL / 2)];
                self.taken.clear();
                (Stage::Serving { is_full: false }, shift + SHIFT)
            }
            Stage::Serving { is_full: false } => (Stage::Serving { is_full: true }, now + CONTEST + SKEW),
            _ => {
                (self.spot, self.calls) = (Some(spot), [None; 3]);
                (Stage::Resting, shift + SHIFT * shifts_to_sit_out(core, spot) - SKEW)
            }
        };
        (self.stage, self.until) = (stage, Some(until));
    }

    pub fn next_change(&self, now: Time) -> Option<Time> {
        self.calls.into_iter().chain([self.until]).flatten().filter(|&at| at > now).min()
    }

    fn gift(&self, now: Time) -> Duration {
        (self.gift.1 + now.since(self.gift.0).mul_f32(GIFT_SHARE)).min(GIFT_SAVED_MAX)
    }
}

/// As if it threw dice before every shift, but without waking for each.
fn shifts_to_sit_out(core: &mut Core, spot: SiteId) -> u32 {
    let chance = (CANDIDATES / core.atlas.residents(spot).max(1) as f32).min(0.99);
    1 + (libm::logf(1.0 - core.dice.random::<f32>()) / libm::logf(1.0 - chance)) as u32
}
