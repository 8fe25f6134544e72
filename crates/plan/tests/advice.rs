//! Two towns with one relay on the pass between them.

use harrow_base::radio::Band;
use harrow_plan::{Plan, Roofline};
use harrow_scenario::draft::{HandsetRow, Line, LinkRow, MemberRow, Settings, SiteKind, SiteRow, Verb};
use harrow_scenario::verdict::Outlook;
use harrow_scenario::{Draft, Record, Scenario};

/// Fourteen relays in each town, so that each can witness for itself. The market is in the west.
fn two_towns() -> Draft {
    let mut sites = Vec::new();
    let mut add = |site: String, kind, village: &str, x_km| {
        sites.push(SiteRow { site, kind, village: village.into(), x_km, y_km: 0.0, market: None });
    };
    for (town, x_km) in [("west", 0.0), ("east", 14.0)] {
        (0..14).for_each(|roof| add(format!("{town}{roof}"), SiteKind::Relay, town, x_km));
        add(format!("{town}-green"), SiteKind::Spot, town, x_km);
    }
    add("market".into(), SiteKind::Spot, "west", 0.0);
    add("pass".into(), SiteKind::Relay, "hills", 7.0);

    let pairs = sites.iter().flat_map(|from| sites.iter().map(move |to| (from, to)));
    let links = pairs.filter(|(from, to)| {
        let over_the_hill = from.kind == to.kind && (from.site == "pass") != (to.site == "pass");
        over_the_hill || from.village == to.village && from.site != to.site
    });
    let link = |(from, to): (&SiteRow, &SiteRow)| LinkRow {
        from: from.site.clone(),
        to: to.site.clone(),
        snr_db: 20.0,
        loss: 0.0,
    };
    let people = [("ann", "west-green"), ("bob", "west-green"), ("eve", "east-green")];
    let radio = Band::EU868;
    Draft {
        sample: None,
        settings: Settings {
            seed: 1,
            start_hour: 8.0,
            end_s: 36_000.0,
            nearby_km: 6.0,
            clock_drift_ppm: 0.0,
            hardware: Default::default(),
            radio,
        },
        survey: None,
        links: links.map(link).collect(),
        sites,
        handsets: people.map(|(name, home)| HandsetRow { handset: name.into(), home: home.into() }).into(),
        members: people
            .map(|(name, _)| MemberRow { member: name.into(), handset: name.into(), credit_limit: 0 })
            .into(),
        events: Vec::new(),
    }
}

/// Ann writes to Eve, once a second.
fn chat(draft: &mut Draft, from_s: u32, texts: u32) {
    draft.events.extend((from_s..from_s + texts).map(|t| Line {
        t: t.into(),
        verb: Verb::Text {
            id: format!("t{t}"),
            sender: "ann".into(),
            recipient: "eve".into(),
            body: t.to_string(),
        },
    }));
}

#[test]
fn the_pass_is_the_bottleneck_in_the_busiest_hour() {
    let mut draft = two_towns();
    chat(&mut draft, 0, 10);
    chat(&mut draft, 7200, 300);
    let plan = Plan::estimate(&draft).unwrap();
    assert_eq!((plan.busiest_from_s, plan.texts), (7200, 300));
    assert_eq!(plan.bottlenecks[0].relay, "pass");
    // 300 texts and acks of 65 bytes, at 1.74 ms a byte, out of 36 s.
    assert!((plan.bottlenecks[0].load - 0.944).abs() < 0.005, "{plan}");
}

#[test]
fn texts_between_two_who_have_met_at_the_market_cost_the_relays_nothing() {
    let mut draft = two_towns();
    let carry = |handset: &str, spot: &str| Line {
        t: 0.0,
        verb: Verb::Move { handset: handset.into(), spot: spot.into() },
    };
    draft.events.extend([carry("ann", "market"), carry("eve", "market")]);
    chat(&mut draft, 1, 100);
    let plan = Plan::estimate(&draft).unwrap();
    assert!(plan.bottlenecks.is_empty() && plan.sitings.is_empty(), "{plan}");
}

#[test]
fn losing_the_pass_cuts_off_a_town_and_its_witnesses_from_the_market() {
    let plan = Plan::estimate(&two_towns()).unwrap();
    let [loss] = &plan.losses[..] else { panic!("{plan}") };
    assert_eq!((loss.relay.as_str(), loss.members_without_quorum, loss.villages.len()), ("pass", 1, 1));
}

