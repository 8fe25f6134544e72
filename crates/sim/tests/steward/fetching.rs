//! How a relay answers a handset that asks for an amendment.

use harrow_base::{Dice, Start};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Amendment;
use harrow_charter::{Address, Urgency};
use harrow_payments::{Effects, Turn};
use harrow_steward::message::Message;
use harrow_steward::{Crier, Load};
use rand::SeedableRng;

use super::idle::Idle;
use super::*;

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
        let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
        relay.handle_message(turn, Address::Handset(asker), Message::Want { number }, &[], load);
        effects.parcels[0].urgency
    };
    assert_eq!(
        [1, 2, 3].map(|it| answer(household, it)),
        [Urgency::Payment, Urgency::Payment, Urgency::Text]
    );
    assert_eq!([1, 2, 3].map(|it| answer(other, it)), [Urgency::Text; 3]);
}
