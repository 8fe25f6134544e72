//! Restarts of nodes that keep a mark beside their clocks, and of the same nodes without.

use harrow_base::{Duration, Time};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::fates::Fates;
use harrow_scenario::{Draft, Scenario, promises};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Run, Simulation};

const HAMLET: Recipe =
    Recipe { relays: 7, handsets: 3, members: 3, payments: 0, texts: 0, faults: 0, ..Recipe::HAMLET };
const MINUTE: f64 = 60.0;
const HOUR: f64 = 3600.0;

const OFF: fn(String) -> Verb = |node| Verb::Off { node };
const ON: fn(String) -> Verb = |node| Verb::On { node };
const BACK_UP: fn(String) -> Verb = |node| Verb::Backup { node };
const PUT_BACK: fn(String) -> Verb = |node| Verb::Restore { node };

/// It begins once the ward is awake and has airtime.
struct Story {
    draft: Draft,
    now: f64,
}

impl Story {
    fn new() -> Self {
        let mut draft = Draft { events: Vec::new(), ..HAMLET.draw(1) };
        draft.members.iter_mut().for_each(|member| member.credit_limit = 10_000);
        Self { draft, now: 3.0 * HOUR }
    }

    fn push(&mut self, verb: Verb) {
        self.now += 0.01;
        self.draft.events.push(Line { t: self.now, verb });
    }

    fn seats(&mut self, seats: impl IntoIterator<Item = usize>, verb: fn(String) -> Verb) {
        seats.into_iter().for_each(|seat| self.push(verb(format!("m1.w{}", seat + 1))));
    }

    fn pay(&mut self) {
        let id = format!("p{}", self.draft.events.len());
        self.push(Verb::Pay { id, payer: "m1".into(), payee: "m0".into(), amount: 1, handset: None });
    }

    fn play(&self, has_marks: bool) -> (Scenario, Run) {
        let mut draft = self.draft.clone();
        draft.settings.end_s = self.now + 3.0 * HOUR;
        let scenario = Scenario::found(&draft).unwrap();
        let mischief = if has_marks { Mischief::none_with_marks(&scenario) } else { Mischief::default() };
        let run = Simulation::new(&scenario, mischief, ()).finish();
        assert_eq!(run.troubles, [""; 0]);
        (scenario, run)
    }

    /// That of the last payment, unless it never arrives.
    fn wait(&self, has_marks: bool) -> Option<Duration> {
        let (scenario, run) = self.play(has_marks);
        let fates = Fates::of(&scenario, &run.record);
        let last = fates.payments.last().unwrap();
        let wait = last.arrived.map(|at: Time| at.since(last.asked));
        assert!(wait.is_none() || promises::check(&scenario, &run.record).is_empty());
        wait
    }
}

fn power_cut(dead: usize) -> Story {
    let mut story = Story::new();
    story.pay();
    story.now += 10.0 * MINUTE;
    story.seats(0..7, OFF);
    story.now += HOUR;
    story.seats(dead..7, ON);
    story.pay();
    story
}

#[test]
fn a_ward_that_has_lost_power_certifies_a_payment_within_three_minutes() {
    assert!(power_cut(0).wait(true).unwrap() < Duration::from_secs(180));
}

#[test]
fn and_within_five_with_two_relays_dead_where_without_marks_it_waits_for_keepers() {
    assert!(power_cut(2).wait(true).unwrap() < Duration::from_secs(300));
    assert_eq!(power_cut(2).wait(false), None);
}

/// With two relays dead, the five are left with nobody to catch up from.
#[test]
fn old_images_know_it_and_do_not_wake_however_often_they_restart() {
    let mut story = Story::new();
    story.seats(0..5, BACK_UP);
    story.pay();
    story.now += 10.0 * MINUTE;
    story.seats(0..7, OFF);
    story.seats(0..5, PUT_BACK);
    for verb in [ON, OFF, ON] {
        story.seats(0..5, verb);
        story.now += MINUTE;
    }
    story.pay();
    assert_eq!(story.wait(true), None);
}

/// Their clocks' batteries were flat, so the first start proved nothing.
#[test]
fn a_relay_that_was_still_waking_goes_on_waking() {
    let mut story = Story::new();
    story.seats(0..7, OFF);
    story.seats(0..5, |node| Verb::Clock { node, error_s: 0.0 });
    for verb in [ON, OFF, ON] {
        story.seats(0..5, verb);
        story.now += MINUTE;
    }
    story.pay();
    assert_eq!(story.wait(true), None);
}
