//! Relays advertise the head of the steward's log, and whoever is behind pulls the rest.

use harrow_base::{Dice, Start};
use harrow_charter::Address;
use harrow_steward::message::Message;
use harrow_steward::{Head, Reader};
use rand::SeedableRng;

use super::reach::{FAY, beside_two_more, off, valley};
use super::wires::turn;
use super::*;

fn away(node: &str, from: u64, until: u64) -> [(u64, Verb); 2] {
    [(from, Verb::Pause { node: node.into() }), (until, Verb::Resume { node: node.into() })]
}

fn down(node: &str, from: u64, until: u64) -> [(u64, Verb); 2] {
    [off(from, node), (until, Verb::On { node: node.into() })]
}

fn announce(scenario: &Scenario, spot: Option<&str>, body: &str) -> Task {
    let sites = &scenario.charter.survey.sites;
    let village = spot.map(|spot| sites.iter().position(|it| it.name == spot).unwrap());
    Task::Announce { village: village.map(harrow_charter::SiteId::at), body: body.into() }
}

fn bodies(scenario: &Scenario, simulation: &Simulation<()>, member: MemberId) -> Vec<String> {
    handset(scenario, simulation, member).notices().into_iter().map(|it| it.body).collect()
}

/// Unlike `play`, it goes on when all is quiet.
fn play_through<'a>(scenario: &'a Scenario, tasks: &[(u64, Task)], until_s: u64) -> Simulation<'a, ()> {
    let mut simulation = play(scenario, tasks, 0);
    while simulation.now() < Time::from_secs(until_s) {
        simulation.advance();
    }
    simulation
}

/// The seconds that relays have sent for since then, and the frames that handsets have sent.
fn traffic_since(scenario: &Scenario, simulation: &mut Simulation<()>, since_s: u64) -> (f64, usize) {
    let frames = simulation.take_stock().record.frames;
    let (of_relays, of_handsets): (Vec<_>, Vec<_>) =
        frames.into_iter().filter(|it| it.at.as_secs() >= since_s).partition(|it| scenario.is_relay(it.node));
    (of_relays.iter().map(|it| it.airtime(&scenario.charter.band).as_secs_f64()).sum(), of_handsets.len())
}

#[test]
fn two_hundred_handsets_that_missed_everything_catch_up_on_a_few_broadcasts() {
    let absences = (2..202).flat_map(|n| away(&format!("h{n}"), 1, 6 * HOUR));
    let scenario = scenario_in(valley(&beside_two_more(5.7), 200), absences);
    let tasks = [
        (10, limit(1)),
        (600, announce(&scenario, None, "market")),
        (1200, announce(&scenario, Some("far"), "ford")),
    ];
    let [mut missed, mut usual] = [&tasks[..], &[]].map(|tasks| play_through(&scenario, tasks, 9 * HOUR));
    for member in (2..202).map(MemberId) {
        assert_eq!(handset(&scenario, &missed, member).charter().edition(), 1);
        assert_eq!(bodies(&scenario, &missed, member), ["market", "ford"]);
    }
    let [missed_s, usual_s] = [&mut missed, &mut usual].map(|it| traffic_since(&scenario, it, 6 * HOUR).0);
    // An answer for each handset would take over a minute.
    assert!(missed_s - usual_s < 5.0, "{missed_s} s against {usual_s}");
}

#[test]
fn a_notice_outlasts_a_restart_of_every_relay_and_five_days_of_absence() {
    let restarts = (0..10).flat_map(|n| down(&format!("r{n}"), DAY, DAY + 60));
    let scenario = scenario_in(valley(&beside_two_more(5.7), 1), restarts.chain(down("h2", 1, 5 * DAY)));
    let tasks = [(10, announce(&scenario, None, "market")), (600, announce(&scenario, Some("far"), "ford"))];
    assert_eq!(
        bodies(&scenario, &play_through(&scenario, &tasks, 5 * DAY + 3 * HOUR), FAY),
        ["market", "ford"]
    );
}

#[test]
fn a_relay_that_was_off_for_a_day_pulls_a_notice_and_its_village_gets_it() {
    let scenario = scenario_in(valley(&[("far", 7.2, 0.0), ("r7", 5.6, -0.2)], 1), down("r7", 1, DAY));
    let tasks = [(HOUR, announce(&scenario, None, "market"))];
    assert_eq!(bodies(&scenario, &play_through(&scenario, &tasks, DAY), FAY), [""; 0]);
    assert_eq!(bodies(&scenario, &play_through(&scenario, &tasks, DAY + 6 * HOUR), FAY), ["market"]);
}

