//! Restarts of nodes that keep a mark beside their clocks, and of the same nodes without.

use std::sync::Arc;

use harrow_base::disk::{Disk, Table};
use harrow_base::duty::{Duty, Reservation};
use harrow_base::radio::{Command, Heard};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::{MemberId, RelayId};
use harrow_mesh::{Mesh, Role};
use harrow_node::continuity::{RunTable, run_table};
use harrow_node::{Atlas, Boot, Handset, Node};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::fates::{Fate, Fates};
use harrow_scenario::{Draft, NodeId, Scenario, promises};
use harrow_sim::mischief::{Mischief, Prank};
use harrow_sim::swarm::{Business, Trial};
use harrow_sim::{Happening, Run, Simulation, Watcher};
use rand::SeedableRng;

const HAMLET: Recipe =
    Recipe { relays: 7, handsets: 3, members: 3, payments: 0, texts: 0, faults: 0, ..Recipe::HAMLET };
const MINUTE: f64 = 60.0;
const HOUR: f64 = 3600.0;
/// As 0.6.0 wrote it.
const LOG: Table<(), (Reservation, Option<Time>)> = run_table(RunTable::Airtime);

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

/// What a handset that was dry may send once it has resumed and heard a beacon. Its last reservation is so many seconds
/// old by its own clock, and so many by the date that was saved with it.
fn airtime_after_outage(by_clock: u64, by_date: u64) -> Duration {
    let scenario = Scenario::found(&HAMLET.draw(1)).unwrap();
    let (atlas, node) = (Arc::new(Atlas::new(scenario.charter.clone())), scenario.handset_of(MemberId(0)));
    let (band, start, mut disk) = (&scenario.charter.band, scenario.clock_at_start, Disk::new());
    let [reserved_at, date] = [by_clock, by_date].map(|seconds| start - Duration::from_secs(seconds));
    let mut dry = Duty::new(band, Start::Restart, reserved_at);
    dry.reserve(reserved_at, Duration::ZERO);
    scenario.set_up(node).apply_to(&mut disk);
    LOG.insert(&mut disk, &(), &(dry.take_reservation().unwrap(), Some(date)));

    let role = Role::Relay { id: RelayId(0), secret: Secret::from_seed(&scenario.relay_seed(RelayId(0))) };
    let mut relay = Mesh::new(atlas.clone(), role, Start::Founding, Dice::seed_from_u64(0), start);
    let mut now = start;
    let beacon = loop {
        match relay.poll_radio(now) {
            Some(Command::Send(frame)) => break frame,
            _ => now = relay.poll_timeout().expect("a beacon is due"),
        }
    };
    now += band.time_on_air(beacon.tuning.sf, beacon.bytes.len());

    let verifier = Arc::new(Pairings);
    let boot = Boot { atlas, verifier, disk: &disk, start: Start::Resume, entropy: [0; 32], now };
    let mut handset = Handset::new(boot, scenario.owner(node).unwrap()).unwrap();
    handset.handle_frame(now, Heard { bytes: &beacon.bytes, tuning: beacon.tuning, snr_db: 10.0 });
    while handset.poll_output(now).is_some() {}
    assert!(handset.mesh().has_time());
    handset.mesh().reserve(now)
}

/// The handset cannot tell this from an outage of no length, with a wrong clock and a recording that bears it out.
#[test]
fn an_outage_earns_no_airtime_though_the_clock_and_the_date_agree_on_it() {
    for (by_clock, by_date) in [(3000, 3002), (80_000, 350), (350, 80_000)] {
        assert_eq!(airtime_after_outage(by_clock, by_date), Duration::ZERO);
    }
}

/// A handset loses the date, takes an old one, and then has its clock put right.
#[test]
fn a_radio_whose_clock_is_put_right_keeps_to_its_duty_cycle() {
    assert_eq!(Trial::draw_for(263, Business::Growing, None).with_marks().play(()).failures, [""; 0]);
}

/// A relay's clock is put forward, and a senior lies by just as much.
#[test]
fn and_so_does_one_whose_false_clock_a_liar_bears_out() {
    assert_eq!(Trial::draw_cold(250, Business::Growing).with_marks().play(()).failures, [""; 0]);
}

/// The most headroom that any relay's airtime log has shown, in microseconds.
#[derive(Default)]
struct Richest(u64);

impl Watcher for Richest {
    fn watch(&mut self, _: Time, node: Option<NodeId>, happening: Happening) {
        type Fields = (Time, u64, u64);
        const FIELDS: Table<(), Fields> = run_table(RunTable::Airtime);
        let Happening::Saved(writes) = happening else { return };
        let rows = writes.0.iter().filter_map(|(key, value)| FIELDS.read(key, value.as_ref()?).unwrap());
        let relays = rows.filter(|_| node.is_some_and(|it| it.index() < 7));
        self.0 = relays.map(|(_, (_, headroom_us, _))| headroom_us).fold(self.0, u64::max);
    }
}

