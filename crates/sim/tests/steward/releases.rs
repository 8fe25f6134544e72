//! Relays countersign software for the steward, and for no retired key.

use harrow_base::{Dice, Start};
use harrow_charter::Address;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, COUNTERSIGNING_WARD, Release};
use harrow_ledger::papers::Nonce;
use harrow_payments::{Turn, Witness};
use harrow_steward::message::{Message, Question};
use harrow_steward::{Crier, Load};
use rand::SeedableRng;

use super::wires::turn;
use super::*;

const PACKAGE: [u8; 32] = [5; 32];

#[test]
fn all_seven_countersign_within_two_minutes_and_five_will_do_once_the_rest_have_been_asked_in_vain() {
    let charter = scenario([]).charter;
    for (dead, wait_s) in [(0, 120), (2, 600), (3, 600)] {
        let scenario = scenario(deaths(1, &charter.ward(COUNTERSIGNING_WARD).seats[7 - dead..], &charter));
        let simulation = play(&scenario, &[(HOUR, Task::Countersign(PACKAGE))], HOUR + wait_s);
        let asked = handset(&scenario, &simulation, STEWARD).desk().unwrap().countersigning().unwrap();
        assert_eq!((asked.is_asking(), asked.signatures().missing().count()), (false, dead));
        assert_eq!(asked.signatures().bear_out(&PACKAGE, &charter, &Pairings), dead <= 2);
    }
}

/// Whether a relay of the first ward that starts so, with a blank disk and this charter, answers this key.
fn countersigns(scenario: &Scenario, charter: &Charter, start: Start, asker: &Secret) -> bool {
    let relay = charter.ward(COUNTERSIGNING_WARD).seats[0];
    let (secret, question) = (
        Secret::from_seed(&scenario.relay_seed(relay)),
        Question::Countersign(Release::of(PACKAGE, charter)),
    );
    let key = asker.shared_with(&charter.relay(relay).key, "harrow 2027 steward");
    let tag = Nonce::tag(&key, &postcard::to_allocvec(&("question", 1u64, &question)).unwrap()).0;
    let ask = |turn: &mut Turn| {
        let witness =
            Witness::new(turn, COUNTERSIGNING_WARD, 0, secret.clone(), &Disk::new(), start).unwrap();
        let mut crier = Crier::new(turn, relay, secret, &Disk::new(), start).unwrap().unwrap();
        let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
        let (from, message) =
            (Address::Handset(HandsetId(0)), Message::Question { serial: 1, question, tag });
        turn.effects.parcels.clear();
        crier.handle_message(turn, from, message, &mut [witness], load);
    };
    !turn(&mut Dice::seed_from_u64(1), 0, charter, ask).1.is_empty()
}

#[test]
fn a_relay_countersigns_for_no_retired_key_nor_a_deputy_nor_while_it_may_have_forgotten_a_handover() {
    let scenario = scenario([]);
    let (founding, old, new) =
        (&*scenario.charter, Secret::from_seed(&scenario.steward_seed()), Secret::from_seed(&[9; 32]));
    let successor = Successor::sign(HandsetId(1), &new, founding);
    let [handed_over, with_deputy] = [Change::HandOver(successor.clone()), Change::Deputy(Some(successor))]
        .map(|it| founding.amended(&Amendment::sign(it, &old, founding), &Pairings).unwrap());
    let answered = |charter, start| [&old, &new].map(|asker| countersigns(&scenario, charter, start, asker));
    assert_eq!(answered(&with_deputy, Start::Founding), [true, false]);
    assert_eq!(answered(&handed_over, Start::Founding), [false, true]);
    assert_eq!(answered(founding, Start::Restart), [false, false]);
}