#[test]
fn a_villages_notice_is_pulled_from_the_relay_that_stood_in_for_a_dead_keeper() {
    let events = away("h2", 1, 6 * HOUR).into_iter().chain([off(1, "r7")]);
    let scenario = scenario_in(valley(&beside_two_more(5.7), 1), events);
    let simulation = play_through(&scenario, &[(HOUR, announce(&scenario, Some("far"), "ford"))], 9 * HOUR);
    assert_eq!(bodies(&scenario, &simulation, FAY), ["ford"]);
}

#[test]
fn a_village_does_not_keep_asking_for_a_notice_that_its_keeper_holds_for_another() {
    let beyond = [("far", 6.2, 0.0), ("mill", 5.4, -0.6), ("r7", 5.6, -0.2)];
    let scenario = scenario_in(valley(&beyond, 40), []);
    let tasks = [(10, announce(&scenario, Some("mill"), "ford"))];
    let [mut told, mut usual] = [&tasks[..], &[]].map(|tasks| play_through(&scenario, tasks, 20 * HOUR));
    assert_eq!(bodies(&scenario, &told, FAY), [""; 0]);
    // The desk is judged apart, since it also answers relays' alarms, which come by chance.
    let desk = scenario.handset_of(STEWARD);
    let [told, usual] = [&mut told, &mut usual].map(|it| it.take_stock().record.frames);
    let mut of_desk = told.iter().filter(|it| it.node == desk && it.at.as_secs() >= 10);
    let notice = of_desk.next().unwrap();
    assert!(of_desk.all(|it| it.at.as_secs() < 2 * HOUR || it.bytes < notice.bytes), "the desk repeats it");
    let [told, usual] = [told, usual].map(|frames| {
        frames
            .iter()
            .filter(|it| it.at.as_secs() >= 2 * HOUR && it.node != desk && !scenario.is_relay(it.node))
            .count()
    });
    assert!(told < usual + 40, "{told} frames against {usual}");
}

/// A handset at the founding edition, which began at the 100th second to check its terms for a refusal at a busy market.
struct Checking {
    charter: Charter,
    dice: Dice,
    reader: Reader,
}

impl Checking {
    fn new() -> Self {
        let (charter, mut dice) = (Charter::clone(&scenario([]).charter), Dice::seed_from_u64(1));
        let (reader, _) =
            turn(&mut dice, 0, &charter, |turn| Reader::new(turn, BEN, &Disk::new(), Start::Founding));
        let mut reader = reader.unwrap().unwrap();
        reader.begin_check(Time::from_secs(100));
        Self { charter, dice, reader }
    }

    /// The head of a relay that is in touch. Returns what the handset then says.
    fn hear(&mut self, now_s: u64, relay: u16, edition: u16) -> Vec<(Address, Message)> {
        let act = |turn: &mut harrow_payments::Turn| {
            self.reader.hear_head(turn, RelayId(relay), Head::from(edition << 8 | 1), turn.now);
            self.reader.press_check(turn, true);
            self.reader.handle_timeout(turn);
        };
        turn(&mut self.dice, now_s, &self.charter, act).1
    }

    fn may_refuse(&self, now_s: u64) -> bool {
        self.reader.is_behind(Time::from_secs(now_s), &self.charter) == Some(false)
    }
}

#[test]
fn only_a_head_that_was_said_after_the_request_allows_a_refusal() {
    let mut handset = Checking::new();
    assert_eq!((handset.hear(99, 0, 0), handset.may_refuse(100)), (vec![], false));
    assert_eq!((handset.hear(101, 0, 0), handset.may_refuse(101)), (vec![], true));
}

#[test]
fn a_relay_that_lags_allows_no_refusal_while_another_is_ahead() {
    let mut handset = Checking::new();
    handset.hear(101, 1, 1);
    handset.hear(102, 0, 0);
    assert!(!handset.may_refuse(102));
}

#[test]
fn a_forged_head_is_undone_by_the_true_relays_next() {
    let mut handset = Checking::new();
    handset.hear(101, 0, 7);
    handset.hear(110, 0, 0);
    assert!(handset.may_refuse(110));
}

#[test]
fn heads_that_are_forged_without_pause_delay_a_refusal_by_half_an_hour_and_draw_few_pulls() {
    let mut handset = Checking::new();
    let said = Vec::from_iter((100..=1900).flat_map(|now_s| handset.hear(now_s, 1, 7)));
    let [pulls @ .., (keeper, Message::Edition { is_question: true, .. })] = &said[..] else {
        panic!("{said:?}")
    };
    assert!(pulls.len() <= 10 && pulls.iter().all(|it| matches!(it.1, Message::Pull(_))), "{pulls:?}");
    let (Checking { charter, dice, reader }, answer) =
        (&mut handset, Message::Edition { edition: 0, is_question: false });
    turn(dice, 1901, charter, |turn| reader.handle_message(turn, *keeper, &answer));
    handset.hear(1902, 1, 7);
    assert!(handset.may_refuse(1902));
}
