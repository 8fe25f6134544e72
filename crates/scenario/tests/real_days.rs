//! The real day, and the valleys unlike the usual one.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use harrow_air::{Hardware, Sensing};
use harrow_scenario::draft::{LinkRow, SiteRow, Verb};
use harrow_scenario::draw::{Day, Recipe};
use harrow_scenario::{Draft, Scenario};
use itertools::Itertools;

fn draw(name: &str) -> Draft {
    Day::named(name).unwrap().draw(1, &["ok"]).unwrap()
}

fn site<'a>(draft: &'a Draft, name: &str) -> &'a SiteRow {
    draft.sites.iter().find(|site| site.site == name).unwrap()
}

/// When each payment is made, and where its payer and its payee stand.
fn sales(draft: &Draft) -> Vec<(f64, [&SiteRow; 2])> {
    let handsets: BTreeMap<_, _> = draft.members.iter().map(|row| (&row.member, &row.handset)).collect();
    let mut spots: BTreeMap<_, _> = draft.handsets.iter().map(|row| (&row.handset, &row.home)).collect();
    let mut sales = Vec::new();
    for line in &draft.events {
        match &line.verb {
            Verb::Move { handset, spot } => _ = spots.insert(handset, spot),
            Verb::Pay { payer, payee, .. } => {
                sales.push((line.t, [payer, payee].map(|member| site(draft, spots[handsets[member]]))));
            }
            _ => {}
        }
    }
    sales
}

#[test]
fn a_real_day_has_the_markets_trade_and_nobody_uses_a_handset_that_is_off() {
    let draft = draw("real-day");
    let sales = sales(&draft);
    assert_eq!(sales.len(), 25_000);
    assert!(sales.iter().flat_map(|(_, spots)| spots).all(|spot| spot.is_market()));

    let handsets: BTreeMap<_, _> = draft.members.iter().map(|row| (&row.member, &row.handset)).collect();
    let (mut off, mut off_max) = (BTreeSet::new(), 0);
    for line in &draft.events {
        match &line.verb {
            Verb::Off { node } => _ = off.insert(node),
            Verb::On { node } => _ = off.remove(node),
            Verb::Text { sender: one, recipient: other, .. } | Verb::Pay { payer: one, payee: other, .. } => {
                assert!(!off.contains(handsets[one]) && !off.contains(handsets[other]), "{line:?}");
            }
            _ => {}
        }
        off_max = off.len().max(off_max);
    }
    assert!(off.is_empty() && (600..2400).contains(&off_max), "{off_max} were off");
}

#[test]
fn a_real_survey_lacks_links_and_has_false_ones() {
    let draft = draw("real-day");
    let ends =
        |links: &[LinkRow]| BTreeSet::from_iter(links.iter().map(|it| (it.from.clone(), it.to.clone())));
    let (real, surveyed) = (ends(&draft.links), ends(draft.survey.as_ref().unwrap()));
    assert!(real.difference(&surveyed).any(|(from, to)| from.starts_with('r') && to.starts_with('r')));
    assert!((10..=60).contains(&surveyed.difference(&real).count()));
}

#[test]
fn the_failure_is_added_to_the_same_real_day_and_one_relay_stays_off() {
    let (calm, failing) = (draw("real-day"), draw("real-day-failure"));
    Scenario::found(&failing).unwrap();
    assert_eq!(sales(&calm), sales(&failing));
    let count = |is_it: fn(&Verb) -> bool| failing.events.iter().filter(|line| is_it(&line.verb)).count();
    assert_eq!(
        count(|verb| matches!(verb, Verb::Off { .. })),
        count(|verb| matches!(verb, Verb::On { .. })) + 1
    );
}

#[test]
fn with_two_towns_both_parties_stand_in_the_same_market() {
    let draft = draw("real-day-two-towns");
    let sales = sales(&draft);
    assert!(sales.iter().all(|(_, [payer, payee])| payer.is_market() && payer.village == payee.village));
    let by_town = sales.iter().counts_by(|(_, [payer, _])| &payer.village);
    assert!(by_town.len() == 2 && by_town.values().all(|&count| count > 5000), "{by_town:?}");
}

