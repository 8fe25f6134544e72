//! Three villages in a row. None has five relays, so one that is cut off has too few witnesses to pay.

use harrow_base::radio::Band;
use harrow_scenario::Draft;
use harrow_scenario::draft::{HandsetRow, Line, LinkRow, MemberRow, Settings, SiteKind, SiteRow, Verb};

pub const SHOPPER: &str = "Ada";
pub const STALLHOLDER: &str = "Bruno";
pub const STEWARD: &str = "Sam";
/// A visitor with a pocket handset, if the demo has its firmware.
pub const POCKETEER: &str = "Pia";
/// A blank handset at the market, for whoever wants to join.
pub const SPARE: &str = "spare";
pub const VACANCIES_PER_SPOT: usize = 4;
/// They pay the stall and text each other by themselves.
pub const REGULARS: [&str; 5] = ["Edith", "Farid", "Greta", "Hugo", "Ines"];

pub const MARKET: &str = "market";
const CREDIT_LIMIT: u64 = 20_000;

/// Each with its village, and its kilometres east and north.
const SITES: [(SiteKind, &str, &str, f64, f64); 11] = [
    (SiteKind::Relay, "church", "Harrow", 0.0, 1.0),
    (SiteKind::Relay, "mill", "Harrow", 0.1, 0.0),
    (SiteKind::Relay, "school", "Harrow", 1.5, 1.1),
    (SiteKind::Relay, "inn", "Harrow", 1.6, 0.1),
    (SiteKind::Relay, "bridge", "Overbeck", 2.7, 0.6),
    (SiteKind::Relay, "chapel", "Overbeck", 3.4, 1.15),
    (SiteKind::Relay, "barn", "Overbeck", 3.5, 0.0),
    (SiteKind::Relay, "quarry", "Fell End", 5.4, 1.0),
    (SiteKind::Spot, MARKET, "Harrow", 0.8, 0.55),
    (SiteKind::Spot, "cottages", "Overbeck", 4.1, 0.6),
    (SiteKind::Spot, "farm", "Fell End", 6.2, 0.3),
];

/// Each household, and where its handset is.
const HOUSEHOLDS: [(&[&str], &str); 9] = [
    (&[SHOPPER], MARKET),
    (&[STALLHOLDER], MARKET),
    (&[STEWARD], MARKET),
    (&["Cleo", "Dan"], "farm"),
    (&[REGULARS[0]], MARKET),
    (&[REGULARS[1]], MARKET),
    (&[REGULARS[2]], MARKET),
    (&[REGULARS[3]], "cottages"),
    (&[REGULARS[4]], "farm"),
];

pub fn draft(visitors: &[String]) -> Draft {
    let site = |(kind, site, village, x_km, y_km): (_, &str, &str, _, _)| SiteRow {
        site: site.into(),
        kind,
        village: village.into(),
        x_km,
        y_km,
        market: None,
    };
    let sites = Vec::from(SITES.map(site));
    let pairs = sites.iter().flat_map(|from| sites.iter().map(move |to| (from, to)));
    let links = pairs.filter(|(from, to)| from.site != to.site || from.kind == SiteKind::Spot).map(link);

    let settled = HOUSEHOLDS.into_iter().map(|(names, home)| (names.to_vec(), home));
    let (mut handsets, mut members) = (Vec::new(), Vec::new());
    for (names, home) in settled.chain(visitors.iter().map(|name| (vec![name.as_str()], MARKET))) {
        let handset = format!("handset-{}", handsets.len() + 1);
        let member = |name: &str| MemberRow {
            member: name.into(),
            handset: handset.clone(),
            credit_limit: CREDIT_LIMIT,
        };
        members.extend(names.into_iter().map(member));
        handsets.push(HandsetRow { handset, home: home.into() });
    }
    let radio = Band::EU868;
    // A clone is the one way for a scenario to have a radio that is no household's.
    let spare = Verb::Clone { member: SHOPPER.into(), handset: SPARE.into(), spot: MARKET.into() };
    Draft {
        sample: None,
        settings: Settings {
            seed: 1,
            start_hour: 9.0,
            end_s: 365.0 * 86_400.0,
            nearby_km: 8.0,
            clock_drift_ppm: 0.0,
            hardware: Default::default(),
            radio,
        },
        survey: None,
        links: links.collect(),
        handsets,
        members,
        events: vec![Line { t: 0.0, verb: spare }],
        sites,
    }
}

/// Good for about three kilometres.
fn link((from, to): (&SiteRow, &SiteRow)) -> LinkRow {
    let snr_db = 15.0 - 6.5 * (from.x_km - to.x_km).hypot(from.y_km - to.y_km);
    LinkRow { from: from.site.clone(), to: to.site.clone(), snr_db: snr_db as f32, loss: 0.02 }
}
