//! The part of a charter that decides where traffic goes.

use harrow_base::radio::{Band, SpreadingFactor};
use harrow_charter::wards::DELIVERY_MIN;
use harrow_charter::{Charter, Link, Site, SiteId, Survey, Ward, wards};

/// The size at which spreading factors are compared: between a vote's and a batch's.
const TYPICAL_BYTES: usize = 100;

/// A spot's place among the spots. Unlike its `SiteId`, it stays the same when a relay is added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spot(pub usize);

#[derive(Clone)]
pub struct Valley {
    pub survey: Survey,
    pub band: Band,
    pub relays: usize,
    nearby_km: f64,
    /// Each member's.
    pub homes: Vec<Spot>,
    pub wards: Vec<Ward>,
}

pub struct Hop {
    pub to: usize,
    /// Repeats included.
    pub seconds_per_byte: f64,
}

impl Valley {
    pub fn of(charter: &Charter, nearby_km: f64) -> Self {
        let relays = charter.relays.len();
        let home =
            |member: harrow_charter::Member| Spot(charter.handset(member.handset).home.index() - relays);
        Self {
            survey: charter.survey.clone(),
            band: charter.band,
            relays,
            nearby_km,
            homes: charter.members.iter().map(home).collect(),
            wards: charter.wards.clone(),
        }
    }

    pub fn site(&self, spot: Spot) -> usize {
        self.relays + spot.0
    }

    /// The same valley with one more relay, whose links are the same both ways, and its wards drawn anew.
    pub fn with_relay(&self, relay: &Site) -> Self {
        let mut next = self.clone();
        let added = SiteId::at(self.relays);
        for link in relay.links.iter() {
            next.survey.sites[link.to.index()].links.to_mut().push(Link { to: SiteId(u16::MAX), ..*link });
        }
        next.survey.sites.insert(self.relays, relay.clone());
        next.relays += 1;
        for site in &mut next.survey.sites {
            for link in site.links.to_mut().iter_mut().filter(|link| link.to >= added) {
                link.to = link.to.0.checked_add(1).map_or(added, SiteId);
            }
            site.links.to_mut().sort_by_key(|link| link.to);
        }
        let homes: Vec<_> = next.homes.iter().map(|&home| SiteId::at(next.site(home))).collect();
        next.wards = wards::draw(&next.survey, &next.band, next.relays, next.nearby_km, &homes);
        next
    }

    /// For each site, the hops that it can make, each at its cheapest spreading factor.
    pub fn hops(&self) -> Vec<Vec<Hop>> {
        let hop = |from: usize, out: &Link| {
            let back = self.survey.link(out.to, SiteId::at(from))?;
            let costs = SpreadingFactor::ALL.into_iter().filter_map(|sf| {
                let [out, back] = [out, back].map(|link| link.delivery(sf, self.band.fading_db));
                let seconds = self.band.time_on_air(sf, TYPICAL_BYTES).as_secs_f64() / f64::from(out * back);
                (out.min(back) >= DELIVERY_MIN).then_some(seconds / TYPICAL_BYTES as f64)
            });
            Some(Hop { to: out.to.index(), seconds_per_byte: costs.min_by(f64::total_cmp)? })
        };
        let sites = self.survey.sites.iter().enumerate();
        sites.map(|(from, site)| site.links.iter().filter_map(|link| hop(from, link)).collect()).collect()
    }
}
