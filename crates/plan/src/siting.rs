//! Where one more relay would help most. Only surveyed places are tried, because hills decide more
//! than distance does, and only there is their effect known.

use harrow_charter::{Link, Site, SiteId};
use harrow_scenario::Draft;
use harrow_scenario::draft::{LinkRow, SiteKind, SiteRow};
use rayon::prelude::*;
use serde::Serialize;

use crate::demand::Demand;
use crate::flow::{self, Loads};
use crate::valley::Valley;

/// Places are tried if they can talk with one of this many busiest relays.
const RELAYS_TO_RELIEVE: usize = 4;
/// How many places a plan names.
const SITINGS: usize = 5;
/// Longer links are in the survey only when they are lucky, which would hide part of a roof's gain.
const FAIR_LINK_KM: f64 = 1.5;
/// Between the new relay and the place where it stands.
const NEXT_DOOR_SNR_DB: f32 = 20.0;
const NEXT_DOOR_LOSS: f32 = 0.05;

#[derive(Clone, Debug, Serialize)]
pub struct Siting {
    /// The relay that it would stand beside, or the spot that it would stand above.
    pub at: String,
    pub village: String,
    pub x_km: f64,
    pub y_km: f64,
    /// The load of the busiest relay, once it is there.
    pub peak_load: f64,
    /// By what share the strain on the busy relays, taken together, would fall.
    pub relief: f64,
    /// How much stronger its links are expected to be than those of the place.
    #[serde(skip)]
    gain_db: f32,
}

impl Siting {
    /// Puts the relay into a scenario, and gives its name.
    pub fn add_to(&self, draft: &mut Draft) -> String {
        let mut name = format!("new-{}", self.at.trim_start_matches("new-"));
        while draft.sites.iter().any(|site| site.site == name) {
            name.push('+');
        }
        let (village, x_km, y_km) = (self.village.clone(), self.x_km, self.y_km);
        draft.sites.push(SiteRow {
            site: name.clone(),
            kind: SiteKind::Relay,
            village,
            x_km,
            y_km,
            market: None,
        });
        // A survey's errors about the place are errors about its roof too, so each table is continued by itself.
        // One with no rows is estimated from the map, which now has the new site.
        let survey = draft.survey.as_mut().filter(|rows| !rows.is_empty());
        survey.into_iter().chain([&mut draft.links]).for_each(|rows| self.add_links(&name, rows));
        name
    }

    /// Each is the same both ways.
    fn add_links(&self, name: &str, rows: &mut Vec<LinkRow>) {
        let heard = rows.iter().filter(|row| row.from == self.at && row.to != self.at);
        let mut links =
            Vec::from_iter(heard.map(|row| (row.to.clone(), row.snr_db + self.gain_db, row.loss)));
        links.push((self.at.clone(), NEXT_DOOR_SNR_DB, NEXT_DOOR_LOSS));
        for (other, snr_db, loss) in links {
            let ends = [(name.into(), other.clone()), (other, name.into())];
            rows.extend(ends.map(|(from, to)| LinkRow { from, to, snr_db, loss }));
        }
    }
}

pub fn advise(valley: &Valley, demand: &Demand, loads: &Loads) -> Vec<Siting> {
    let hops = valley.hops();
    let busiest = loads.busiest().into_iter().take(RELAYS_TO_RELIEVE);
    let mut places: Vec<_> =
        busiest.flat_map(|(relay, _)| hops[relay].iter().map(|hop| hop.to).chain([relay])).collect();
    places.sort_unstable();
    places.dedup();

    let gain_db = roof_gain_db(valley);
    let siting = |place: usize| {
        let gain_db = if place < valley.relays { 0.0 } else { gain_db };
        let relay = relay_at(valley, place, gain_db);
        let after = flow::route(&valley.with_relay(&relay), demand);
        Siting {
            gain_db,
            at: relay.name,
            village: relay.village,
            x_km: relay.x_km,
            y_km: relay.y_km,
            peak_load: after.peak(),
            relief: 1.0 - after.strain() / loads.strain(),
        }
    };
    let mut sitings: Vec<_> =
        places.into_par_iter().map(siting).filter(|siting| siting.relief > 0.0).collect();
    sitings.sort_by(|a, b| b.relief.total_cmp(&a.relief));
    sitings.truncate(SITINGS);
    sitings
}

fn relay_at(valley: &Valley, place: usize, gain_db: f32) -> Site {
    let (mut relay, to) = (valley.survey.sites[place].clone(), SiteId::at(place));
    relay.is_market = false;
    relay.links.to_mut().retain(|link| link.to != to);
    for link in relay.links.to_mut() {
        link.snr_db += gain_db;
    }
    relay.links.to_mut().push(Link { to, snr_db: NEXT_DOOR_SNR_DB, loss: NEXT_DOOR_LOSS });
    relay
}

/// How much better a roof is heard than the ground: the median, over the links between relays, of
/// their lead over the link from a relay to a spot that is most like them in length.
fn roof_gain_db(valley: &Valley) -> f32 {
    let links = (0..valley.relays).map(SiteId::at).flat_map(|from| {
        valley.survey.site(from).links.iter().map(move |link| (valley.survey.km(from, link.to), link))
    });
    let (roofs, ground): (Vec<_>, Vec<_>) =
        links.filter(|&(km, _)| km <= FAIR_LINK_KM).partition(|(_, link)| link.to.index() < valley.relays);
    let lead = |&(km, roof): &(f64, &Link)| {
        let alike = ground.iter().min_by(|a, b| (a.0 - km).abs().total_cmp(&(b.0 - km).abs()))?;
        Some(roof.snr_db - alike.1.snr_db)
    };
    let mut leads: Vec<_> = roofs.iter().filter_map(lead).collect();
    leads.sort_by(f32::total_cmp);
    leads.get(leads.len() / 2).map_or(0.0, |lead| lead.max(0.0))
}