/// All start with no airtime, and earn 6 ms a second.
#[test]
fn one_lying_relay_cannot_bear_out_an_outage_against_the_others() {
    const DAY_S: i32 = 86_400;
    let scenario = Scenario::found(&Recipe { payments: 30, ..HAMLET }.draw(1)).unwrap();
    let (restart, end) = (Time::from_secs(900), Time::from_secs(1500));
    for (liar, victim) in (0..7).flat_map(|liar| (1..7).map(move |step| (liar, (liar + step) % 7))) {
        let mut mischief = Mischief::none_with_marks(&scenario);
        mischief.pranks.extend([
            (Time::ZERO, NodeId(liar), Prank::LieAboutTime(DAY_S)),
            (restart, NodeId(victim), Prank::Skew(DAY_S)),
            (restart, NodeId(victim), Prank::Reboot),
        ]);
        let mut richest = Richest::default();
        let mut simulation = Simulation::new(&scenario, mischief, &mut richest);
        while simulation.now() < end {
            simulation.advance();
        }
        drop(simulation);
        assert!((1..=6000 * end.as_secs()).contains(&richest.0), "r{liar} to r{victim}: {} us", richest.0);
    }
}

/// A market of 300 trades, and one stall takes as much as the main job's busiest. Its battery is out for 15 minutes.
/// Returns the waits in seconds until *Paid*, in order: of the customers who pay meanwhile, from its return, and of those
/// who pay from five minutes after that.
fn flat_battery(has_marks: bool) -> [Vec<f64>; 2] {
    const CROWD: usize = 300;
    const OPENING: f64 = 4.0 * HOUR;
    const BACK: f64 = OPENING + 25.0 * MINUTE;
    let mut draft = Recipe { handsets: CROWD, members: CROWD, relays: 14, ..HAMLET }.draw(1);
    draft.members.iter_mut().for_each(|member| member.credit_limit = 100_000);
    let arrive = |it: usize| Line {
        t: OPENING - 1800.0 + 3.0 * it as f64,
        verb: Verb::Move { handset: format!("h{it}"), spot: "market".into() },
    };
    let pay = |it: usize| {
        let (payer, payee) = (40 + it * 7 % (CROWD - 41), if it.is_multiple_of(4) { 0 } else { 1 + it % 39 });
        let (id, payer, payee) = (format!("p{it}"), format!("m{payer}"), format!("m{payee}"));
        Line {
            t: OPENING + 2.7 * it as f64,
            verb: Verb::Pay { id, payer, payee, amount: 100, handset: None },
        }
    };
    let battery =
        [(BACK - 15.0 * MINUTE, OFF), (BACK, ON)].map(|(t, verb)| Line { t, verb: verb("h0".into()) });
    draft.events = (0..CROWD).map(arrive).chain((0..1000).map(pay)).chain(battery).collect();
    draft.sort_events();
    let (scenario, run) = Story { draft, now: OPENING }.play(has_marks);
    let payments = Fates::of(&scenario, &run.record).payments;
    [BACK - 15.0 * MINUTE..BACK, BACK + 5.0 * MINUTE..f64::MAX].map(|span| {
        let own = payments.iter().filter(|it| it.what.payee.0 == 0 && span.contains(&it.asked.as_secs_f64()));
        let told = |it: &Fate<_>| it.told.map_or(f64::INFINITY, |(at, _)| at.as_secs_f64());
        let mut waits = Vec::from_iter(own.map(|it| told(it) - it.asked.as_secs_f64().max(BACK)));
        waits.sort_by(f64::total_cmp);
        waits
    })
}

fn nine_in_ten(waits: &[f64]) -> f64 {
    waits[waits.len() * 9 / 10]
}

#[test]
fn a_stall_whose_battery_was_out_is_back_to_normal_in_five_minutes() {
    let [missed, next] = flat_battery(true);
    assert!(missed.len() > 80 && missed.iter().all(|&wait| wait < 5.0 * MINUTE), "{missed:?}");
    assert!(nine_in_ten(&next) < 90.0, "{next:?}");
}

/// It may have spent its hour's airtime, so it has 6 ms a second, most of which its new customers take.
#[test]
#[should_panic(expected = "it lacks the airtime")]
fn and_so_is_one_that_has_no_mark() {
    let [missed, next] = flat_battery(false);
    assert!(nine_in_ten(&missed) < 30.0 * MINUTE, "{missed:?}");
    assert!(nine_in_ten(&missed) < 5.0 * MINUTE && nine_in_ten(&next) < 90.0, "it lacks the airtime");
}
