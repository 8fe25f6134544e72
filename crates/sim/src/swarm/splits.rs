//! No witness lies or forgets, and every cheat signs without a claim. After the storm a member's payment is left half done,
//! and a cheat with the same key signs another for some of the other witnesses.
//!
//! With three votes on each side only a new key frees the account. Its handset must say so, and nothing unsafe may happen.

use harrow_base::Dice;
use harrow_node::{Node, Trouble};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::CATCH_UP_S;
use harrow_scenario::{Draft, Scenario};
use rand::Rng;

use super::liars::choose_payer_in_sound_ward;
use crate::{Simulation, Watcher};

/// The promises that a deadlocked account cannot keep.
const PROGRESS: [&str; 5] = [
    "nothing stays pending",
    "an affordable payment is paid",
    "every balance is checked in the end",
    "every node settles",
    "every account can pay again",
];

/// Drops the failures of progress, if some handset says that its account is deadlocked.
pub fn excuse_deadlock<W: Watcher>(
    failures: &mut Vec<String>,
    scenario: &Scenario,
    simulation: &Simulation<W>,
) {
    let troubles = |node| simulation.handset(node).map(|it| it.troubles(simulation.clock(node)));
    if scenario.node_ids().filter_map(troubles).flatten().any(|it| matches!(it, Trouble::Deadlock { .. })) {
        failures.retain(|it| !PROGRESS.iter().any(|promise| it.starts_with(&format!("broken: {promise} "))));
    }
}

pub fn add(draft: &mut Draft, dice: &mut Dice) {
    let (payer, seats) = choose_payer_in_sound_ward(draft, dice);
    let (first, rest) = seats.split_at(dice.random_range(3..=4));
    let (second, absent) = rest.split_at(dice.random_range(1..=3));

    let begins = draft.settings.end_s;
    let mut stages = (1..).map(|stage| begins + 1800.0 * f64::from(stage) + dice.random_range(0.0..600.0));
    let [half_done, cheated, mended] = [(); 3].map(|()| stages.next().expect("there is no last stage"));
    let mut events = Vec::new();
    for (nodes, from, until) in
        [(second, half_done, cheated), (first, cheated, mended), (absent, half_done, mended)]
    {
        for node in nodes {
            events.extend([
                (from, Verb::Pause { node: node.clone() }),
                (until, Verb::Resume { node: node.clone() }),
            ]);
        }
    }

    let name = |member: usize| draft.members[member % draft.members.len()].member.clone();
    let pay = |id: &str, amount, handset: Option<&str>| Verb::Pay {
        id: id.into(),
        payer: name(payer),
        payee: name(payer + 1),
        amount,
        handset: handset.map(String::from),
    };
    let own = &draft.members[payer].handset;
    let home =
        draft.handsets.iter().find(|it| it.handset == *own).expect("a member has a handset").home.clone();
    events.extend([
        // It uses up any claim, so that the next number's direct round is the first.
        (begins, pay("before-the-split", 1, None)),
        (half_done + 1.0, pay("half-done", 2, None)),
        (half_done + 2.0, Verb::Clone { member: name(payer), handset: "splitter".into(), spot: home }),
        (cheated - 1.0, Verb::Pause { node: own.clone() }),
        (cheated + 1.0, pay("from-the-cheat", 3, Some("splitter"))),
        (mended - 1.0, Verb::Destroy { node: "splitter".into() }),
        (mended + 1.0, Verb::Resume { node: own.clone() }),
    ]);
    draft.events.extend(events.into_iter().map(|(t, verb)| Line { t, verb }));
    draft.sort_events();
    draft.settings.end_s = (mended + CATCH_UP_S).ceil();
}