#[test]
fn a_second_relay_on_the_pass_halves_its_load_and_leaves_no_weak_point() {
    let mut draft = two_towns();
    chat(&mut draft, 0, 300);
    let before = Plan::estimate(&draft).unwrap();
    assert_eq!(before.sitings[0].at, "pass");

    before.sitings[0].add_to(&mut draft);
    let after = Plan::estimate(&draft).unwrap();
    assert!(after.bottlenecks[0].load < 0.52 * before.bottlenecks[0].load, "{after}");
    assert_eq!(
        after.bottlenecks[0].load, before.sitings[0].peak_load,
        "what was written is what was promised"
    );
    assert!(after.losses.is_empty(), "{after}");
}

#[test]
fn an_added_relay_does_not_gain_links_that_only_the_survey_has() {
    let mut draft = two_towns();
    chat(&mut draft, 0, 300);
    draft.survey = Some(draft.links.clone());
    draft.links.retain(|link| (&*link.from, &*link.to) != ("pass", "east0"));
    let name = Plan::estimate(&draft).unwrap().sitings[0].add_to(&mut draft);
    let has = |rows: &[LinkRow], to| rows.iter().any(|link| link.from == name && link.to == to);
    assert!(
        has(&draft.survey.unwrap(), "east0") && has(&draft.links, "east1") && !has(&draft.links, "east0")
    );
}

#[test]
fn a_few_payments_can_make_a_busier_hour_than_more_texts() {
    let mut draft = two_towns();
    chat(&mut draft, 0, 60);
    // Too far apart to share a batch.
    draft.events.extend((0..40).map(|n| {
        let (id, payer, payee) = (format!("p{n}"), "eve".into(), "ann".into());
        Line { t: (7200 + 85 * n).into(), verb: Verb::Pay { id, payer, payee, amount: 1, handset: None } }
    }));
    draft
        .events
        .insert(60, Line { t: 7000.0, verb: Verb::Move { handset: "eve".into(), spot: "market".into() } });
    let plan = Plan::estimate(&draft).unwrap();
    assert_eq!((plan.busiest_from_s, plan.payments, plan.texts), (7200, 40, 0));
}

#[test]
fn a_plan_is_refused_if_it_has_no_links_or_falls_in_two() {
    let refusal = |keeps: fn(&LinkRow) -> bool| {
        let mut draft = two_towns();
        draft.links.retain(keeps);
        Plan::estimate(&draft).unwrap_err().to_string()
    };
    assert!(refusal(|_| false).contains("a handset at west-green, east-green, market would be out of reach"));
    assert!(refusal(|link| link.from != "pass").contains("east0, east1"));
}

#[test]
fn a_place_that_rests_on_weak_links_is_named() {
    let mut draft = two_towns();
    assert_eq!(Plan::estimate(&draft).unwrap().faint, [""; 0]);
    draft.links.iter_mut().filter(|link| link.from == "east-green").for_each(|link| link.snr_db = -13.0);
    assert_eq!(Plan::estimate(&draft).unwrap().faint, ["east-green"]);
}

#[test]
fn the_bound_is_what_must_cross_the_pass() {
    let mut draft = two_towns();
    let verb =
        Verb::Pay { id: "p".into(), payer: "ann".into(), payee: "bob".into(), amount: 1, handset: None };
    draft.events.push(Line { t: 0.0, verb });
    chat(&mut draft, 0, 1000);
    let roofline = Roofline::of(&Scenario::found(&draft).unwrap(), &Record::default()).unwrap();
    // 1,000 texts of 21 bytes, 190 bytes to a frame of 0.318 s, out of 36 s.
    assert!((0.965..0.976).contains(&roofline.bounds[0].with_handsets_forwarding), "{roofline}");
}

/// Eve pays at the market so many times in an hour, and each batch crosses the pass to her witnesses.
fn shopping(payments: u32) -> Draft {
    let mut draft = two_towns();
    draft.events.push(Line { t: 0.0, verb: Verb::Move { handset: "eve".into(), spot: "market".into() } });
    draft.events.extend((1..=payments).map(|n| {
        let (id, payer, payee) = (format!("p{n}"), "eve".into(), "ann".into());
        let t = 10_800.0 + 3500.0 * f64::from(n) / f64::from(payments);
        Line { t, verb: Verb::Pay { id, payer, payee, amount: 1, handset: None } }
    }));
    draft
}

