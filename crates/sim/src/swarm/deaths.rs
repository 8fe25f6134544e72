//! Relays that never return. A payment is left half done, one or two of its witnesses die for good, and the storm
//! then blows through what is left. Every ward keeps five honest witnesses, so every promise must still be kept.
//! Where two are dead, that may take the keepers: three that restart together cannot rule out that their disks are old.

use std::collections::BTreeSet;

use harrow_base::{Dice, Duration, Time};
use harrow_charter::{Charter, MemberId, SEATS};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::CATCH_UP_S;
use harrow_scenario::{Action, Draft, NodeId, Scenario};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use crate::mischief::{Mischief, Prank};

const PAID_AT_S: f64 = 600.0;

/// Says how many die.
pub fn add(draft: &mut Draft, has_old_copies: bool, dice: &mut Dice) -> usize {
    let storm = Scenario::found(draft).expect("the drawer draws sound scenarios");
    let with_credit = (0..draft.members.len()).filter(|&member| draft.members[member].credit_limit > 0);
    let payer = with_credit.choose(dice).expect("the stallholder has credit");
    let mut seats = storm.charter.witnesses(MemberId::at(payer)).map(NodeId::from);
    seats.shuffle(dice);
    let dead = choose_dead(&storm, &seats, dice);

    let is_kept = |action: &Action| match *action {
        Action::Restore(node) if !storm.is_relay(node) => has_old_copies,
        _ => action.node().is_none_or(|node| !dead.contains(&node)),
    };
    let mut actions = storm.events.iter().map(|event| &event.action);
    draft.events.retain(|_| actions.next().is_some_and(is_kept));

    let dies_at_s = PAID_AT_S + dice.random_range(100.0..400.0);
    let delay_s = dies_at_s + dice.random_range(10.0..1200.0);
    let is_delayed = |line: &&mut Line| !matches!(line.verb, Verb::Lie { .. });
    draft.events.iter_mut().filter(is_delayed).for_each(|line| line.t += delay_s);
    draft.settings.end_s = (draft.settings.end_s + delay_s).ceil();

    seats.shuffle(dice);
    let name = |node: &NodeId| storm.node(*node).name.clone();
    let mut events = Vec::new();
    for node in &seats[dice.random_range(1..=4)..SEATS] {
        events.push((PAID_AT_S - 1.0, Verb::Pause { node: name(node) }));
        events.push((dies_at_s, Verb::Resume { node: name(node) }));
    }
    events.extend(dead.iter().map(|node| (dies_at_s, Verb::Off { node: name(node) })));
    events.extend(half_done_payment(draft, &storm.charter, payer, dies_at_s, dice));
    draft.events.extend(events.into_iter().map(|(t, verb)| Line { t, verb }));
    draft.sort_events();
    dead.len()
}

/// A minute after the storm, if two seats have died or lost their disks, keepers stand by to vouch for the others.
/// A relay can restart later still, or find only later that it was put back. So they come again half an hour after the last
/// fault, which is when a relay's status asks for them.
pub fn send_keepers(scenario: &Scenario, dead: usize, coin_at: Time, mischief: &mut Mischief) {
    let forgetful = BTreeSet::from_iter(scenario.events.iter().filter_map(|event| match event.action {
        Action::Wipe(node) | Action::Restore(node) if scenario.is_relay(node) => Some(node),
        _ => None,
    }));
    if dead == 0 || dead + forgetful.len() < 2 {
        return;
    }
    let peace = coin_at - Duration::from_secs(CATCH_UP_S as u64);
    let restarts =
        mischief.pranks.iter().filter(|&&(_, node, it)| it == Prank::Reboot && scenario.is_relay(node));
    let last_fault = restarts.map(|&(at, ..)| at).fold(peace, Time::max);
    for at in [peace + Duration::from_secs(60), last_fault + Duration::from_secs(1800)] {
        let relays = scenario.node_ids().filter(|node| scenario.is_relay(*node) && !forgetful.contains(node));
        mischief.pranks.extend(relays.map(|relay| (at, relay, Prank::Vouch)));
    }
    mischief.pranks.sort_by_key(|&(at, ..)| at);
}

/// Two, unless another relay lies or forgets. The road stays connected, since they are never neighbours on it.
fn choose_dead(storm: &Scenario, seats: &[NodeId], dice: &mut Dice) -> Vec<NodeId> {
    let has_faulty = storm.events.iter().any(|event| match event.action {
        Action::Lie(node) | Action::Wipe(node) | Action::Restore(node) => storm.is_relay(node),
        _ => false,
    });
    let second = seats.iter().find(|node| node.0.abs_diff(seats[0].0) > 1);
    [seats[0]].into_iter().chain(second.copied().filter(|_| !has_faulty && dice.random_bool(0.7))).collect()
}

/// Just before the witnesses come back, the payer asks for a release, or loses the handset, or both.
fn half_done_payment(
    draft: &Draft,
    charter: &Charter,
    payer: usize,
    until_s: f64,
    dice: &mut Dice,
) -> Vec<(f64, Verb)> {
    let (row, id) = (&draft.members[payer], String::from("half-done"));
    let payee = charter.member(MemberId::at((payer + 1) % draft.members.len())).name.to_owned();
    let pay = Verb::Pay { id: id.clone(), payer: row.member.clone(), payee, amount: 100, handset: None };
    let release = [(until_s - 20.0, Verb::Release { id })];
    let loss = [
        (until_s - 10.0, Verb::Destroy { node: row.handset.clone() }),
        (until_s + 5.0, Verb::Recover { handset: row.handset.clone() }),
    ];
    let then = [release.to_vec(), loss.to_vec(), [&release[..], &loss].concat()];
    [(PAID_AT_S, pay)].into_iter().chain(then.choose(dice).into_iter().flatten().cloned()).collect()
}
