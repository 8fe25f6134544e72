//! Six villages along a road. The four furthest from the market make one ward, whose seats lie in two of them.

use harrow_base::Time;
use harrow_charter::estimate_snr_db;
use harrow_scenario::Scenario;
use harrow_scenario::draft::{HandsetRow, Line, LinkRow, MemberRow, SiteKind, SiteRow, Verb};
use harrow_scenario::draw::Recipe;
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;

const HOUSEHOLDS: usize = 828;
const VILLAGES: [(f64, f64); 6] =
    [(0.0, 0.29), (4.16, -0.16), (8.33, 0.09), (12.49, 0.22), (16.66, 0.04), (20.82, -0.31)];
const MARKET: (f64, f64) = (4.46, 0.2);
#[rustfmt::skip]
const RELAYS: [(f64, f64); 22] = [
    (-0.06, 0.43), (-0.37, 0.36), (-0.03, 0.14), (2.08, -0.24), (4.21, 0.47), (4.33, 0.11), (5.55, 0.28), (6.94, 0.09),
    (8.48, 0.4), (7.8, -0.56), (10.41, 0.06), (12.42, 0.41), (12.52, 0.17), (12.49, 0.19), (13.88, 0.09),
    (15.27, -0.06), (16.91, -0.22), (16.33, -0.25), (18.74, 0.04), (21.24, -0.14), (21.37, 0.42), MARKET,
];

fn valley() -> Scenario {
    let mut draft = Recipe::HAMLET.draw(1);
    let site = |site, kind, (x_km, y_km): (f64, f64)| SiteRow {
        site,
        kind,
        village: format!("v{}", (x_km / 4.17).round() as usize),
        x_km,
        y_km,
        market: None,
    };
    let relays = RELAYS.iter().enumerate().map(|(n, &at)| site(format!("r{n}"), SiteKind::Relay, at));
    let homes = VILLAGES.iter().enumerate().map(|(n, &at)| site(format!("v{n}"), SiteKind::Spot, at));
    draft.sites = relays.chain(homes).chain([site("market".into(), SiteKind::Spot, MARKET)]).collect();
    let link = |from: &SiteRow, to: &SiteRow| {
        let roofs = [from, to].iter().filter(|it| it.kind == SiteKind::Relay).count();
        let snr_db = estimate_snr_db((from.x_km - to.x_km).hypot(from.y_km - to.y_km), roofs);
        let link = LinkRow { from: from.site.clone(), to: to.site.clone(), snr_db, loss: 0.06 };
        (snr_db >= -20.0 && (from != to || roofs == 0)).then_some(link)
    };
    draft.links =
        draft.sites.iter().flat_map(|from| draft.sites.iter().filter_map(|to| link(from, to))).collect();
    let household = |n| {
        let handset =
            HandsetRow { handset: format!("h{n}"), home: format!("v{}", n * VILLAGES.len() / HOUSEHOLDS) };
        (handset, MemberRow { member: format!("m{n}"), handset: format!("h{n}"), credit_limit: 0 })
    };
    (draft.handsets, draft.members) = (0..HOUSEHOLDS).map(household).unzip();
    draft.events = vec![Line { t: 4.0 * 3600.0, verb: Verb::Audit }];
    Scenario::found(&draft).unwrap()
}

#[test]
#[should_panic(expected = "in the third hour")]
fn the_start_of_a_long_ward_is_over_in_two_hours() {
    let scenario = valley();
    let mut simulation = Simulation::new(&scenario, Mischief::default(), ());
    while simulation.now() < Time::from_secs(3 * 3600) && simulation.advance() {}
    let mut sent_s = [0.0; RELAYS.len()];
    for frame in &simulation.take_stock().record.frames {
        if scenario.is_relay(frame.node) && frame.at.as_secs() >= 2 * 3600 {
            sent_s[frame.node.index()] += frame.airtime(&scenario.charter.band).as_secs_f64();
        }
    }
    assert!(
        sent_s.iter().all(|&it| it < 27.0),
        "with no trade, relays sent {sent_s:.0?} of their 36 s in the third hour"
    );
}
