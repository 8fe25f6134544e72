//! A handset that was given up for lost, and is still at work beside its successor. The simulator has one node for each
//! handset, so here the desks' questions are handed straight to the relays.

use harrow_base::{Dice, Duration, Start};
use harrow_charter::Address;
use harrow_charter::signature::Pairings;
use harrow_ledger::{Carrier, Effects, Turn};
use harrow_steward::message::Message;
use harrow_steward::{Crier, Desk, Load, Reader};
use rand::SeedableRng;

use super::*;

struct Idle;

impl Carrier for Idle {
    fn price_of(&self, _: RelayId) -> Option<f32> {
        Some(1.0)
    }
    fn scarcity(&self) -> f32 {
        0.0
    }
    fn reserve(&self) -> Duration {
        Duration::from_secs(100)
    }
    fn locate(&self, device: Address) -> Address {
        device
    }
    fn piece_bytes(&self) -> usize {
        200
    }
}

struct Wires<'a> {
    scenario: &'a Scenario,
    dice: Dice,
    relays: Vec<Crier>,
}

impl<'a> Wires<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let mut wires = Self { scenario, dice: Dice::seed_from_u64(1), relays: Vec::new() };
        for id in scenario.charter.relays_in_service() {
            let secret = Secret::from_seed(&scenario.relay_seed(id));
            let start = |turn: &mut Turn| Crier::new(turn, id, secret, &Disk::new(), Start::Founding);
            let relay = turn(&mut wires.dice, 0, &scenario.charter, start).0.unwrap();
            wires.relays.extend(relay);
        }
        wires
    }

    /// A desk that was sure of the founding charter signs these, and for an hour reaches only those relays.
    /// Returns whether it has let the first go.
    fn releases(&mut self, tasks: &[Task], reached: &[RelayId]) -> bool {
        let Self { scenario, dice, relays } = self;
        let (own, secret) = (HandsetId(0), Secret::from_seed(&scenario.steward_seed()));
        let ((mut desk, mut reader), _) = turn(dice, 0, &scenario.charter, |turn| {
            let reader = Reader::new(turn, STEWARD, &Disk::new(), Start::Founding).unwrap().unwrap();
            (Desk::new(turn, &reader, own, secret, &Disk::new(), Start::Founding).unwrap(), reader)
        });
        let mut charter = Charter::clone(&scenario.charter);
        for task in tasks.iter().cloned() {
            charter =
                turn(dice, 0, &charter, |turn| desk.handle_task(turn, &mut reader, task)).0.unwrap().unwrap();
        }
        let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
        for now in (0..HOUR).step_by(300) {
            for (to, question) in turn(dice, now, &charter, |turn| desk.handle_timeout(turn, &reader)).1 {
                let Some(relay) = reached.iter().find(|&&it| to == Address::Relay(it)) else { continue };
                let ask = |turn: &mut Turn| {
                    relays[relay.index()].handle_message(turn, Address::Handset(own), question, &[], load)
                };
                for (_, answer) in turn(dice, now, &scenario.charter, ask).1 {
                    turn(dice, now, &charter, |turn| desk.handle_message(turn, &mut reader, to, &answer));
                }
            }
        }
        !reader.withholds(1)
    }
}

fn turn<T>(
    dice: &mut Dice,
    now_s: u64,
    charter: &Charter,
    act: impl FnOnce(&mut Turn) -> T,
) -> (T, Vec<(Address, Message)>) {
    let (now, effects) = (Time::from_secs(now_s), &mut Effects::default());
    let done = act(&mut Turn { now, charter, verifier: &Pairings, carrier: &Idle, dice, effects });
    (done, effects.parcels.iter().map(|it| (it.to, Message::from_bytes(&it.bytes).unwrap())).collect())
}

#[test]
fn a_second_desk_cannot_take_a_reserved_number_by_signing_past_it() {
    let scenario = scenario([]);
    let (mut wires, ward) = (Wires::new(&scenario), scenario.charter.witnesses(STEWARD));
    assert!(wires.releases(&[freeze(BEN)], ward));
    assert!(!wires.releases(&[limit(1), limit(2)], ward), "the charter has forked");
}

#[test]
#[should_panic(expected = "the charter has forked")]
fn two_desks_that_are_at_work_on_either_side_of_a_cut_do_not_both_use_a_number() {
    let scenario = scenario_in(Recipe { relays: 40, members: 24, ..QUIET }.draw(1), []);
    let (mut wires, far) = (Wires::new(&scenario), stranger(&scenario.charter));
    assert!(wires.releases(&[limit(1)], scenario.charter.witnesses(STEWARD)));
    assert!(!wires.releases(&[freeze(far)], scenario.charter.witnesses(far)), "the charter has forked");
}
