//! What a node believes of the links and of the time, where that is not the truth.

use harrow_base::Time;
use harrow_base::radio::Command;
use harrow_ledger::papers::Certificate;
use harrow_node::Notice;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::{Draft, NodeId, Scenario, Seen};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Happening, Simulation, Watcher};

const QUIET: Recipe = Recipe { handsets: 3, members: 3, payments: 0, texts: 0, ..Recipe::HAMLET };
const PAY_AT_S: f64 = 3000.0;

fn one_payment(mut events: Vec<Line>) -> Draft {
    let verb =
        Verb::Pay { id: "p".into(), payer: "m0".into(), payee: "m1".into(), amount: 500, handset: None };
    events.push(Line { t: PAY_AT_S, verb });
    Draft { events, ..QUIET.draw(1) }
}

/// All that nodes asked of their radios, and how many frames they heard.
#[derive(Default)]
struct Radios(Vec<(Time, Option<NodeId>, String)>, usize);

impl Watcher for Radios {
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        match happening {
            Happening::Commanded(Command::Send(frame)) => self.0.push((now, node, format!("{frame:?}"))),
            Happening::Heard { .. } => self.1 += 1,
            _ => {}
        }
    }
}

#[test]
fn no_node_can_see_the_true_links() {
    let exact = one_payment(Vec::new());
    for survey in [exact.links.clone(), Vec::new()] {
        // In neither of two valleys can anything be heard, so only a leak could tell a node which it is in.
        let play = |fade_db: f32, kept: usize| {
            let mut draft = Draft { survey: Some(survey.clone()), ..exact.clone() };
            draft.settings.end_s = 2.0 * PAY_AT_S;
            draft.links = draft.links.into_iter().step_by(kept).collect();
            draft.links.iter_mut().for_each(|link| link.snr_db -= fade_db);
            let (scenario, mut radios) = (Scenario::found(&draft).unwrap(), Radios::default());
            Simulation::new(&scenario, Mischief::default(), &mut radios).finish();
            assert_eq!(radios.1, 0, "the medium played the survey");
            (scenario.charter, radios.0)
        };
        let (one, other) = (play(100.0, 1), play(200.0, 2));
        assert!(!one.1.is_empty() && one == other);
    }
}

#[test]
fn map_positions_alone_are_enough_to_pay() {
    let folder = tempfile::tempdir().unwrap();
    Draft { survey: Some(Vec::new()), ..one_payment(Vec::new()) }.write(folder.path()).unwrap();
    let scenario = Scenario::load(folder.path(), None).unwrap();
    assert_ne!(scenario.charter.survey, scenario.terrain);
    assert!(payees_clock_error_s(&scenario).is_some());
}

/// How far ahead the payee's clock was when it took the payment, and when that was.
fn payees_clock_error_s(scenario: &Scenario) -> Option<(f64, f64)> {
    let run = Simulation::new(scenario, Mischief::default(), ()).finish();
    run.record.history.iter().find_map(|(at, seen)| {
        let Seen::Notice(Notice::Received(taking)) = seen else { return None };
        let true_s = scenario.clock_at_start.as_secs_f64() + at.as_secs_f64();
        Some((taking.received_at.as_secs_f64() - true_s, at.as_secs_f64()))
    })
}

/// These nodes start with clocks that are so far ahead, just before the payment is keyed in. A till that has just started
/// tells an old payment from a new one by its stamp.
fn assert_it_bears_the_valleys_date(seed: u64, errors_s: &[(&str, f64)]) {
    let restart = |&(node, error_s): &(&str, f64)| {
        let (off, on) = (Verb::Off { node: node.into() }, Verb::On { node: node.into() });
        [(200.0, off), (100.0, Verb::Clock { node: node.into(), error_s }), (0.1, on)]
    };
    let lines =
        errors_s.iter().flat_map(restart).map(|(before_s, verb)| Line { t: PAY_AT_S - before_s, verb });
    let mut draft = one_payment(lines.collect());
    draft.settings.seed = seed;
    draft.sort_events();
    let scenario = Scenario::found(&draft).unwrap();
    let run = Simulation::new(&scenario, Mischief::default(), ()).finish();
    let age_s = run.record.history.iter().find_map(|(_, seen)| {
        let Seen::Notice(Notice::Received(taking)) = seen else { return None };
        let stamp = Certificate::from_stored(&taking.certificate, &scenario.charter).unwrap().batch.stamp;
        Some(taking.received_at.as_secs_f64() - stamp.time().as_secs_f64())
    });
    assert!(
        (0.0..600.0).contains(&age_s.unwrap()),
        "it bears a false date, {age_s:?} s old: {seed}, {errors_s:?}"
    );
}

#[test]
fn a_payment_that_is_keyed_in_before_a_relay_has_given_the_date_bears_that_date() {
    for error_s in [-36_000.0, -7200.0, 1800.0] {
        assert_it_bears_the_valleys_date(1, &[("h0", error_s)]);
    }
}

/// A handset that hears only that relay takes its date: `journal/bugs/156-stamped-before-the-date-came.md`.
#[test]

fn and_the_true_one_though_a_relay_has_started_with_a_wrong_clock_too() {
    // The later seeds are those on which 0.3.0 failed.
    for (seed, relay) in (1..=20)
        .chain([30, 31, 34, 39, 53, 57, 58])
        .flat_map(|seed| (0..QUIET.relays).map(move |relay| (seed, relay)))
    {
        for error_s in [-36_000.0, -7200.0] {
            assert_it_bears_the_valleys_date(seed, &[("h0", error_s), (&format!("r{relay}"), -7200.0)]);
        }
    }
}

#[test]
fn a_clock_is_set_at_the_start_or_while_off_and_drifts_from_there() {
    let node = || String::from("h1");
    let set = |t| Line { t, verb: Verb::Clock { node: node(), error_s: -7.5 } };
    let (off, on) = (Verb::Off { node: node() }, Verb::On { node: node() });
    let while_off = vec![Line { t: 100.0, verb: off }, set(1000.0), Line { t: 2000.0, verb: on }];
    for (events, set_at_s) in [(vec![set(0.0)], 0.0), (while_off, 1000.0)] {
        let mut draft = one_payment(events);
        draft.settings.clock_drift_ppm = 500.0;
        let scenario = Scenario::found(&draft).unwrap();
        let drift = scenario.clock(scenario.events[0].action.node().unwrap(), Time::ZERO, 0.0).drift;
        assert!((1e-6..=500e-6).contains(&drift.abs()));
        let (error_s, at_s) = payees_clock_error_s(&scenario).unwrap();
        assert!((error_s - (drift * (at_s - set_at_s) - 7.5)).abs() < 1e-4, "{error_s} at {at_s}");
    }
}

#[test]
fn a_clock_set_before_its_epoch_reads_zero_and_runs_on() {
    let mut draft = QUIET.draw(1);
    draft.settings.clock_drift_ppm = 30.0;
    let (scenario, set_at) = (Scenario::found(&draft).unwrap(), Time::from_secs(100));
    for node in scenario.node_ids() {
        let (clock, hour) = (scenario.clock(node, set_at, -1e9), Time::from_secs(3600));
        assert_eq!(clock.reading(set_at), Time::ZERO);
        assert!(clock.reading(clock.time_of(hour)) >= hour);
        assert!((clock.time_of(hour).as_secs_f64() - 3700.0).abs() < 0.11);
    }
}
