//! A handset that was given up for lost, and is still at work beside its successor. The simulator has one node for each
//! handset, so here the desks' questions are handed straight to the relays.

use harrow_base::{Dice, Start};
use harrow_charter::Address;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Amendment;
use harrow_payments::{Effects, Turn};
use harrow_steward::message::Message;
use harrow_steward::{Crier, Desk, Load, Reader};
use rand::SeedableRng;

use super::idle::Idle;
use super::*;

struct Wires<'a> {
    scenario: &'a Scenario,
    /// As the relays have it, and its steward's key.
    charter: (Charter, Secret),
    dice: Dice,
    relays: Vec<Crier>,
    now_s: u64,
}

impl<'a> Wires<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let charter = (Charter::clone(&scenario.charter), Secret::from_seed(&scenario.steward_seed()));
        let mut wires =
            Self { scenario, charter, dice: Dice::seed_from_u64(1), relays: Vec::new(), now_s: 0 };
        for id in scenario.charter.relays_in_service() {
            let secret = Secret::from_seed(&scenario.relay_seed(id));
            let start = |turn: &mut Turn| Crier::new(turn, id, secret, &Disk::new(), Start::Founding);
            let relay = turn(&mut wires.dice, 0, &scenario.charter, start).0.unwrap();
            wires.relays.extend(relay);
        }
        wires
    }

    /// A desk with a blank disk.
    fn start(&mut self, start: Start) -> AtWork {
        let (charter, secret) = (&self.charter.0, self.charter.1.clone());
        let open = |turn: &mut Turn| {
            let reader = Reader::new(turn, STEWARD, &Disk::new(), start).unwrap().unwrap();
            (Desk::new(turn, &reader, HandsetId(0), secret, &Disk::new(), start).unwrap(), reader)
        };
        let (desk, reader) = turn(&mut self.dice, self.now_s, charter, open).0;
        AtWork { desk, reader, charter: Charter::clone(charter) }
    }

    /// For two hours the desk reaches only those relays.
    fn connect(&mut self, at_work: &mut AtWork, reached: &[RelayId]) {
        for _ in 0..24 {
            self.exchange(at_work, reached);
            self.now_s += 300;
        }
    }

    /// The desk puts the questions that are due, and those relays answer.
    fn exchange(&mut self, AtWork { desk, reader, charter }: &mut AtWork, reached: &[RelayId]) {
        let Self { charter: (known, _), dice, relays, now_s: now, .. } = self;
        let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
        for (to, question) in turn(dice, *now, charter, |turn| desk.handle_timeout(turn, reader)).1 {
            let Some(relay) = reached.iter().find(|&&it| to == Address::Relay(it)) else { continue };
            let from = Address::Handset(HandsetId(0));
            let ask = |turn: &mut Turn| relays[relay.index()].handle_message(turn, from, question, &[], load);
            for (_, answer) in turn(dice, *now, known, ask).1 {
                turn(dice, *now, charter, |turn| desk.handle_message(turn, reader, to, &answer));
            }
        }
    }

    /// Whether the desk signs these, and lets the first go while it reaches only those relays.
    fn releases(&mut self, at_work: &mut AtWork, tasks: &[Task], reached: &[RelayId]) -> bool {
        let AtWork { desk, reader, charter } = at_work;
        for task in tasks.iter().cloned() {
            let sign = |turn: &mut Turn| desk.handle_task(turn, reader, task);
            let Ok(amended) = turn(&mut self.dice, self.now_s, charter, sign).0 else { return false };
            *charter = amended.unwrap();
        }
        self.connect(at_work, reached);
        !at_work.reader.withholds(self.charter.0.edition() + 1)
    }

    fn everyone(&self) -> Vec<RelayId> {
        self.scenario.charter.relays_in_service().collect()
    }
}

struct AtWork {
    desk: Desk,
    reader: Reader,
    charter: Charter,
}

pub fn turn<T>(
    dice: &mut Dice,
    now_s: u64,
    charter: &Charter,
    act: impl FnOnce(&mut Turn) -> T,
) -> (T, Vec<(Address, Message)>) {
    let (now, effects) = (Time::from_secs(now_s), &mut Effects::default());
    let done = act(&mut Turn { now, charter, verifier: &Pairings, carrier: &Idle, dice, effects });
    (done, effects.parcels.iter().filter_map(|it| Some((it.to, Message::from_bytes(&it.bytes)?))).collect())
}

