//! Where radios can be, and how well those places hear each other.

use alloc::borrow::Cow;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable};

use crate::{SiteId, estimate_snr_db};

/// An estimated link that is weaker than this is left out. It is 5 dB below what SF10 can receive.
const ESTIMATE_MIN_DB: f32 = -20.0;
/// The loss that an estimated link is taken to have.
pub const ESTIMATED_LOSS: f32 = 0.06;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    pub name: String,
    pub village: String,
    pub x_km: f64,
    pub y_km: f64,
    /// Whether a market is held here.
    pub is_market: bool,
    /// The village whose market those who live here use, if the steward has said. Otherwise it is the nearest.
    pub market: Option<String>,
    /// Who hears this site, in the order of their numbers.
    pub links: Cow<'static, [Link]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, FromBytes, Immutable)]
#[repr(C)]
pub struct Link {
    pub to: SiteId,
    pub snr_db: f32,
    /// The chance of losing a frame that was strong enough.
    pub loss: f32,
}

impl Link {
    /// The chance that a frame with no competition gets across.
    pub fn delivery(&self, sf: SpreadingFactor, fading_db: f32) -> f32 {
        let margin = (self.snr_db - sf.snr_floor_db()) / fading_db.max(0.01);
        (1.0 - self.loss) * (1.0 + erf(margin / core::f32::consts::SQRT_2)) / 2.0
    }
}

/// The mean SNR of the frames that are heard, and how much one of them says of the link, from 0 to 1. Those that fade
/// below the floor are not heard, so a faint link's frames all come just above it, however faint it is. These are the mean
/// and the relative variance of a truncated normal distribution.
pub fn heard_above(mean_db: f32, fading_db: f32, floor_db: f32) -> (f32, f32) {
    let z = (floor_db - mean_db) / fading_db.max(0.01);
    if z < -3.0 {
        return (mean_db, 1.0);
    }
    let z = z.min(4.0);
    let density = libm::expf(-z * z / 2.0) / libm::sqrtf(core::f32::consts::TAU);
    let hazard = density / (libm::erfcf(z / core::f32::consts::SQRT_2) / 2.0);
    (floor_db + fading_db * (hazard - z), 1.0 - hazard * (hazard - z))
}

/// The error function to within 0.00001 (Abramowitz and Stegun, 7.1.28). Choosing a hop takes hundreds of them.
fn erf(x: f32) -> f32 {
    const TERMS: [f32; 7] =
        [4.30638e-5, 2.765672e-4, 1.520143e-4, 9.270527e-3, 4.228201e-2, 7.052308e-2, 1.0];
    let sum = TERMS.iter().fold(0.0, |sum, term| sum * x.abs() + term);
    let tail = (0..4).fold(1.0 / sum, |power: f32, _| power * power);
    (1.0 - tail).copysign(x)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Survey {
    /// The relays' sites, then the spots.
    pub sites: Vec<Site>,
}

impl Survey {
    pub fn site(&self, site: SiteId) -> &Site {
        &self.sites[site.index()]
    }

    pub fn link(&self, from: SiteId, to: SiteId) -> Option<&Link> {
        let links = &self.site(from).links;
        links.binary_search_by_key(&to, |link| link.to).ok().map(|found| &links[found])
    }

    /// The spots of each market. Market spots in one village make one market.
    pub fn markets(&self) -> Vec<Vec<SiteId>> {
        let mut markets: Vec<Vec<SiteId>> = Vec::new();
        for (index, site) in self.sites.iter().enumerate().filter(|(_, site)| site.is_market) {
            match markets.iter_mut().find(|spots| self.site(spots[0]).village == site.village) {
                Some(spots) => spots.push(SiteId::at(index)),
                None => markets.push(alloc::vec![SiteId::at(index)]),
            }
        }
        markets
    }

    /// Replaces every link with an estimate from the map. The first `relays` sites stand on roofs.
    pub fn estimate_links(&mut self, relays: usize) {
        for from in 0..self.sites.len() {
            let link = |to: usize| {
                let roofs = usize::from(from < relays) + usize::from(to < relays);
                let snr_db = estimate_snr_db(self.km(SiteId::at(from), SiteId::at(to)), roofs);
                Link { to: SiteId::at(to), snr_db, loss: ESTIMATED_LOSS }
            };
            // Handsets at one spot hear each other, but a relay has no link to itself.
            let others = (0..self.sites.len()).filter(|&to| to != from || from >= relays);
            self.sites[from].links = others.map(link).filter(|link| link.snr_db >= ESTIMATE_MIN_DB).collect();
        }
    }

    pub fn km(&self, from: SiteId, to: SiteId) -> f64 {
        let (from, to) = (self.site(from), self.site(to));
        libm::hypot(from.x_km - to.x_km, from.y_km - to.y_km)
    }
}
