//! A small valley whose links are drawn from a seed.
//!
//! ```text
//!             MARKET
//!          0   2   4   6   8   10
//!    WEST                          EAST
//!          1   3   5   7   9   11
//!                    HAMLET
//! ```
//!
//! Twelve relays stand in two rows. Each hears its own column and the next well, and the next but one only at the
//! highest spreading factors. So there is a way round any one relay, and a crossing takes about seven hops.

use std::sync::{Arc, LazyLock};

use harrow_base::Dice;
use harrow_base::radio::Band;
use harrow_charter::keys::{Enrolment, Secret};
use harrow_charter::{Amount, Charter, Founding, HandsetId, Link, NewMember, Site, SiteId, Survey};
use harrow_network::Atlas;
use rand::{Rng, SeedableRng};

pub const BAND: Band = Band::EU868;
pub const RELAYS: usize = 12;
pub const WEST: SiteId = SiteId(12);
pub const MARKET: SiteId = SiteId(13);
pub const HAMLET: SiteId = SiteId(14);
pub const EAST: SiteId = SiteId(15);
pub const SPOTS: [SiteId; 4] = [WEST, MARKET, HAMLET, EAST];
pub const SITES: usize = RELAYS + SPOTS.len();
/// How many handsets live at each spot.
pub const RESIDENTS: usize = 16;
pub const NODES: usize = RELAYS + RESIDENTS * SPOTS.len();

/// The network layer uses nobody's own key, so one does for all.
static ENROLMENT: LazyLock<Enrolment> = LazyLock::new(|| Secret::from_seed(&[1; 32]).enrol());

/// Nodes are numbered with the relays first, and then each spot's residents.
pub const fn resident(spot: SiteId, nth: usize) -> usize {
    RELAYS + (spot.0 as usize - RELAYS) * RESIDENTS + nth
}

pub fn home(node: usize) -> SiteId {
    node.checked_sub(RELAYS).map_or(SiteId::at(node), |handset| SPOTS[handset / RESIDENTS])
}

fn mean_snr_db(low: usize, high: usize) -> Option<f32> {
    match (low, high) {
        _ if high < RELAYS => [8.0, 3.0, -14.0].get(high / 2 - low / 2).copied(),
        (0, 12) | (2, 13) | (7, 14) | (11, 15) => Some(12.0),
        (1, 12) | (4, 13) | (5, 14) | (10, 15) => Some(3.0),
        (3, 12) | (0, 13) | (9, 14) | (8, 15) => Some(-9.0),
        _ => (low == high).then_some(16.0),
    }
}

fn position_km(site: usize) -> (f64, f64) {
    let spots = [(-0.4, 0.3), (2.0, -0.4), (4.0, 1.0), (7.9, 0.3)];
    site.checked_sub(RELAYS).map_or((1.5 * (site / 2) as f64, 0.6 * (site % 2) as f64), |spot| spots[spot])
}

pub fn survey(seed: u64) -> Survey {
    let site = |number| {
        let (x_km, y_km) = position_km(number);
        let (name, is_market) = (format!("site {number}"), SiteId::at(number) == MARKET);
        Site { village: name.clone(), name, x_km, y_km, is_market, market: None, links: Vec::new() }
    };
    let mut survey = Survey { sites: (0..SITES).map(site).collect() };
    let mut dice = Dice::seed_from_u64(seed);
    for (low, high) in (0..SITES).flat_map(|low| (low..SITES).map(move |high| (low, high))) {
        let Some(mean_db) = mean_snr_db(low, high).filter(|_| low != high || low >= RELAYS) else { continue };
        let link = Link { to: SiteId::at(high), snr_db: mean_db + dice.random_range(-2.0..2.0), loss: 0.06 };
        survey.sites[low].links.push(link);
        if low != high {
            survey.sites[high].links.push(Link { to: SiteId::at(low), ..link });
        }
    }
    survey
}

pub fn atlas(band: Band, survey: Survey) -> Arc<Atlas> {
    let member = |number| NewMember {
        name: format!("member {number}"),
        handset: HandsetId::at(number),
        credit_limit: Amount::ZERO,
        enrolment: ENROLMENT.clone(),
    };
    let founding = Founding {
        name: "Test".into(),
        network_key: [7; 32],
        band,
        survey,
        nearby_km: 6.0,
        relays: vec![ENROLMENT.clone(); RELAYS],
        handsets: (RELAYS..NODES).map(|node| (format!("handset {node}"), home(node))).collect(),
        members: (0..NODES - RELAYS).map(member).collect(),
    };
    Arc::new(Atlas::new(Arc::new(Charter::found(founding).expect("there are enough relays"))))
}
