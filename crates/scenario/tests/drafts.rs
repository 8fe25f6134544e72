//! Reading, checking, drawing and scaling scenarios.

use std::collections::BTreeSet;
use std::fs;

use harrow_charter::MemberId;
use harrow_scenario::draft::Verb;
use harrow_scenario::draw::{Day, Recipe, Shape};
use harrow_scenario::{Action, Draft, Figures, Record, Scenario};

const STORMY: Recipe = Recipe { faults: 30, handsets: 4, members: 5, ..Recipe::HAMLET };

/// Loads a small valley, one of whose files has been replaced.
fn load_with(file: &str, text: &str) -> Result<Scenario, String> {
    let folder = tempfile::tempdir().unwrap();
    STORMY.draw(1).write(folder.path()).unwrap();
    fs::write(folder.path().join(file), text).unwrap();
    Scenario::load(folder.path(), None).map_err(|error| error.to_string())
}

#[test]
fn every_drawn_storm_is_sound_and_reads_back_as_it_was_written() {
    for seed in 0..20 {
        let (draft, folder) = (STORMY.draw(seed), tempfile::tempdir().unwrap());
        draft.write(folder.path()).unwrap();
        assert_eq!(Draft::read(folder.path()).unwrap(), draft);
        Scenario::found(&draft).unwrap();
    }
}

