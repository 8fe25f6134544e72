//! Two witnesses of one ward lie from the start, and nobody forgets. After the storm a payment is left half done, an old
//! copy of the handset signs another for other witnesses, and only some of the first are there to report.

use harrow_base::Dice;
use harrow_charter::{MemberId, QUORUM, SEATS};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::CATCH_UP_S;
use harrow_scenario::{Action, Draft, NodeId, Scenario};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

/// Takes every liar and every loss of memory out of the storm. Returns a member who has credit, and their seats in any order.
pub fn choose_payer_in_sound_ward(draft: &mut Draft, dice: &mut Dice) -> (usize, [String; SEATS]) {
    let storm = Scenario::found(draft).expect("the drawer draws sound scenarios");
    let is_faulty_witness = |action: &Action| match *action {
        Action::Lie(node) | Action::Wipe(node) | Action::Restore(node) => storm.is_relay(node),
        _ => false,
    };
    let mut actions = storm.events.iter().map(|event| &event.action);
    draft.events.retain(|_| !actions.next().is_some_and(is_faulty_witness));

    let with_credit = (0..draft.members.len()).filter(|&member| draft.members[member].credit_limit > 0);
    let payer = with_credit.choose(dice).expect("the stallholder has credit");
    let mut seats =
        storm.charter.witnesses(MemberId::at(payer)).map(|it| storm.node(NodeId::from(it)).name.clone());
    seats.shuffle(dice);
    (payer, seats)
}

pub fn add(draft: &mut Draft, dice: &mut Dice) {
    let (payer, seats) = choose_payer_in_sound_ward(draft, dice);
    let (liars, honest) = seats.split_at(SEATS - QUORUM);
    let (first, second) = honest.split_at(dice.random_range(2..=3));

    let begins = draft.settings.end_s;
    let mut stages = (1..).map(|stage| begins + 900.0 * f64::from(stage) + dice.random_range(0.0..600.0));
    let [restored, reported, mended] = [(); 3].map(|()| stages.next().expect("there is no last stage"));
    let mut events = Vec::from_iter(liars.iter().map(|node| (0.0, Verb::Lie { node: node.clone() })));
    let mut pause = |nodes: &[String], from, until| {
        for node in nodes {
            events.extend([
                (from, Verb::Pause { node: node.clone() }),
                (until, Verb::Resume { node: node.clone() }),
            ]);
        }
    };
    pause(liars, begins, reported);
    pause(second, begins, restored);
    pause(&first[..1], restored, reported);
    pause(&first[1..], restored, mended);

    let name = |member: usize| draft.members[member % draft.members.len()].member.clone();
    let pay = |id: &str, amount| Verb::Pay {
        id: id.into(),
        payer: name(payer),
        payee: name(payer + 1),
        amount,
        handset: None,
    };
    let node = || draft.members[payer].handset.clone();
    events.extend([
        (begins, Verb::Backup { node: node() }),
        (begins + 1.0, pay("forgotten", 1)),
        (restored - 3.0, Verb::Off { node: node() }),
        (restored - 2.0, Verb::Restore { node: node() }),
        (restored + 1.0, Verb::On { node: node() }),
        (restored + 2.0, pay("from-the-copy", 2)),
    ]);
    draft.events.extend(events.into_iter().map(|(t, verb)| Line { t, verb }));
    draft.sort_events();
    draft.settings.end_s = (mended + CATCH_UP_S).ceil();
}
