//! Texts between handsets whose disks are lost and put back, with the real ledger giving their tenures.

use harrow_base::Dice;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::{Draft, Scenario, promises};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const THREE: Recipe = Recipe { handsets: 3, members: 3, payments: 0, texts: 0, ..Recipe::HAMLET };
const HOUR: f64 = 3600.0;
/// Seeds that have stored a text out of order, or lost one.
const ONCE_BROKEN: [u64; 11] = [264, 381, 610, 1315, 1409, 1603, 1801, 1802, 2660, 2836, 2948];

struct Story {
    draft: Draft,
    now: f64,
}

impl Story {
    fn new() -> Self {
        Self { draft: Draft { events: Vec::new(), ..THREE.draw(1) }, now: HOUR }
    }

    /// Each takes a second.
    fn then(&mut self, member: usize, verbs: &[fn(String) -> Verb]) {
        for verb in verbs {
            self.push(verb(self.draft.members[member].handset.clone()));
        }
    }

    fn push(&mut self, verb: Verb) {
        self.now += 1.0;
        self.draft.events.push(Line { t: self.now, verb });
    }

    fn text(&mut self, sender: usize, recipient: usize) {
        let id = format!("t{}", self.draft.events.len());
        self.push(Verb::Text {
            body: id.clone(),
            id,
            sender: format!("m{sender}"),
            recipient: format!("m{recipient}"),
        });
    }

    fn pay(&mut self, payer: usize) {
        let (id, payee) = (format!("p{}", self.draft.events.len()), format!("m{}", (payer + 1) % 3));
        self.push(Verb::Pay { id, payer: format!("m{payer}"), payee, amount: 1, handset: None });
    }

    fn breaches(mut self) -> Vec<String> {
        self.draft.settings.end_s = self.now + 24.0 * HOUR;
        let scenario = Scenario::found(&self.draft).unwrap();
        let run = Simulation::new(&scenario, Mischief::default(), ()).finish();
        promises::check(&scenario, &run.record).iter().map(|it| format!("{it:?}")).collect()
    }
}

const OFF: fn(String) -> Verb = |node| Verb::Off { node };
const ON: fn(String) -> Verb = |node| Verb::On { node };
const BACK_UP: &[fn(String) -> Verb] = &[|node| Verb::Backup { node }];
const PUT_BACK: &[fn(String) -> Verb] = &[OFF, |node| Verb::Restore { node }, ON];
const REPLACE: &[fn(String) -> Verb] = &[|node| Verb::Destroy { node }, |handset| Verb::Recover { handset }];

/// What waited on the lost disk stays behind, and what is written on it once it is back arrives, in both conversations.
#[test]
fn a_lost_disk_comes_back_after_its_replacement_has_written() {
    let mut story = Story::new();
    story.then(0, &[OFF, ON]);
    story.text(0, 1);
    story.then(0, BACK_UP);
    story.then(0, REPLACE);
    (1..3).for_each(|reader| story.text(0, reader));
    story.now += 3.0 * HOUR;
    story.then(0, PUT_BACK);
    (1..3).for_each(|reader| story.text(0, reader));
    story.then(0, &[OFF, ON]);
    assert_eq!(story.breaches(), [""; 0]);
}

fn play(seed: u64) -> Vec<String> {
    let (mut story, mut dice) = (Story::new(), Dice::seed_from_u64(seed));
    (0..3).for_each(|member| story.then(member, BACK_UP));
    for _ in 0..40 {
        // Only one writer loses its disk. With its reader's gone too, nothing records the order.
        let other = dice.random_range(1..3);
        match dice.random_range(0..12) {
            0..5 => story.text(0, other),
            5 => story.text(other, 0),
            6 => story.pay(0),
            7 => story.then(*[0, other].choose(&mut dice).unwrap(), &[OFF, ON]),
            8 => story.then(0, BACK_UP),
            9 | 10 => story.then(0, PUT_BACK),
            _ => story.then(0, REPLACE),
        }
        story.now += [0.0, 0.0, 60.0, 600.0, HOUR].choose(&mut dice).unwrap();
    }
    story.breaches()
}

#[test]
fn texts_keep_their_promises_however_a_writers_disk_is_lost_and_put_back() {
    let seeds = Vec::from_iter((0..24).chain(ONCE_BROKEN));
    let plays = seeds.into_par_iter().map(|seed| (seed, play(seed)));
    let broken: Vec<_> = plays.filter(|(_, breaches)| !breaches.is_empty()).collect();
    assert!(broken.is_empty(), "{broken:#?}");
}
