//! What the weeks do to a witness: `years MEMBERS PAYMENTS WEEKS`.
//!
//! One ward holds a market of so many payments every week. On the evening of each, and on its eve, a witness
//! and the busiest stallholder are weighed. A week after the last, that witness is emptied.

use std::alloc::System;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use cap::Cap;
use harrow_base::disk::Disk;
use harrow_base::{Dice, Start, Time};
use harrow_charter::MemberId;
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_ledger::audit::{certificates, closed_books};
use harrow_node::{Atlas, Boot, Node, Relay};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::{Draft, Figures, NodeId, Scenario};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Happening, Simulation, Watcher};
use rand::{Rng, SeedableRng};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

const HOUR_S: u64 = 3600;
const WEEK_S: u64 = 7 * 24 * HOUR_S;
const MARKET_S: u64 = 6 * HOUR_S;
/// From the start of a week.
const EVENING_S: u64 = 10 * HOUR_S;
const EVE_S: u64 = WEEK_S - 22 * HOUR_S;
const STALLS: usize = 40;
const WITNESS: &str = "m0.w3";

#[derive(Default)]
struct Disks(BTreeMap<NodeId, Disk>);

impl Watcher for Disks {
    fn watch(&mut self, _: Time, node: Option<NodeId>, happening: Happening) {
        if let (Some(node), Happening::Saved(writes)) = (node, happening) {
            writes.clone().apply_to(self.0.entry(node).or_default());
        }
    }
}

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).map(|it| it.parse().expect("a number")).collect();
    let [members, payments, weeks] = numbers[..] else { panic!("give MEMBERS PAYMENTS WEEKS") };
    let weeks = weeks as u64;
    let scenario = Scenario::found(&draft(members, payments, weeks)).expect("a sound scenario");
    let witness = scenario.charter.witnesses(MemberId(0))[2];
    let mut simulation = Simulation::new(&scenario, Mischief::default(), Disks::default());
    for at_s in (0..weeks).flat_map(|week| [EVENING_S, EVE_S].map(|at_s| week * WEEK_S + at_s)) {
        play_until(&mut simulation, at_s);
        let disks = &simulation.watcher().0;
        let (disk, heap, began) = (&disks[&witness.into()], HEAP.allocated(), Instant::now());
        let boot = Boot {
            atlas: Arc::new(Atlas::new(scenario.charter.clone())),
            verifier: Arc::new(Pairings),
            disk,
            start: Start::Restart,
            entropy: [0; 32],
            now: simulation.now(),
        };
        let _relay = Relay::new(boot, witness, Secret::from_seed(&scenario.relay_seed(witness)));
        let (took, heap) = (began.elapsed(), HEAP.allocated() - heap);
        println!(
            "day {:2}: the witness has {} certificates and {} B of totals in {} B of rows, and starts in \
             {took:.1?} with {heap} B of heap. The stallholder has {} B of rows",
            at_s / (24 * HOUR_S),
            certificates(disk).expect("it can be read").len(),
            closed_books(disk)
                .expect("it can be read")
                .iter()
                .map(|it| it.checkpoint.body.totals.length)
                .sum::<u32>(),
            bytes(disk),
            bytes(&disks[&scenario.handset_of(MemberId(0))]),
        );
    }

    let emptied_s = (weeks - 1) * WEEK_S + EVE_S + 120;
    play_until(&mut simulation, emptied_s + 60);
    let is_awake =
        |simulation: &Simulation<Disks>| simulation.relay(witness.into()).is_some_and(Relay::is_settled);
    while !is_awake(&simulation) && simulation.now() < scenario.end {
        simulation.advance();
    }
    let (is_awake, run) = (is_awake(&simulation), simulation.take_stock());
    let since =
        run.record.frames.iter().filter(|it| it.at.as_secs() >= emptied_s && scenario.is_relay(it.node));
    println!(
        "emptied: awake ({is_awake}) after {} min, in which the relays sent for {:.0} s\n{}",
        (simulation.now().as_secs() - emptied_s) / 60,
        since.map(|frame| frame.airtime(&scenario.charter.band).as_secs_f64()).sum::<f64>(),
        Figures::of(&scenario, &run.record)
    );
}

fn play_until(simulation: &mut Simulation<Disks>, at_s: u64) {
    while simulation.now().as_secs() < at_s {
        simulation.advance();
    }
}

fn bytes(disk: &Disk) -> usize {
    disk.iter().map(|(key, value)| key.len() + value.len()).sum()
}

fn draft(members: usize, payments: usize, weeks: u64) -> Draft {
    let recipe =
        Recipe { relays: 7, handsets: members * 3 / 4, members, payments: 0, texts: 0, ..Recipe::HAMLET };
    let (mut draft, mut dice) = (recipe.draw(1), Dice::seed_from_u64(1));
    draft.members.iter_mut().for_each(|member| member.credit_limit = 100_000_000);
    let mut events = Vec::new();
    for handset in &draft.handsets {
        events.push((
            dice.random_range(0..HOUR_S),
            Verb::Move { handset: handset.handset.clone(), spot: "market".into() },
        ));
    }
    for number in 0..weeks as usize * payments {
        let stall = if dice.random_bool(0.08) { 0 } else { dice.random_range(1..STALLS) };
        let pay = Verb::Pay {
            id: format!("p{number}"),
            payer: format!("m{}", dice.random_range(STALLS..members)),
            payee: format!("m{stall}"),
            amount: 10 * dice.random_range(5..200),
            handset: None,
        };
        events.push(((number / payments) as u64 * WEEK_S + 2 * HOUR_S + dice.random_range(0..MARKET_S), pay));
    }
    let (off_s, node) = ((weeks - 1) * WEEK_S + EVE_S + 100, || WITNESS.to_string());
    events.extend([
        (off_s, Verb::Off { node: node() }),
        (off_s + 10, Verb::Wipe { node: node() }),
        (off_s + 20, Verb::On { node: node() }),
    ]);
    draft.events = events.into_iter().map(|(t, verb)| Line { t: t as f64, verb }).collect();
    draft.sort_events();
    draft.settings.end_s = (off_s + WEEK_S) as f64;
    draft
}