#[test]
fn a_second_rush_comes_in_the_second_half_of_the_market() {
    let busiest_late_minute = |name| {
        let minutes = sales(&draw(name)).into_iter().map(|(t, _)| t as u32 / 60).collect_vec();
        minutes.into_iter().filter(|&minute| minute > 11 * 60 + 10).counts().into_values().max().unwrap()
    };
    assert!(busiest_late_minute("real-day") < 150 && busiest_late_minute("real-day-two-rushes") > 600);
}

#[test]
fn a_spread_market_is_300_m_long() {
    let draft = draw("real-day-spread");
    let length_km = site(&draft, "market-east").x_km - site(&draft, "market-west").x_km;
    assert!((length_km - 0.3).abs() < 0.002, "{length_km}");
}

#[test]
fn a_wide_markets_ends_barely_hear_each_other_and_its_survey_does_not_show_it() {
    let draft = draw("real-day-wide");
    let across = |links: &[LinkRow]| {
        links.iter().find(|it| it.from == "market-east" && it.to == "market-west").unwrap().snr_db
    };
    assert!(across(&draft.links) < -7.5 && across(draft.survey.as_ref().unwrap()) > -3.0);
}

#[test]
fn stalls_that_leave_early_are_paid_for_ten_minutes_more() {
    let draft = draw("real-day-early-stalls");
    Scenario::found(&draft).unwrap();
    let after_leaving = sales(&draft).into_iter().filter(|(_, [_, payee])| !payee.is_market()).collect_vec();
    assert!((100..1000).contains(&after_leaving.len()), "{}", after_leaving.len());
    assert!(after_leaving.iter().all(|(t, _)| (9.0 * 3600.0..11.0 * 3600.0 + 600.0).contains(t)));
}

#[test]
fn two_days_running_each_have_a_whole_market() {
    let draft = draw("real-day-two-days");
    Scenario::found(&draft).unwrap();
    let sales = sales(&draft);
    assert!(sales.iter().flat_map(|(_, spots)| spots).all(|spot| spot.is_market()));
    let by_day = sales.iter().counts_by(|(t, _)| *t as u32 / 86_400);
    assert_eq!((by_day[&0], by_day[&1]), (25_000, 25_000));
}

#[test]
fn arms_and_dales_reach_far_out_on_both_sides() {
    for name in ["real-day-forked", "real-day-dales"] {
        let (south_km, north_km) = draw(name).sites.iter().map(|it| it.y_km).minmax().into_option().unwrap();
        assert!(south_km < -6.5 && north_km > 6.5, "{name}: {south_km} to {north_km}");
    }
}

#[test]
fn shuffling_changes_the_members_numbers_and_nothing_that_they_do() {
    let (plain, shuffled) = (draw("real-day"), draw("real-day-shuffled"));
    assert!(plain.events == shuffled.events);
    assert!(plain.members.iter().zip(&shuffled.members).filter(|(one, other)| one == other).count() < 10);
}

#[test]
fn hardware_is_plain_unless_it_is_set_and_a_mistake_in_it_is_named() {
    let load = |table: &str| {
        let folder = tempfile::tempdir().unwrap();
        Recipe::HAMLET.draw(1).write(folder.path()).unwrap();
        let path = folder.path().join("scenario.toml");
        let settings = fs::read_to_string(&path).unwrap();
        fs::write(&path, settings.split("[hardware]").next().unwrap().to_owned() + table).unwrap();
        Scenario::load(folder.path(), None).map(|it| it.hardware).map_err(|error| error.to_string())
    };
    assert_eq!(load(""), Ok(Hardware::PLAIN));
    assert_eq!(
        load("[hardware]\nsensing = 'locked'"),
        Ok(Hardware { sensing: Sensing::Locked, ..Hardware::PLAIN })
    );
    assert!(load("[hardware]\nrelay_lag = 70").unwrap_err().contains("relay_lag_ms"));
    assert!(load("[hardware]\nshared_fading = 2").unwrap_err().contains("from 0 to 1"));
}
