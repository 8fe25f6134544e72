//! Valleys joined end to end make one scenario that can be founded and played.

use harrow_base::radio::Band;
use harrow_scenario::draft::{HandsetRow, Line, LinkRow, MemberRow, Settings, SiteKind, SiteRow, Verb};
use harrow_scenario::{Draft, Scenario};

/// Twenty relays a kilometre apart that hear each other up to 3 km, and forty members who all pay each other.
fn valley() -> Draft {
    let site = |site, kind, x_km| SiteRow { site, kind, village: "v".into(), x_km, y_km: 0.0, market: None };
    let mut sites: Vec<_> = (0..20).map(|km| site(format!("r{km}"), SiteKind::Relay, km.into())).collect();
    sites.push(site("market".into(), SiteKind::Spot, 9.5));
    let pairs = sites.iter().flat_map(|from| sites.iter().map(move |to| (from, to)));
    let links = (pairs.filter(|(from, to)| from != to && (from.x_km - to.x_km).abs() <= 3.0))
        .map(|(from, to)| LinkRow { from: from.site.clone(), to: to.site.clone(), snr_db: 0.0, loss: 0.1 });
    let pay = |n: u32| {
        let (payer, payee) = (format!("m{}", n / 40), format!("m{}", n % 40));
        Line { t: n.into(), verb: Verb::Pay { id: format!("p{n}"), payer, payee, amount: 1, handset: None } }
    };
    let mut events: Vec<_> = (0..1600).filter(|n| n / 40 != n % 40).map(pay).collect();
    events.push(Line { t: 1700.0, verb: Verb::Off { node: "m3.w2".into() } });
    let radio = Band::EU868;
    let member = |n| MemberRow { member: format!("m{n}"), handset: format!("h{n}"), credit_limit: 100 };
    Draft {
        sample: None,
        settings: Settings {
            seed: 1,
            start_hour: 8.0,
            end_s: 3600.0,
            nearby_km: 6.0,
            clock_drift_ppm: 0.0,
            hardware: Default::default(),
            radio,
        },
        survey: None,
        links: links.collect(),
        sites,
        handsets: (0..40).map(|n| HandsetRow { handset: format!("h{n}"), home: "market".into() }).collect(),
        members: (0..40).map(member).collect(),
        events,
    }
}

#[test]
fn three_valleys_make_one_exchange_with_three_markets() {
    let joined = Draft::join(vec![valley(); 3], 0.05).unwrap();
    let charter = Scenario::found(&joined).unwrap().charter;
    assert_eq!((charter.relays.len(), charter.members.len(), charter.survey.markets().len()), (60, 120, 3));

    let hears = |from: &str, to: &str| joined.links.iter().any(|link| link.from == from && link.to == to);
    assert!(hears("r19-1", "r0-2") && hears("r0-3", "r19-2"));
    assert!(!hears("r10-1", "r0-2") && !hears("r19-1", "r0-3"));
}

#[test]
fn a_share_of_payments_go_to_the_next_valley_and_no_farther() {
    let joined = Draft::join(vec![valley(); 3], 0.05).unwrap();
    let mut payments = [[0; 3]; 3];
    for line in &joined.events {
        if let Verb::Pay { payer, payee, .. } = &line.verb {
            let [from, to] =
                [payer, payee].map(|name| name.rsplit_once('-').unwrap().1.parse::<usize>().unwrap());
            payments[from - 1][to - 1] += 1;
        }
    }
    for (from, next) in [(0, 1), (1, 2), (2, 1)] {
        assert_eq!(payments[from][from] + payments[from][next], 1560);
        assert!((50..110).contains(&payments[from][next]), "{payments:?}");
    }
}

#[test]
fn valleys_on_different_bands_cannot_be_joined() {
    let mut other = valley();
    other.settings.radio.channels = 1;
    let error = Draft::join(vec![valley(), other], 0.05).unwrap_err();
    assert_eq!(error.place, "scenario.toml of scenario 2");
}
