//! What posers can draw from a relay by asking for amendments.

use harrow_base::Start;
use harrow_charter::Address;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Amendment;
use harrow_payments::Turn;
use harrow_steward::message::Message;
use harrow_steward::{Crier, Load};

use super::wires::{Wires, turn};
use super::*;

/// How many amendments a relay sends to a member who asks for one every minute for an hour, each time under this address.
fn amendments_drawn_by_a_poser(address: impl Fn(&Charter, u16) -> Address) -> usize {
    let scenario = scenario([]);
    let Wires { charter: (mut charter, steward), mut dice, mut relays, .. } = Wires::new(&scenario);
    charter.reserve_relays(1);
    let freeze = Amendment::sign(Change::Freeze { member: BEN, is_frozen: true }, &steward, &charter);
    let charter = charter.amended(&freeze, &Pairings).unwrap();
    let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
    let drawn_in = |minute: u16| {
        let (from, want) = (address(&charter, minute), Message::Want { number: 1 });
        let ask = |turn: &mut Turn| relays[0].handle_message(turn, from, want, &mut [], load);
        turn(&mut dice, u64::from(minute) * 60, &charter, ask).1.len()
    };
    (0..60).map(drawn_in).sum()
}

#[test]
fn a_spare_number_draws_no_amendment() {
    assert_eq!(amendments_drawn_by_a_poser(|charter, _| Address::Relay(charter.spare_relay().unwrap())), 0);
}

#[test]
fn and_a_neighbours_number_draws_only_a_few() {
    assert!(
        amendments_drawn_by_a_poser(|_, _| Address::Relay(RelayId(1))) <= 4,
        "every question is answered"
    );
}

#[test]
fn and_so_do_the_numbers_of_guests() {
    let guest =
        |charter: &Charter, number| Address::Guest { near: charter.handset(HandsetId(0)).home, number };
    assert!(amendments_drawn_by_a_poser(guest) < 60, "every question is answered");
}

/// Sixty requests to relay 0 for amendment 1, each signed afresh with relay 1's founding key.
fn signed_wants(scenario: &Scenario) -> Vec<Message> {
    let Wires { mut dice, .. } = Wires::new(scenario);
    let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
    let ask = |turn: &mut Turn| {
        let secret = Secret::from_seed(&scenario.relay_seed(RelayId(1)));
        let mut relay = Crier::new(turn, RelayId(1), secret, &Disk::new(), Start::Founding).unwrap().unwrap();
        let claim = Message::Edition { edition: 1, is_question: false };
        relay.handle_message(turn, Address::Relay(RelayId(0)), claim, &mut [], load)
    };
    (0..60).map(|_| turn(&mut dice, 0, &scenario.charter, ask).1.remove(0).1).collect()
}

/// How many amendments a relay sends when it hears one of these requests each minute under relay 1's number.
fn amendments_drawn_by(wants: &[Message], wires: &mut Wires) -> usize {
    let Wires { charter: (charter, _), dice, relays, now_s, .. } = wires;
    let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
    let drawn_by = |want: &Message| {
        *now_s += 60;
        let from = Address::Relay(RelayId(1));
        let ask = |turn: &mut Turn| relays[0].handle_message(turn, from, want.clone(), &mut [], load);
        turn(dice, *now_s, charter, ask).1.len()
    };
    wants.iter().map(drawn_by).sum()
}

fn amend(wires: &mut Wires, change: Change) {
    let (charter, steward) = &mut wires.charter;
    *charter = charter.amended(&Amendment::sign(change, steward, charter), &Pairings).unwrap();
}

#[test]
fn the_key_of_a_replaced_relay_draws_only_a_few_amendments() {
    let scenario = scenario([]);
    let wires = &mut Wires::new(&scenario);
    amend(wires, Change::Replace { relay: RelayId(1), card: Card::of(&Secret::from_seed(&[9; 32])) });
    assert!(amendments_drawn_by(&signed_wants(&scenario), wires) <= 5, "every question is answered");
}

#[test]
fn a_relay_in_service_is_answered_however_often_its_answer_is_lost() {
    let scenario = scenario([]);
    let wires = &mut Wires::new(&scenario);
    amend(wires, Change::Freeze { member: BEN, is_frozen: true });
    assert_eq!(amendments_drawn_by(&signed_wants(&scenario), wires), 60);
}

/// A poser's false edition made relay 1 ask.
#[test]
fn requests_for_an_amendment_that_did_not_exist_cannot_be_replayed_once_it_does() {
    let scenario = scenario([]);
    let (wires, wants) = (&mut Wires::new(&scenario), signed_wants(&scenario));
    assert_eq!(amendments_drawn_by(&wants, wires), 0);
    amend(wires, Change::Freeze { member: BEN, is_frozen: true });
    assert!(amendments_drawn_by(&wants, wires) <= 4, "every question is answered");
}

/// Relay 1 lacks 40 amendments, of which the last replaces it. A poser plays each of its requests to relay 0 again five times.
#[test]
fn a_relay_that_is_far_behind_catches_up_though_a_poser_repeats_its_requests() {
    let scenario = scenario([]);
    let Wires { charter: (mut behind, steward), mut dice, mut relays, .. } = Wires::new(&scenario);
    let amend = |it: Charter, number: u64| {
        let change = match number {
            39 => Change::Replace { relay: RelayId(1), card: Card::of(&Secret::from_seed(&[9; 32])) },
            _ => Change::Limit { member: BEN, limit: number.try_into().unwrap() },
        };
        it.amended(&Amendment::sign(change, &steward, &it), &Pairings).unwrap()
    };
    let ahead = (0..40).fold(behind.clone(), amend);
    let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
    let [source, asker] = [0, 1].map(|it| Address::Relay(RelayId(it)));
    let (mut answers, mut drawn) = (vec![Message::Edition { edition: 40, is_question: false }], 0);
    for now_s in 0..60 {
        let (amended, said) = turn(&mut dice, now_s, &behind, |turn| {
            let amended =
                answers.pop().and_then(|it| relays[1].handle_message(turn, source, it, &mut [], load));
            if amended.is_none() {
                relays[1].handle_timeout(turn, &[]);
            }
            amended
        });
        behind = amended.unwrap_or(behind);
        for (_, request) in said.into_iter().filter(|(to, _)| *to == source) {
            for _ in 0..6 {
                let ask =
                    |turn: &mut Turn| relays[0].handle_message(turn, asker, request.clone(), &mut [], load);
                let said = turn(&mut dice, now_s, &ahead, ask).1.into_iter();
                for (_, answer) in said.filter(|(_, it)| matches!(it, Message::Amendment(_))) {
                    (answers, drawn) = (vec![answer], drawn + 1);
                }
            }
        }
    }
    assert_eq!(behind.edition(), 40);
    assert!(drawn <= 40 + 3, "{drawn} were drawn");
}
