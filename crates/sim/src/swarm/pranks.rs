//! Draws the mischief that goes with a scenario's storm.

use std::ops::Range;

use harrow_base::{Dice, Duration, Time};
use harrow_charter::RelayId;
use harrow_node::Request;
use harrow_scenario::{Action, Event, NodeId, Part, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::mischief::{Mischief, Prank, Trip};

/// Minutes, days and decades either way. The first is before the clock's epoch, so it reads zero.
const FALSE_DATES_S: [i32; 6] = [-1_000_000_000, -80_000, -600, 600, 700_000, 1_000_000_000];

struct Prankster<'a> {
    scenario: &'a Scenario,
    storm: &'a [Event],
    dice: &'a mut Dice,
    pranks: Vec<(Time, NodeId, Prank)>,
    taken: Vec<(NodeId, Range<Time>)>,
}

/// The mischief follows the events that come before `peace`.
pub fn draw(scenario: &Scenario, peace: Time, dice: &mut Dice) -> Mischief {
    let storm = &scenario.events[..scenario.events.partition_point(|event| event.at < peace)];
    let mut prankster = Prankster { scenario, storm, dice, pranks: Vec::new(), taken: Vec::new() };
    for _ in 0..prankster.dice.random_range(0..=12) {
        prankster.trip();
    }
    if prankster.dice.random_bool(0.3) {
        prankster.skew();
    }
    prankster.damage();
    // These have a stream of their own, so that a seed's other mischief is the same with them as without.
    let mut own_dice = prankster.dice.clone();
    own_dice.set_stream(2);
    let mut prankster = Prankster { dice: &mut own_dice, ..prankster };
    for _ in 0..prankster.dice.random_range(0..=2) {
        prankster.lose_date();
    }
    if prankster.dice.random_bool(0.3) {
        prankster.lie_about_time();
    }
    let mut pranks = prankster.pranks;
    pranks.sort_by_key(|&(at, ..)| at);
    Mischief {
        pranks,
        echo_chance: *[0.0, 0.05, 0.3].choose(dice).expect("there are chances to choose from"),
        echo_delay_max: Duration::from_secs(3600),
        echoes_end: storm.last().map_or(Time::ZERO, |event| event.at + Duration::from_secs(600)),
        cheats: cheats(scenario, storm),
        ..Mischief::default()
    }
}

/// A resumed handset has its balance checked only once that is looked at. Members do so after some starts, and after the last.
pub fn add_looks(scenario: &Scenario, peace: Time, mischief: &mut Mischief, dice: &mut Dice) {
    let is_start = |it: &&Event| {
        it.at < peace && matches!(it.action, Action::On(_) | Action::Resume(_) | Action::Recover(_))
    };
    for &node in mischief.marked.iter().filter(|&&node| !scenario.is_relay(node)) {
        let events = scenario.events.iter().filter(is_start).filter(|it| it.action.node() == Some(node));
        let reboots = mischief.pranks.iter().filter(|&&(_, it, prank)| (it, prank) == (node, Prank::Reboot));
        let starts = Vec::from_iter(events.map(|it| it.at).chain(reboots.map(|it| it.0)).chain([Time::ZERO]));
        let last = starts.iter().max().copied();
        for at in starts {
            let delay =
                Duration::from_secs(*[1, 60, 1800].choose(dice).expect("there are delays to choose from"));
            if Some(at) == last || dice.random() {
                mischief.pranks.push((
                    at + if Some(at) == last { delay } else { delay / 10 },
                    node,
                    Prank::Look,
                ));
            }
        }
    }
    mischief.pranks.sort_by_key(|&(at, ..)| at);
}

/// The clones that are destroyed in the end, since a cheat's own payment may well stay pending for ever.
fn cheats(scenario: &Scenario, storm: &[Event]) -> Vec<NodeId> {
    let is_cheat = |&node: &NodeId| {
        matches!(scenario.node(node).part, Part::Clone(_))
            && storm.iter().any(|event| event.action == Action::Destroy(node))
    };
    scenario.node_ids().filter(is_cheat).collect()
}

