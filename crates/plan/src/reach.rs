//! Whether a plan can work at all. It can if it has seven relays, they all reach each other by way of relays,
//! and every place that members use hears one of them. Then any seven of them can witness for anyone.

use std::collections::BTreeSet;

use harrow_base::radio::{Band, SpreadingFactor};
use harrow_charter::wards::DELIVERY_MIN;
use harrow_charter::{Charter, Link, SEATS, SiteId, Survey};
use harrow_scenario::ScenarioError;

/// Hills commonly put a link this far below its estimate from distance.
pub const HILLS_DB: f32 = 5.0;
/// A refusal names this many places at most.
const NAMED_MAX: usize = 6;

/// A survey whose first `relays` sites are relays. It needs no wards, so a half-made plan can be looked at.
pub struct Reach<'a> {
    pub survey: &'a Survey,
    pub band: Band,
    pub relays: usize,
    /// The spots where members live or trade.
    pub spots: BTreeSet<SiteId>,
}

impl<'a> Reach<'a> {
    pub fn of(charter: &'a Charter) -> Self {
        let homes = charter.handsets.iter().map(|handset| handset.home);
        let spots = homes.chain(charter.survey.markets().concat()).collect();
        Self { survey: &charter.survey, band: charter.band, relays: charter.relays.len(), spots }
    }

    /// Whether most frames would cross, each way and at the slowest setting, if the link were `weaker_db` worse.
    pub fn can_talk(&self, one: SiteId, other: SiteId, weaker_db: f32) -> bool {
        let crosses = |link: &Link| {
            let link = Link { snr_db: link.snr_db - weaker_db, ..*link };
            link.delivery(SpreadingFactor::Sf10, self.band.fading_db) >= DELIVERY_MIN
        };
        [(one, other), (other, one)]
            .into_iter()
            .all(|(from, to)| self.survey.link(from, to).is_some_and(crosses))
    }

    /// The relays outside the largest group that hangs together, and the spots that hear no relay of that group.
    pub fn cut_off(&self, weaker_db: f32) -> Vec<SiteId> {
        let mut unsorted: Vec<_> = (0..self.relays).rev().map(SiteId::at).collect();
        let mut mainland = Vec::new();
        while let Some(first) = unsorted.pop() {
            let (mut group, mut tried) = (vec![first], 0);
            while let Some(&relay) = group.get(tried) {
                group.extend(unsorted.extract_if(.., |&mut other| self.can_talk(relay, other, weaker_db)));
                tried += 1;
            }
            if group.len() > mainland.len() {
                mainland = group;
            }
        }
        let relays = (0..self.relays).map(SiteId::at).filter(|relay| !mainland.contains(relay));
        let is_deaf = |spot: &SiteId| !mainland.iter().any(|&relay| self.can_talk(*spot, relay, weaker_db));
        relays.chain(self.spots.iter().copied().filter(is_deaf)).collect()
    }

    /// The places that are within reach only if the hills are kind.
    pub fn faint(&self) -> Vec<SiteId> {
        let lost = self.cut_off(0.0);
        self.cut_off(HILLS_DB).into_iter().filter(|site| !lost.contains(site)).collect()
    }

    /// Each reason that the plan cannot work, with its cure.
    pub fn obstacles(&self) -> Vec<String> {
        let mut found = Vec::new();
        if self.relays < SEATS {
            let (placed, lacking) = (self.relays, SEATS - self.relays);
            found.push(format!(
                "each account needs seven relays as witnesses, and the plan has {placed}: add {lacking} more"
            ));
        }
        let (relays, spots): (Vec<_>, Vec<_>) =
            self.cut_off(0.0).into_iter().partition(|site| site.index() < self.relays);
        if !relays.is_empty() {
            let relays = self.names(&relays);
            found.push(format!(
                "{relays} would be out of reach of the other relays: close the gap, or add relays between"
            ));
        }
        if !spots.is_empty() && self.relays > 0 {
            let spots = self.names(&spots);
            found.push(format!(
                "a handset at {spots} would be out of reach of the relays: put a relay nearer"
            ));
        }
        found
    }

    pub fn check(&self) -> Result<(), ScenarioError> {
        refuse(self.obstacles())
    }

    fn names(&self, sites: &[SiteId]) -> String {
        let named: Vec<_> =
            sites.iter().take(NAMED_MAX).map(|&site| self.survey.site(site).name.as_str()).collect();
        match sites.len() - named.len() {
            0 => named.join(", "),
            more => format!("{} and {more} more", named.join(", ")),
        }
    }
}

/// An error that gives all the obstacles, if there are any.
pub fn refuse(obstacles: Vec<String>) -> Result<(), ScenarioError> {
    let problem = obstacles.join(". Also, ");
    if obstacles.is_empty() {
        Ok(())
    } else {
        Err(ScenarioError { place: "this plan cannot work".into(), problem })
    }
}
