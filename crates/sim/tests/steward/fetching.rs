//! How a relay answers a handset that asks for an amendment or a notice, and a member who keeps asking in other names.

use harrow_base::{Dice, Start};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Amendment;
use harrow_charter::{Address, Urgency};
use harrow_payments::{Effects, Turn};
use harrow_steward::message::{Message, Pull};
use harrow_steward::{Crier, Load};
use rand::SeedableRng;

use super::idle::Idle;
use super::reach::valley;
use super::wires::turn;
use super::*;

const LOAD: Load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };

#[test]
fn a_lodgers_admission_and_all_before_it_go_as_payments_to_their_household_alone() {
    let mut scenario = Scenario::found(&QUIET.draw(1)).unwrap();
    scenario.appoint_steward(HandsetId(0), 1);
    let (mut charter, key) = (Charter::clone(&scenario.charter), Secret::from_seed(&scenario.steward_seed()));
    let (household, other) = (HandsetId(1), HandsetId(2));
    let (member, _) = charter.vacancies().find(|&(_, spot)| spot == charter.handset(household).home).unwrap();
    let (name, application) = ("Lou".into(), Words([7; 32]).apply());
    let join = Change::Join { member, household, name, limit: Amount::ZERO, application };
    let freeze = |is_frozen| Change::Freeze { member: BEN, is_frozen };
    for change in [freeze(true), join, freeze(false)] {
        charter = charter.amended(&Amendment::sign(change, &key, &charter), &Pairings).unwrap();
    }

    let answer = |asker, number| {
        let (charter, dice, effects) = (&charter, &mut Dice::seed_from_u64(1), &mut Effects::default());
        let turn = &mut Turn {
            now: Time::from_secs(DAY),
            charter,
            verifier: &Pairings,
            carrier: &Idle,
            dice,
            effects,
        };
        let secret = Secret::from_seed(&scenario.relay_seed(RelayId(0)));
        let mut relay = Crier::new(turn, RelayId(0), secret, &Disk::new(), Start::Founding).unwrap().unwrap();
        relay.handle_message(turn, Address::Handset(asker), Message::Want { number }, &mut [], LOAD);
        effects.parcels[0].urgency
    };
    assert_eq!(
        [1, 2, 3].map(|it| answer(household, it)),
        [Urgency::Payment, Urgency::Payment, Urgency::Text]
    );
    assert_eq!([1, 2, 3].map(|it| answer(other, it)), [Urgency::Text; 3]);
}

const FAINTEST_KM: f64 = 4.4;

/// The village's one relay stands this far along the valley, and is asked every minute from the second hour on.
/// How many of six payments, half an hour apart, are each completed within that time.
fn payments_within(wait_s: u64, x_km: f64, has_poser: bool) -> usize {
    let paid_at = |payer: u32| 2 * HOUR + u64::from(payer) * 1800;
    let pay = |n: u32| {
        let (id, payer, payee) = (format!("p{n}"), format!("m{n}"), "m0".into());
        (paid_at(n), Verb::Pay { id, payer, payee, amount: 100, handset: None })
    };
    let scenario = scenario_in(valley(&[("far", 6.2, 0.0), ("r7", x_km, 0.3)], 7), (3..9).map(pay));
    let (mut mischief, poser) = (mischief(&scenario, &[(60, freeze(BEN))]), MemberId(2));
    let ask = |at| (Time::from_secs(at), scenario.handset_of(poser), Prank::AskAsGuest(poser, RelayId(7)));
    mischief.pranks.extend((HOUR..7 * HOUR).step_by(60).filter(|_| has_poser).map(ask));
    let mut simulation = Simulation::new(&scenario, mischief, ());
    let is_prompt = |&payer: &u32| {
        play_on(&mut simulation, paid_at(payer) + wait_s);
        handset(&scenario, &simulation, MemberId(payer)).payments()[0].outcome == Some(Outcome::Completed)
    };
    (3..9).filter(is_prompt).count()
}

