//! What a run says of where its time went.

use harrow_base::Time;
use harrow_scenario::draft::{Line, SiteKind, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::{Draft, Figures, Scenario};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Simulation, Stopwatch};

fn mean_phases(draft: &Draft) -> Vec<(&'static str, f64)> {
    let scenario = Scenario::found(draft).unwrap();
    let mut stopwatch = Stopwatch::new(&scenario);
    let run = Simulation::new(&scenario, Mischief::default(), &mut stopwatch).finish();
    stopwatch.accounts(&scenario, &run, &Figures::of(&scenario, &run.record)).mean_phases().into()
}

#[test]
fn the_phases_add_up_to_the_waits_in_the_record_which_is_the_same_unwatched() {
    let scenario = Scenario::found(&Recipe::HAMLET.draw(1)).unwrap();
    let mut stopwatch = Stopwatch::new(&scenario);
    let run = Simulation::new(&scenario, Mischief::default(), &mut stopwatch).finish();
    assert!(run.record == Simulation::new(&scenario, Mischief::default(), ()).finish().record);
    let figures = Figures::of(&scenario, &run.record);
    let waits = stopwatch.accounts(&scenario, &run, &figures).waits();
    assert_eq!((waits.count(), figures.payments.never()), (figures.payments.count(), 0));
    for percent in [1, 50, 90, 99, 100] {
        assert!((waits.percentile(percent) - figures.payments.percentile(percent)).abs() < 1e-6);
    }
}

/// It fails if a message that marks the end of a phase is replaced, and `journeys.rs` is not told.
#[test]
fn every_point_of_a_journey_is_seen() {
    let phases = mean_phases(&Recipe::HAMLET.draw(1));
    for name in ["offering", "gathering", "way out", "votes", "way back", "broadcast"] {
        assert!(phases.iter().any(|&(phase, seconds)| phase == name && seconds > 0.0), "{name}: {phases:?}");
    }
}

#[test]
fn a_payment_that_finds_every_relay_off_spends_that_time_on_the_way_out() {
    let mut draft = Recipe { payments: 0, texts: 0, ..Recipe::HAMLET }.draw(1);
    let pay = |t: f64| {
        let (id, payer, payee) = (format!("p{t}"), "m1".into(), "m0".into());
        Line { t, verb: Verb::Pay { id, payer, payee, amount: 1, handset: None } }
    };
    draft.events = vec![pay(3000.0), pay(5000.0)];
    for relay in draft.sites.iter().filter(|site| site.kind == SiteKind::Relay) {
        draft.events.push(Line { t: 4990.0, verb: Verb::Pause { node: relay.site.clone() } });
        draft.events.push(Line { t: 5600.0, verb: Verb::Resume { node: relay.site.clone() } });
    }
    draft.sort_events();
    let phases = mean_phases(&draft);
    let &(longest, seconds) = phases.iter().max_by(|one, other| one.1.total_cmp(&other.1)).unwrap();
    assert!(longest == "way out" && seconds > 250.0, "{phases:?}");
}

#[test]
fn other_luck_changes_a_run_from_then_on_and_luck_0_changes_nothing() {
    let (scenario, fork_at) = (Scenario::found(&Recipe::HAMLET.draw(1)).unwrap(), Time::from_secs(1200));
    let frames = |luck: Option<u64>| {
        let mut simulation = Simulation::new(&scenario, Mischief::default(), ());
        while simulation.now() < fork_at && simulation.advance() {}
        luck.inspect(|&luck| simulation.change_luck(luck));
        simulation.finish().record.frames.into_iter().partition::<Vec<_>, _>(|frame| frame.at < fork_at)
    };
    let [plain, zero, one, two] = [None, Some(0), Some(1), Some(2)].map(frames);
    assert!(plain == zero && plain.0 == one.0 && plain.1 != one.1 && one.1 != two.1);
}
