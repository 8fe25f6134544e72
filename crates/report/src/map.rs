//! The valley from above, with each relay's load.

use harrow_base::radio::SpreadingFactor;
use harrow_charter::{RelayId, Site};
use harrow_scenario::{Figures, Scenario};
use maud::{Markup, html};

use crate::chart::{BLUE, WIDTH};
use crate::{heat, heat_legend};

const MARGIN: f64 = 30.0;
const HEIGHT_MAX: f64 = 480.0;
/// A link is drawn if it carries this share of lone SF7 frames.
const GOOD_DELIVERY: f32 = 0.7;
const RELAYS_NAMED: usize = 6;

pub fn draw(scenario: &Scenario, figures: &Figures) -> Markup {
    let charter = &scenario.charter;
    let sites = &charter.survey.sites;
    let (relays, spots) = sites.split_at(charter.relays.len());
    let extent = |of: fn(&Site) -> f64| {
        sites
            .iter()
            .map(of)
            .fold((f64::INFINITY, f64::NEG_INFINITY), |(least, most), km| (least.min(km), most.max(km)))
    };
    let ((west, east), (south, north)) = (extent(|site| site.x_km), extent(|site| site.y_km));
    let per_km = ((WIDTH - 2.0 * MARGIN) / (east - west).max(1.0)).min(HEIGHT_MAX / (north - south).max(1.0));
    let height = ((north - south) * per_km + 3.0 * MARGIN).round();
    let x = |site: &Site| (WIDTH / 2.0 + (site.x_km - (west + east) / 2.0) * per_km).round();
    let y = |site: &Site| (MARGIN + (north - site.y_km) * per_km).round();

    let busiest = figures.busiest_relays();
    let most = busiest.first().map_or(0.0, |relay| relay.seconds).max(1.0);
    let is_witness = |relay| charter.wards.iter().any(|ward| ward.seats.contains(&RelayId::at(relay)));
    let good_links = relays.iter().enumerate().flat_map(|(number, from)| {
        (from.links.iter())
            .filter(move |link| link.to.index() < number)
            .filter(|link| link.delivery(SpreadingFactor::Sf7, charter.band.fading_db) >= GOOD_DELIVERY)
            .map(move |link| (from, &relays[link.to.index()]))
    });
    html! {
        p.note {
            "A circle is a relay, and its area the airtime that it used. Witnesses have a dark rim. Lines are good "
            "SF7 links, dots are places where members live, and the blue square is the market."
        }
        (heat_legend("Budget used in its fullest hour:"))
        svg viewBox={ "0 0 " (WIDTH) " " (height) } role="img" aria-label="A map of the relays and their loads" {
            @for (from, to) in good_links { line x1=(x(from)) y1=(y(from)) x2=(x(to)) y2=(y(to)) stroke="#d5dad3" {} }
            @for spot in spots { circle cx=(x(spot)) cy=(y(spot)) r="1.5" fill="#9aa39b" { title { (spot.name) } } }
            @for (number, (site, load)) in relays.iter().zip(&figures.relays).enumerate() {
                @let radius = (10.0 * (load.seconds / most).sqrt()).max(2.5);
                circle cx=(x(site)) cy=(y(site)) r=(format!("{radius:.1}")) fill=(heat(load.peak))
                    stroke=(if is_witness(number) { "#1f2421" } else { "#c4c9c2" }) {
                    title { (format!("{}: {:.0} s, {:.0}% in its fullest hour", site.name, load.seconds, 100.0 * load.peak)) }
                }
            }
            @for spot in spots.iter().filter(|spot| spot.is_market) {
                rect x=(x(spot) - 3.0) y=(y(spot) - 3.0) width="6" height="6" fill=(BLUE) { title { (spot.name) } }
            }
            @for site in relays.iter().filter(|site| busiest.iter().take(RELAYS_NAMED).any(|relay| relay.name == site.name)) {
                text x=(x(site)) y=(y(site) - 13.0) text-anchor="middle" stroke="#fff" stroke-width="3" paint-order="stroke" { (site.name) }
            }
            line x1=(MARGIN) x2=(MARGIN + per_km.round()) y1=(height - 12.0) y2=(height - 12.0) stroke="#59625b" {}
            text x=(MARGIN + per_km.round() + 6.0) y=(height - 8.0) { "1 km" }
        }
    }
}