#[test]
fn a_second_desk_cannot_take_a_reserved_number_by_signing_past_it() {
    let scenario = scenario([]);
    let (mut wires, ward) = (Wires::new(&scenario), scenario.charter.witnesses(STEWARD));
    // Either may have the later ballot.
    for _ in 0..4 {
        wires.relays = Wires::new(&scenario).relays;
        let [first, second] = &mut [(); 2].map(|()| wires.start(Start::Founding));
        assert!(wires.releases(first, &[freeze(BEN)], ward));
        assert!(!wires.releases(second, &[limit(1), limit(2)], ward), "the charter has forked");
    }
}

fn long_valley() -> (Scenario, MemberId) {
    let scenario = scenario_in(Recipe { relays: 40, members: 24, ..QUIET }.draw(1), []);
    let far = stranger(&scenario.charter);
    (scenario, far)
}

#[test]
fn two_desks_that_are_at_work_on_either_side_of_a_cut_do_not_both_use_a_number() {
    let (scenario, far) = long_valley();
    let [here, there] = [STEWARD, far].map(|member| scenario.charter.witnesses(member));
    for lost_start in [Start::Founding, Start::Restart] {
        let mut wires = Wires::new(&scenario);
        let [lost, successor] = &mut [lost_start, Start::Restart].map(|start| {
            let mut desk = wires.start(start);
            wires.connect(&mut desk, &wires.everyone());
            assert!(desk.desk.is_ready(&desk.charter));
            desk
        });
        assert!(!wires.releases(lost, &[limit(1)], here), "the charter has forked");
        assert!(wires.releases(successor, &[freeze(far)], there));
        assert!(!wires.releases(lost, &[], &wires.everyone()), "the charter has forked");
    }
}

/// Terms are counted afresh under a new key, so the promises that were given to the old one must not count.
#[test]
fn nor_do_they_after_the_first_has_changed_its_key() {
    let (scenario, far) = long_valley();
    let (mut wires, key) = (Wires::new(&scenario), Secret::from_seed(&[9; 32]));
    let everyone = wires.everyone();
    let [.., lost] = &mut [(); 6].map(|()| {
        let mut desk = wires.start(Start::Restart);
        wires.connect(&mut desk, &everyone);
        desk
    });
    turn(&mut wires.dice, wires.now_s, &lost.charter, |turn| {
        lost.desk.add_key(turn, &lost.reader, key.clone())
    });
    let handover = Change::HandOver(Successor::sign(HandsetId(0), &key, &scenario.charter));
    assert!(wires.releases(lost, &[Task::Amend(handover)], &everyone));
    wires.charter = (lost.charter.clone(), key);

    let successor = &mut wires.start(Start::Restart);
    wires.connect(successor, &everyone);
    assert!(wires.releases(successor, &[freeze(far)], scenario.charter.witnesses(far)));
    assert!(
        !wires.releases(lost, &[limit(1)], scenario.charter.witnesses(STEWARD)),
        "the charter has forked"
    );
}

/// Each is the last to be heard on one side.
#[test]
fn nor_do_two_that_start_on_either_side_of_a_cut_and_then_change_places() {
    let (scenario, far) = long_valley();
    let mut wires = Wires::new(&scenario);
    for _ in 0..4 {
        wires.relays = Wires::new(&scenario).relays;
        let is_there = |relay: &RelayId| scenario.charter.witnesses(far).contains(relay);
        let (there, here): (Vec<_>, Vec<_>) = wires.everyone().into_iter().partition(is_there);
        let [one, other] = &mut [(); 2].map(|()| wires.start(Start::Restart));
        for (ones, others) in [(&there, &here), (&here, &there)] {
            wires.connect(one, ones);
            wires.connect(other, others);
        }
        let released =
            [wires.releases(one, &[limit(1)], &here), wires.releases(other, &[freeze(far)], &there)];
        assert_ne!(released, [true; 2], "the charter has forked");
    }
}