#[test]
fn a_village_pays_though_its_relay_is_asked_for_an_amendment_by_a_new_guest_every_minute() {
    assert_eq!([5.6, 4.9, 4.6].map(|x_km| payments_within(300, x_km, true)), [6; 3]);
    assert_eq!(payments_within(300, FAINTEST_KM, false), 6);
    assert_eq!(payments_within(1800, FAINTEST_KM, true), 6);
}

/// The acks of the poser's own frames, at the slowest rate, take over half of what the relay earns. At any one distance, luck may
/// hide that.
#[test]
#[should_panic(expected = "payments are slowed")]
fn and_as_promptly_over_the_faintest_link() {
    for step in 0..20 {
        let x_km = FAINTEST_KM + 0.0025 * f64::from(step);
        assert_eq!(payments_within(300, x_km, true), 6, "payments are slowed at {x_km} km");
    }
}

/// A relay holds an amendment and a notice. For a day a poser puts the question under a new guest's number and a
/// relay's every ten seconds, and after an hour two handsets put it in turn, twice. Whether each gets an answer of its own.
fn are_answered(question: &Message, has_poser: bool) -> [bool; 2] {
    let scenario = scenario([]);
    let notice = Task::Announce { village: None, body: "No market today".into() };
    let simulation = play(&scenario, &[(60, limit(1)), (120, notice)], 3 * HOUR);
    let ben = handset(&scenario, &simulation, BEN);
    let (charter, dice, id) = (ben.charter(), &mut Dice::seed_from_u64(1), RelayId(0));
    let start = |turn: &mut Turn| {
        let secret = Secret::from_seed(&scenario.relay_seed(id));
        let mut relay = Crier::new(turn, id, secret, &Disk::new(), Start::Founding).unwrap().unwrap();
        let notice = Message::Cried(ben.notices().remove(0));
        relay.handle_message(turn, Address::Relay(RelayId(1)), notice, &mut [], LOAD);
        relay
    };
    let start_s = u64::from(ben.notices()[0].issued_s);
    let (mut relay, mut answered) = (turn(dice, start_s, charter, start).0, Vec::new());
    let handsets = [2, 3].map(|it| Address::Handset(HandsetId(it)));
    for number in 0..8640 {
        let guest = Address::Guest { near: charter.handset(HandsetId(0)).home, number };
        let posed = [guest, Address::Relay(RelayId(1))].into_iter().filter(|_| has_poser);
        let askers = posed.chain(handsets.into_iter().filter(|_| matches!(number, 365 | 375)));
        let ask = |turn: &mut Turn| {
            askers.for_each(|from| _ = relay.handle_message(turn, from, question.clone(), &mut [], LOAD));
            relay.handle_timeout(turn, &[]);
        };
        let said = turn(dice, start_s + 10 * u64::from(number), charter, ask).1.into_iter();
        answered.extend(said.filter(|it| matches!(it.1, Message::Amendment(_) | Message::Cried(_))));
    }
    assert!(answered.len() < 900, "{} answers were drawn", answered.len());
    handsets.map(|handset| answered.iter().any(|(to, _)| *to == handset))
}

fn pull() -> Message {
    Message::Pull(Pull { relay: RelayId(0), edition: 1, home: None, notices: Vec::new(), is_urgent: false })
}

#[test]
fn a_poser_who_spends_the_share_for_amendments_does_not_take_a_handsets_turn() {
    assert_eq!(are_answered(&Message::Want { number: 1 }, true), [true; 2]);
}

#[test]
fn two_handsets_that_pull_in_turn_each_get_their_own_copy_of_a_notice() {
    assert_eq!(are_answered(&pull(), false), [true; 2]);
}

#[test]
fn and_though_a_poser_keeps_pulling() {
    assert_eq!(are_answered(&pull(), true), [true; 2]);
}