impl Prankster<'_> {
    /// One of those who have a hand in a request stops dead while dealing with it.
    fn trip(&mut self) {
        let Some((at, node)) = self.victim() else { return };
        let trip = match self.dice.random_range(0..3) {
            0 => Trip::BeforeOutput(self.dice.random_range(0..16)),
            1 => Trip::BeforeSave(self.dice.random_range(0..4)),
            _ => Trip::AfterSave(self.dice.random_range(0..4)),
        };
        let until = at + Duration::from_secs(self.dice.random_range(5..180));
        if self.take(node, at..until) {
            self.pranks.extend([(at, node, Prank::Trip(trip)), (until, node, Prank::Reboot)]);
        }
    }

    /// A clock is far out for a while. That may cost time, and nothing else.
    fn skew(&mut self) {
        let Some((at, node)) = self.victim() else { return };
        let until = at + Duration::from_secs(self.dice.random_range(60..900));
        let seconds =
            *[-3000, -300, -20, 20, 300, 3000].choose(self.dice).expect("there are skews to choose from");
        if self.take(node, at..until) {
            for (at, skew) in [(at, seconds), (until, 0)] {
                self.pranks.extend([(at, node, Prank::Skew(skew)), (at, node, Prank::Reboot)]);
            }
        }
    }

    /// A handset or a relay starts with a false date, and has it for up to an hour.
    fn lose_date(&mut self) {
        let Some((at, node)) = self.victim() else { return };
        let until = at + Duration::from_secs(self.dice.random_range(300..3600));
        let seconds = *FALSE_DATES_S.choose(self.dice).expect("there are dates to choose from");
        if self.take(node, at..until) {
            for (at, skew) in [(at, seconds), (until, 0)] {
                self.pranks.extend([(at, node, Prank::Skew(skew)), (at, node, Prank::Reboot)]);
            }
        }
    }

    /// One relay tells a false time all through the storm.
    fn lie_about_time(&mut self) {
        let Some((first, last)) = self.storm.first().zip(self.storm.last()) else { return };
        let relay = RelayId::at(self.dice.random_range(0..self.scenario.charter.relays.len())).into();
        let seconds = *FALSE_DATES_S.choose(self.dice).expect("there are dates to choose from");
        self.pranks.extend([
            (first.at, relay, Prank::LieAboutTime(seconds)),
            (last.at, relay, Prank::LieAboutTime(0)),
        ]);
    }

    /// Only the relay that forgets anyway may have its disk damaged, or there would be two. It happens as the
    /// power comes back, because an audit before then would rightly report the damage.
    fn damage(&mut self) {
        for (place, event) in self.storm.iter().enumerate() {
            if let Action::Restore(node) = event.action
                && self.scenario.is_relay(node)
                && self.dice.random_bool(0.3)
                && let Some(on) = self.storm[place..].iter().find(|later| later.action == Action::On(node))
            {
                self.pranks.push((on.at, node, Prank::Damage));
            }
        }
    }

    fn victim(&mut self) -> Option<(Time, NodeId)> {
        let event = self.storm.choose(self.dice)?;
        let (node, from, to) = match &event.action {
            Action::Request(node, Request::Pay(_, purchase)) => (*node, purchase.payer, purchase.payee),
            Action::Request(node, Request::Text(_, text)) => (*node, text.sender, text.recipient),
            Action::On(node) | Action::Recover(node) => {
                return Some((event.at + Duration::from_millis(1), *node));
            }
            _ => return None,
        };
        let node = match self.dice.random_range(0..4) {
            0 => node,
            1 => self.scenario.handset_of(to),
            _ => (*self.scenario.charter.witnesses(from).choose(self.dice)?).into(),
        };
        Some((event.at, node))
    }

    /// Whether the node is up and otherwise left alone throughout, so that the scenario still tells the
    /// truth about what was on its disk when.
    fn take(&mut self, node: NodeId, span: Range<Time>) -> bool {
        let mut is_up = !matches!(self.scenario.node(node).part, Part::Clone(_));
        for event in
            self.storm.iter().filter(|event| event.at <= span.end && event.action.node() == Some(node))
        {
            match event.action {
                Action::Request(..) | Action::Move(..) | Action::Lie(_) => {}
                _ if event.at >= span.start => return false,
                Action::Backup(_) => {}
                Action::On(_) | Action::Resume(_) | Action::Recover(_) | Action::Clone(_) => is_up = true,
                _ => is_up = false,
            }
        }
        let clashes = |(other, taken): &(NodeId, Range<Time>)| {
            *other == node && taken.start <= span.end && span.start <= taken.end
        };
        let is_free = is_up && !self.taken.iter().any(clashes);
        self.taken.extend(is_free.then_some((node, span)));
        is_free
    }
}