#[test]
fn a_desk_carries_on_by_itself_after_a_lost_one_has_been_switched_on_for_a_while() {
    let (scenario, _) = long_valley();
    let mut wires = Wires::new(&scenario);
    let [own, lost] = &mut [(); 2].map(|()| wires.start(Start::Restart));
    wires.connect(own, &wires.everyone());
    wires.connect(lost, &wires.everyone());
    assert!(wires.releases(own, &[freeze(BEN)], &wires.everyone()));
}

/// Each outbids the other while that one is still asking the wards. But a reservation in any ward will do.
#[test]
fn one_of_two_desks_that_both_have_an_amendment_waiting_gets_its_way() {
    let (scenario, _) = long_valley();
    let mut wires = Wires::new(&scenario);
    let everyone = wires.everyone();
    let mut desks = [limit(1), limit(2)].map(|task| {
        let mut desk = wires.start(Start::Restart);
        wires.connect(&mut desk, &everyone);
        assert!(!wires.releases(&mut desk, &[task], &[]));
        desk
    });
    for _ in 0..6 * HOUR / 600 {
        for desk in &mut desks {
            // One that is outbid asks its own ward at once, and the others only when its turn comes again.
            wires.exchange(desk, &everyone);
            wires.exchange(desk, &everyone);
        }
        wires.now_s += 600;
    }
    assert_eq!(desks.iter().filter(|it| !it.reader.withholds(1)).count(), 1);
}

#[test]
fn a_desk_outbids_a_lost_one_that_reached_two_seats_once_it_needs_them_in_place_of_two_dead() {
    let scenario = scenario([]);
    let (mut wires, ward) = (Wires::new(&scenario), scenario.charter.witnesses(STEWARD));
    let [own, lost] = &mut [Start::Founding, Start::Restart].map(|start| wires.start(start));
    assert!(wires.releases(own, &[limit(1)], ward));
    wires.charter.0 = own.charter.clone();
    wires.connect(lost, &ward[..2]);
    let alive = Vec::from_iter(wires.everyone().into_iter().filter(|it| !ward[5..].contains(it)));
    assert!(wires.releases(own, &[limit(2)], &alive));
}

/// Each new term asks every seat afresh.
#[test]
fn a_desk_that_a_thief_keeps_outbidding_can_still_proceed_without_four_dead_seats() {
    let scenario = scenario([]);
    let (mut wires, alive) = (Wires::new(&scenario), &scenario.charter.witnesses(STEWARD)[..3]);
    let own = &mut wires.start(Start::Restart);
    let may_proceed = (0..20).any(|_| {
        // So many starts take the seats past the term that the desk bids next.
        for _ in 0..6 {
            let thief = &mut wires.start(Start::Restart);
            wires.connect(thief, alive);
        }
        wires.exchange(own, alive);
        let proceed = |turn: &mut Turn| own.desk.handle_task(turn, &mut own.reader, Task::Proceed);
        turn(&mut wires.dice, wires.now_s, &own.charter, proceed).0.is_ok()
    });
    assert!(may_proceed);
}

/// The seats would say the same if the amendment had gone out in a file, so it takes the steward's word to go on.
#[test]
#[should_panic(expected = "the desk cannot sign")]
fn a_blank_desk_signs_though_the_last_one_was_lost_just_after_it_reserved_a_number() {
    let scenario = scenario([]);
    let mut wires = Wires::new(&scenario);
    let lost = &mut wires.start(Start::Founding);
    assert!(wires.releases(lost, &[limit(1)], &wires.everyone()));
    let blank = &mut wires.start(Start::Restart);
    wires.connect(blank, &wires.everyone());
    assert!(blank.desk.is_ready(&blank.charter), "the desk cannot sign");
}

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
        let ask = |turn: &mut Turn| relays[0].handle_message(turn, from, want, &[], load);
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
        relay.handle_message(turn, Address::Relay(RelayId(0)), claim, &[], load)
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
        let ask = |turn: &mut Turn| relays[0].handle_message(turn, from, want.clone(), &[], load);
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
            let amended = answers.pop().and_then(|it| relays[1].handle_message(turn, source, it, &[], load));
            if amended.is_none() {
                relays[1].handle_timeout(turn, &[]);
            }
            amended
        });
        behind = amended.unwrap_or(behind);
        for (_, request) in said.into_iter().filter(|(to, _)| *to == source) {
            for _ in 0..6 {
                let ask = |turn: &mut Turn| relays[0].handle_message(turn, asker, request.clone(), &[], load);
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
