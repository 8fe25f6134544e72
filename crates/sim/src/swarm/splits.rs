//! No witness lies or forgets, and every cheat signs without a claim. After the storm a member's payment is left half done,
//! and a cheat with the same key signs another for some of the other witnesses.
//!
//! With three votes on each side only a new key frees the account. Its handset must say so, and nothing unsafe may happen.

use std::collections::BTreeSet;

use harrow_base::Dice;
use harrow_node::{Node, Request, Trouble};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::CATCH_UP_S;
use harrow_scenario::{Action, Draft, Scenario};
use rand::Rng;

use super::liars::choose_payer_in_sound_ward;
use super::scrutineer::Scrutineer;
use crate::{Simulation, Watcher};

/// Drops the failures of progress that concern an account whose handset rightly says that it is deadlocked: its requests, its handset,
/// the witnesses that hold its locks, and the payees of the orders that it has left open.
pub fn excuse_deadlock<W: Watcher>(
    failures: &mut Vec<String>,
    scenario: &Scenario,
    simulation: &Simulation<W>,
    scrutineer: &Scrutineer,
) {
    let (charter, open_orders) = (&scenario.charter, scrutineer.open_orders());
    let troubles = |node| simulation.handset(node).map(|it| it.troubles(simulation.clock(node)));
    let shown =
        scenario.node_ids().flat_map(|node| troubles(node).into_iter().flatten().map(move |it| (node, it)));
    let deadlocked = shown.filter_map(|(node, it)| match it {
        Trouble::Deadlock { name } => Some((node, charter.named(&name)?)),
        _ => None,
    });
    let mut excuse =
        |promise: &str, case: &str| failures.retain(|it| *it != format!("broken: {promise} ({case})"));
    for (device, payer) in deadlocked.filter(|&(_, payer)| scrutineer.is_deadlocked(payer)) {
        excuse("every node settles", &scenario.node(device).name);
        excuse("every account can pay again", charter.member(payer).name);
        let mut members = BTreeSet::from([payer]);
        for &relay in charter.witnesses(payer) {
            excuse("every node settles", charter.relay_name(relay));
        }
        for event in &scenario.events {
            if let Action::Request(_, Request::Pay(request, purchase)) = &event.action
                && purchase.payer == payer
            {
                excuse("nothing stays pending", &scenario.request_names[request]);
                excuse("an affordable payment is paid", &scenario.request_names[request]);
            }
        }
        members
            .extend(open_orders.iter().filter(|it| it.payer == payer).filter_map(|it| Some(it.payment()?.0)));
        for member in members {
            excuse("every balance is checked in the end", charter.member(member).name);
            excuse("every node settles", &scenario.node(scenario.handset_of(member)).name);
        }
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