#[test]
fn a_mistake_is_reported_with_its_place_and_its_cure() {
    let pay = |amount: &str| {
        format!(r#"{{"t":1,"do":"pay","id":"p","payer":"m1","payee":"m2","amount":{amount}}}"#)
    };
    for (file, text, expected) in [
        ("events.jsonl", &*pay("9007199254740992"), "events.jsonl, line 1: an amount must be below 2^53"),
        ("events.jsonl", &pay("-1"), "events.jsonl, line 1: invalid value"),
        ("events.jsonl", &[pay("1"), pay("2")].join("\n"), "line 2: the id `p` clashes"),
        ("events.jsonl", &pay(r#"1,"handset":"h3""#), "lacks the payer's key"),
        ("events.jsonl", "{\"t\":2,\"do\":\"heal\"}\n{\"t\":1,\"do\":\"heal\"}", "line 2: `t` goes back"),
        ("events.jsonl", r#"{"t":1,"do":"off","node":"r99"}"#, "no relay or handset is named `r99`"),
        ("events.jsonl", r#"{"t":1,"do":"off","node":"m1.w8"}"#, "count them from 1 to 7"),
        ("events.jsonl", r#"{"t":1,"do":"wipe","node":"r1"}"#, "put an `off` before"),
        ("events.jsonl", r#"{"t":1,"do":"clock","node":"h1","error_s":5}"#, "only at t = 0, or while"),
        ("survey.csv", "", "survey.csv: the file is empty"),
        ("survey.csv", "from,to,snr_db,loss\nr0,r99,3,0", "survey.csv, line 2: no site is named `r99`"),
        ("events.jsonl", r#"{"t":1,"do":"lie","node":"h1"}"#, "only a relay"),
        ("events.jsonl", r#"{"t":1,"do":"dance"}"#, "unknown variant `dance`"),
        (
            "members.csv",
            "member,handset,credit_limit\nm0,h0,1\nm1,h0,lots",
            "members.csv: line 3: write “credit_limit” in hundredths",
        ),
        ("handsets.csv", "handset,home\nh0,r0", "handsets.csv, line 2: no spot is named `r0`"),
        ("links.csv", "from,to,snr_db,loss\nr0,r1,3,7", "links.csv, line 2: `loss` is a chance"),
        ("scenario.toml", "seed = 1", "missing field `start_hour`"),
    ] {
        let error = load_with(file, text).expect_err(text);
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_survey_is_read_as_a_spreadsheet_saves_it() {
    let survey = |text| load_with("survey.csv", text).unwrap().charter.survey.clone();
    let clean = survey("from,to,snr_db,loss\nr0,r1,-3.5,0.25\n");
    assert_eq!(Vec::from_iter(clean.sites[0].links.iter().map(|it| (it.snr_db, it.loss))), [(-3.5, 0.25)]);
    for text in [
        "sep=;\r\nFrom;To;SNR (dB);Loss\r\nr0;r1;−3,5;0,25\r\n;;;\r\n",
        "Our survey\n\nfrom\tto\tsnr_db\tloss\tweather\nr0 \t r1\t-3.5\t0.25\train\n",
    ] {
        assert_eq!(survey(text), clean, "{text}");
    }
    let error = load_with("survey.csv", "from,to,snr_db,loss\rr0,r1,3,0\rr1,r0,n/a,0\r").unwrap_err();
    assert!(error.contains("survey.csv: line 3: “n/a” is no number"), "{error}");
}

#[test]
fn a_relay_can_be_named_as_a_members_witness() {
    let scenario = load_with("events.jsonl", r#"{"t":1,"do":"off","node":"m2.w3"}"#).unwrap();
    assert_eq!(scenario.events[0].action, Action::Off(scenario.charter.witnesses(MemberId(2))[2].into()));
}

#[test]
fn scaling_drops_or_adds_requests_and_leaves_a_sound_scenario() {
    for (factor, expected) in [(0.25, 200..300), (2.5, 2400..2650)] {
        let mut draft = Recipe { payments: 1000, texts: 1000, ..STORMY }.draw(1);
        draft.scale(factor, factor);
        let payments = draft.events.iter().filter(|line| matches!(line.verb, Verb::Pay { .. })).count();
        let texts = draft.events.iter().filter(|line| matches!(line.verb, Verb::Text { .. })).count();
        assert!(expected.contains(&payments) && expected.contains(&texts), "{payments} and {texts}");
        Scenario::found(&draft).unwrap();
    }
}

fn count(draft: &Draft, counts: impl Fn(&Verb) -> bool) -> usize {
    draft.events.iter().filter(|line| counts(&line.verb)).count()
}

#[test]
fn a_full_sized_market_has_its_trade_its_rush_and_its_texts() {
    let draft = Day::named("market-hour").unwrap().draw(1, &["See you there", "ok"]).unwrap();
    assert_eq!(count(&draft, |verb| matches!(verb, Verb::Pay { .. })), 5500);
    assert_eq!(count(&draft, |verb| matches!(verb, Verb::Text { .. })), 4000);
    let figures = Figures::of(&Scenario::found(&draft).unwrap(), &Record::default());
    assert!((1700..2200).contains(&figures.rush.never()), "{} in the rush", figures.rush.never());
}

#[test]
fn wages_come_from_one_member_and_bursts_and_dues_go_to_one() {
    for (name, payers, payees) in [("wages", 1..=1, 30), ("burst", 50..=50, 1), ("dues", 3990..=3999, 1)] {
        let scenario = Scenario::found(&Day::named(name).unwrap().draw(1, &[]).unwrap()).unwrap();
        let purchases = scenario.events.iter().filter_map(|event| match &event.action {
            Action::Request(_, harrow_node::Request::Pay(_, it)) => Some((it.payer, it.payee)),
            _ => None,
        });
        let (from, to): (BTreeSet<_>, BTreeSet<_>) = purchases.unzip();
        assert!(payers.contains(&from.len()) && to.len() == payees, "{name}: {} to {}", from.len(), to.len());
    }
}

#[test]
fn a_warm_market_hour_opens_after_three_hours_and_loses_three_relays_as_its_rush_begins() {
    let draft = Day::named("market-hour-warm-outage").unwrap().draw(1, &[]).unwrap();
    let scenario = Scenario::found(&draft).unwrap();
    let rush = Figures::of(&scenario, &Record::default()).rush_begins.as_secs_f64();
    let times =
        |is: fn(&Verb) -> bool| draft.events.iter().filter(move |line| is(&line.verb)).map(|line| line.t);
    assert_eq!(scenario.nodes.len(), 999);
    assert!(times(|verb| matches!(verb, Verb::Pay { .. })).all(|t| (10_800.0..14_400.0).contains(&t)));
    assert_eq!(Vec::from_iter(times(|verb| matches!(verb, Verb::Off { .. }))), [rush; 3]);
}

#[test]
fn a_storm_is_added_in_the_rush_and_only_to_a_calm_scenario() {
    let calm = Day::named("market-hour").unwrap().draw(2, &[]).unwrap();
    let rush = Figures::of(&Scenario::found(&calm).unwrap(), &Record::default()).rush_begins.as_secs_f64();
    let stormy = calm.with_storm_in_the_rush(60).unwrap();
    Scenario::found(&stormy).unwrap();
    let strikes =
        stormy.events.iter().filter(|line| matches!(line.verb, Verb::Off { .. } | Verb::Pause { .. }));
    assert!(strikes.clone().count() >= 20);
    assert!(strikes.map(|line| line.t - rush).all(|after| (0.0..330.0).contains(&after)));
    assert!(stormy.with_storm_in_the_rush(1).is_err());
}

#[test]
fn a_rough_valley_has_a_wrong_survey_wrong_clocks_and_a_morning_of_restarts() {
    let mut draft = Recipe { handsets: 100, members: 100, ..Recipe::HAMLET }.draw(1);
    assert!(!draft.clone().restart_handsets(), "it starts too late in the day");
    draft.settings.start_hour = 4.0;
    let exact = draft.clone();
    draft.roughen();
    assert!(draft.restart_handsets());
    assert_eq!(draft.links, exact.links);

    let errors =
        draft.survey.iter().flatten().zip(&exact.links).map(|(one, other)| one.snr_db - other.snr_db);
    let deviation_db = (errors.map(|db| db * db).sum::<f32>() / exact.links.len() as f32).sqrt();
    assert!((2.4..3.6).contains(&deviation_db), "{deviation_db}");
    let events = Scenario::found(&draft).unwrap().events;
    let count = |is_it: fn(&Action) -> bool| events.iter().filter(|event| is_it(&event.action)).count();
    assert_eq!(count(|action| matches!(action, Action::Clock(..))), 100);
    assert!((130..170).contains(&count(|action| matches!(action, Action::On(_)))));
}

#[test]
fn a_mouth_has_its_market_near_one_end_and_a_basin_is_as_wide_as_it_is_long() {
    let measure = |shape| {
        let sites = Day::named("market-hour").unwrap().with_shape(shape).draw(1, &[]).unwrap().sites;
        let market_km = sites.iter().find(|site| site.site.starts_with("market")).unwrap().x_km;
        let (x_km, y_km): (Vec<_>, Vec<_>) = sites.iter().map(|site| (site.x_km, site.y_km)).unzip();
        let span = |km: Vec<f64>| {
            km.iter().copied().fold(f64::MIN, f64::max) - km.into_iter().fold(f64::MAX, f64::min)
        };
        (market_km, span(x_km) / span(y_km))
    };
    let [line, mouth, basin] = [Shape::Line, Shape::Mouth, Shape::Basin].map(measure);
    assert!(line.0 > 15.0 && line.1 > 3.0, "{line:?}");
    assert!(mouth.0 < 8.0 && mouth.1 > 3.0, "{mouth:?}");
    assert!((0.7..1.4).contains(&basin.1), "{basin:?}");
}

#[test]
fn an_outage_takes_three_relays_for_good_and_leaves_every_ward_a_quorum() {
    let scenario =
        Scenario::found(&Day::named("market-day-outage").unwrap().draw(1, &["ok"]).unwrap()).unwrap();
    let off = |action: &Action| if let Action::Off(node) = *action { Some(node.index()) } else { None };
    let lost = Vec::from_iter(scenario.events.iter().filter_map(|event| off(&event.action)));
    assert_eq!(lost.len(), 3);
    assert!(!scenario.events.iter().any(|event| matches!(event.action, Action::On(_))));
    let seats_lost =
        |ward: &harrow_charter::Ward| ward.seats.iter().filter(|it| lost.contains(&it.index())).count();
    assert_eq!(scenario.charter.wards.iter().map(seats_lost).max(), Some(2));
}

/// A rehearsal's valley has radios and no members.
#[test]
fn a_draft_with_empty_tables_reads_back_as_it_was_written() {
    let memberless = Draft { members: Vec::new(), ..STORMY.draw(1) };
    let bare = Draft {
        sites: Vec::new(),
        links: Vec::new(),
        survey: Some(Vec::new()),
        handsets: Vec::new(),
        ..memberless.clone()
    };
    for draft in [memberless, bare] {
        let folder = tempfile::tempdir().unwrap();
        draft.write(folder.path()).unwrap();
        assert_eq!(Draft::read(folder.path()).unwrap(), draft);
    }
}