/// Perfect routing would share the payments among the four passes. Drawn valleys of that kind jam: see `journal/planning.md`.
#[test]
fn a_plan_that_copes_only_if_payments_go_round_a_busy_relay_is_not_passed() {
    let mut draft = shopping(2500);
    for name in ["high-pass", "low-pass", "far-pass"] {
        let pass = draft.sites.iter().find(|it| it.site == "pass").unwrap();
        draft.sites.push(SiteRow { site: name.into(), ..pass.clone() });
        let rename = |site: &String| if site == "pass" { name.into() } else { site.clone() };
        let links = draft.links.iter().filter(|it| it.from == "pass" || it.to == "pass");
        let links = links.map(|it| LinkRow { from: rename(&it.from), to: rename(&it.to), loss: 0.02, ..*it });
        draft.links.extend(Vec::from_iter(links));
    }
    let plan = Plan::estimate(&draft).unwrap();
    assert!(plan.bottlenecks[0].load < 0.5, "{plan}");
    assert_eq!(plan.verdict.outlook, Outlook::Tight);
    assert!(plan.verdict.reasons[1].ends_with("unless they go round it."), "{plan}");
}

#[test]
fn a_market_that_opens_as_the_radios_start_is_not_passed() {
    let mut draft = shopping(100);
    draft.events.iter_mut().skip(1).for_each(|line| line.t -= 10_800.0);
    let verdict = Plan::estimate(&draft).unwrap().verdict;
    assert!(
        verdict.outlook == Outlook::Tight && verdict.reasons[1].contains("three hours before"),
        "{verdict}"
    );
}

#[test]
fn the_verdict_worsens_with_the_trade_and_names_the_bottleneck_and_its_cure() {
    let verdicts = [100, 1500, 3000].map(|payments| Plan::estimate(&shopping(payments)).unwrap().verdict);
    assert_eq!(
        verdicts.each_ref().map(|it| it.outlook),
        [Outlook::Copes, Outlook::Tight, Outlook::Overloaded]
    );
    let words = verdicts[2].to_string();
    for wanted in ["will not cope", "The relay pass in hills", "would help most at pass"] {
        assert!(words.contains(wanted), "{words}");
    }
}

/// The survey shows the pass, and the model believes it.
#[test]
fn a_plan_that_the_model_passes_and_that_jams_is_not_passed() {
    let mut draft = two_towns();
    chat(&mut draft, 10_800, 5);
    #[cfg(feature = "simulator")]
    assert_eq!(Plan::make(&draft).unwrap().verdict.outlook, Outlook::Copes);
    draft.survey = Some(draft.links.clone());
    draft.links.retain(|link| link.from != "pass");
    assert_eq!(Plan::estimate(&draft).unwrap().verdict.outlook, Outlook::Copes);
    assert_ne!(Plan::make(&draft).unwrap().verdict.outlook, Outlook::Copes);
}

#[cfg(feature = "simulator")]
#[test]
fn a_valley_is_played_with_more_payments_until_they_wait_too_long() {
    use harrow_plan::Room;

    let measure = |payments| {
        let mut draft = shopping(payments);
        // Eve stays at home, so each payment crosses the pass.
        draft.events.remove(0);
        draft.members.iter_mut().for_each(|it| it.credit_limit = 10_000);
        Room::measure(&draft).unwrap().unwrap()
    };
    let roomy = measure(4);
    assert_eq!(Vec::from_iter(roomy.runs.iter().map(|it| it.payments)), [4, 8, 16], "{roomy}");
    assert!(roomy.to_string().contains("at least 4 times") && roomy.with_relay.is_none(), "{roomy}");

    let full = measure(100);
    assert!(full.factor() < Some(4) && !full.runs.last().unwrap().copes, "{full}");
    assert!(full.to_string().contains("With one more relay at"), "{full}");
    // With no credit, every payment is refused.
    assert!(Room::measure(&shopping(4)).unwrap().is_none());
}

/// Five relays are in the west, one on the pass, and one beyond it.
#[test]
fn a_relay_whose_loss_leaves_a_bare_quorum_is_a_weak_point() {
    let mut draft = two_towns();
    let is_gone = |site: &str| {
        (5..14).any(|it| site == format!("west{it}")) || (1..14).any(|it| site == format!("east{it}"))
    };
    draft.sites.retain(|it| !is_gone(&it.site));
    draft.links.retain(|it| !is_gone(&it.from) && !is_gone(&it.to));
    draft.handsets.iter_mut().for_each(|it| it.home = "west-green".into());
    let plan = Plan::estimate(&draft).unwrap().to_string();
    assert!(plan.contains("pass: 0 members without a quorum; 3 unable to pay after a power cut"), "{plan}");
}
