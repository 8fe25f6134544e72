//! The part of a charter that decides where traffic goes.

use harrow_base::radio::{Band, SpreadingFactor};
use harrow_charter::{Charter, Link, Site, SiteId, Survey, Ward, wards};

/// The size at which spreading factors are compared: between a vote's and a batch's.
const TYPICAL_BYTES: usize = 100;
/// A link counts if at least this share of frames cross it, each way, at some spreading factor.
pub const DELIVERY_MIN: f32 = 0.5;
/// The share of a spot's handsets that are at home and listening, and how many it takes for routes to pass through.
const AT_HOME_SHARE: f32 = 0.6;
const LISTENERS_MIN: f32 = 4.0;
/// A crowd that a market hears this well keeps quiet, or it would drown the relays there.
const MARKET_NEIGHBOUR_DB: f32 = -8.0;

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
    /// For each spot, how many handsets live there.
    residents: Vec<u32>,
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
            |member: &harrow_charter::Member| Spot(charter.handset(member.handset).home.index() - relays);
        let mut residents = vec![0; charter.survey.sites.len() - relays];
        for handset in charter.handsets.iter().filter(|handset| !handset.members.is_empty()) {
            residents[handset.home.index() - relays] += 1;
        }
        Self {
            residents,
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
        for link in &relay.links {
            next.survey.sites[link.to.index()].links.push(Link { to: SiteId(u16::MAX), ..*link });
        }
        next.survey.sites.insert(self.relays, relay.clone());
        next.relays += 1;
        for site in &mut next.survey.sites {
            for link in site.links.iter_mut().filter(|link| link.to >= added) {
                link.to = link.to.0.checked_add(1).map_or(added, SiteId);
            }
            site.links.sort_by_key(|link| link.to);
        }
        let homes: Vec<_> = next.homes.iter().map(|&home| SiteId::at(next.site(home))).collect();
        next.wards = wards::draw(&next.survey, &next.band, next.relays, next.nearby_km, &homes);
        next
    }

    /// How many listen at a site, if it is a spot whose crowd forwards for others.
    pub fn crowd(&self, site: usize) -> Option<f32> {
        let listeners = AT_HOME_SHARE * self.residents[site.checked_sub(self.relays)?] as f32;
        let is_loud = |link: &Link| link.snr_db > MARKET_NEIGHBOUR_DB && self.survey.site(link.to).is_market;
        (listeners >= LISTENERS_MIN && !self.survey.sites[site].links.iter().any(is_loud))
            .then_some(listeners)
    }

    /// The hops from a relay to a crowd that forwards, each with its relay. A crowd listens at SF7, and any one hearer will do.
    pub fn hops_to_crowds(&self) -> impl Iterator<Item = (usize, Hop)> {
        let hop = move |from: usize, out: &Link| {
            let (listeners, back) =
                (self.crowd(out.to.index())?, self.survey.link(out.to, SiteId::at(from))?);
            let out_by_one = Link { loss: 0.0, ..*out }.delivery(SpreadingFactor::Sf7, self.band.fading_db);
            let chances = [
                (1.0 - out.loss) * (1.0 - (1.0 - out_by_one).powf(listeners)),
                back.delivery(SpreadingFactor::Sf10, self.band.fading_db),
            ];
            Some((
                from,
                Hop { to: out.to.index(), seconds_per_byte: self.cost(SpreadingFactor::Sf7, chances)? },
            ))
        };
        let relays = self.survey.sites[..self.relays].iter().enumerate();
        relays.flat_map(move |(from, site)| site.links.iter().filter_map(move |link| hop(from, link)))
    }

    /// Seconds for each byte, given the chances that a frame and its ack get across.
    fn cost(&self, sf: SpreadingFactor, [out, back]: [f32; 2]) -> Option<f64> {
        let seconds = self.band.time_on_air(sf, TYPICAL_BYTES).as_secs_f64() / f64::from(out * back);
        (out.min(back) >= DELIVERY_MIN).then_some(seconds / TYPICAL_BYTES as f64)
    }

    /// For each site, the hops that one radio can make to one other, each at its cheapest spreading factor.
    pub fn hops(&self) -> Vec<Vec<Hop>> {
        let hop = |from: usize, out: &Link| {
            let back = self.survey.link(out.to, SiteId::at(from))?;
            let cost = |sf| self.cost(sf, [out, back].map(|link| link.delivery(sf, self.band.fading_db)));
            let costs = SpreadingFactor::ALL.into_iter().filter_map(cost);
            Some(Hop { to: out.to.index(), seconds_per_byte: costs.min_by(f64::total_cmp)? })
        };
        let sites = self.survey.sites.iter().enumerate();
        sites.map(|(from, site)| site.links.iter().filter_map(|link| hop(from, link)).collect()).collect()
    }
}
