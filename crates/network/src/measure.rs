//! Measuring links: the evidence that a node gives its estimator, and what a relay advertises of the result.

use alloc::vec::Vec;
use core::ops::RangeInclusive;

use harrow_base::Time;
use harrow_base::radio::Heard;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::SiteId;
use harrow_charter::parcel::Channel;

use crate::Network;
use crate::link::hop::Radios;
use crate::params::{ADVERTISED_ERROR_DB, BEACON_GAP};
use crate::route::paths::Route;
use crate::wire::{Advertisement, Load};

/// Below this a link is useless and above it perfect, so routing does not care by how much.
const TELLING_DB: RangeInclusive<f32> = -18.0..=1.0;
/// A frame that is this much louder than surveyed shows that a handset is wrong about where it is. To believe it would
/// open a wormhole, such as from the market to the relay beside a shopper who has just got home.
const MISPLACED_DB: f32 = 13.0;
/// Beacons over a link that is weaker than this are too seldom heard for their absence to say anything.
const BEACON_HEARD_DB: f32 = -13.0;
/// A relay at this load level or below can spare the airtime for a second advertisement in each report.
const IDLE_LEVEL: u8 = 1;
/// One advertisement in so many is the relay's own.
const OWN_ONE_IN: usize = 3;

impl Network {
    /// A frame was heard from a site.
    pub(crate) fn measure_frame(&mut self, now: Time, from: SiteId, heard: &Heard) {
        let prior_db = self.router(now).prior_db(from);
        let is_between_relays = self.is_relay() && self.atlas.is_relay(from);
        if is_between_relays || heard.snr_db < prior_db + MISPLACED_DB {
            self.links.note_frame(self.atlas.band(), now, from, prior_db, heard);
        }
    }

    /// The first candidate's ack came or did not.
    pub(crate) fn measure_ack(&mut self, now: Time, route: &Route, is_acked: bool) {
        let to = route.candidates[0];
        self.links.note_outcome(now, to, route.chance, is_acked);
        // With backups it is not always known who took the packet. A market is empty on most days, and a relay that has
        // spent its airtime cannot ack.
        let is_spent = self.view.load(now, to).is_some_and(|load| load.level >= Load::FULL);
        if route.candidates.len() == 1 && !self.atlas.is_market(to) && !is_spent {
            self.links.note_trial(to, self.router(now).prior_db(to), route.chance, is_acked);
        }
    }

    /// Every relay reports at least once in a beacon gap, so one that should have been heard and was not has a weaker
    /// link than was thought. Without that, nothing would correct a link over which no frame ever comes.
    pub(crate) fn measure_silence(&mut self, now: Time) {
        let Some(since) = self.links.begin_period(now, BEACON_GAP) else { return };
        self.link_state.expire(&self.atlas, now);
        self.links.judge_survey(|site| self.atlas.snr_db(site, self.site));
        let was_listening =
            self.is_relay() || self.channel == Channel::Common && self.listens == Sf7 && !self.is_at_market();
        for relay in self.atlas.charter().relays_in_service().map(SiteId::from).filter(|_| was_listening) {
            let prior_db = self.router(now).prior_db(relay);
            let snr_db = self.links.snr_db(relay, prior_db);
            if relay != self.site && snr_db > BEACON_HEARD_DB && !self.has_lost_neighbour(now, relay) {
                let predicted = Radios::Relay.chance(self.atlas.band(), snr_db, Sf7);
                let is_heard = self.links.heard_at(relay).is_some_and(|at| at > since);
                self.links.note_trial(relay, prior_db, predicted, is_heard);
            }
        }
    }

    /// Those that go in a relay's next report. `turn` counts the ones that it has sent.
    pub(crate) fn advertisements(&self, now: Time, turn: usize) -> Vec<Advertisement> {
        let count = if self.radio.load.level <= IDLE_LEVEL { 2 } else { 1 };
        let at_turn = |turn: usize| match turn % OWN_ONE_IN {
            0 => Some(self.own_advertisement(now)),
            _ => self.link_state.in_turn(now, turn - turn / OWN_ONE_IN),
        };
        (turn..turn + count).filter_map(at_turn).collect()
    }

    /// The links that differ most from the survey.
    fn own_advertisement(&self, now: Time) -> Advertisement {
        let (router, telling) =
            (self.router(now), |db: f32| db.clamp(*TELLING_DB.start(), *TELLING_DB.end()));
        let measured = |site: SiteId| {
            let (surveyed_db, offset_db) = (self.atlas.snr_db(site, self.site), router.bias_db(site));
            let error_db = (telling(surveyed_db + offset_db) - telling(surveyed_db)).abs();
            (error_db >= ADVERTISED_ERROR_DB).then_some((error_db, site, libm::roundf(offset_db) as i8))
        };
        let mut links: Vec<_> = self.links.measured().filter_map(measured).collect();
        links.sort_by(|one, other| other.0.total_cmp(&one.0));
        links.truncate(Advertisement::LINKS_MAX);
        let mut offsets_db: Vec<_> =
            links.into_iter().map(|(_, site, offset_db)| (site, offset_db)).collect();
        offsets_db.sort_unstable();
        harrow_base::count("advertised", 0, offsets_db.len() as f64); // PROBE
        Advertisement { relay: self.site, age_minutes: 0, offsets_db }
    }
}
