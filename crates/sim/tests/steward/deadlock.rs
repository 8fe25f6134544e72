//! No handset of the simulator splits its witnesses, so here one witness is shown the others' reports, and the desk asks it.

use harrow_base::{Dice, Start};
use harrow_charter::{Address, SEATS};
use harrow_ledger::message::{Message, Trip};
use harrow_ledger::papers::{Deed, Opening, Order, Reason, Reports, Seats};
use harrow_ledger::rules::Report;
use harrow_ledger::{Turn, Witness};
use harrow_steward::{Crier, Desk, Load, Reader};
use rand::SeedableRng;

use super::two_desks::turn;
use super::*;

#[test]
fn the_desk_names_the_relays_of_a_deadlocks_smaller_side_until_one_is_replaced() {
    let (scenario, dice) = (scenario([]), &mut Dice::seed_from_u64(1));
    let (charter, disk, start) = (&scenario.charter, &Disk::new(), Start::Founding);
    let (ward, seats) = (charter.member(BEN).ward, *charter.witnesses(BEN));
    let secret = |seat: usize| Secret::from_seed(&scenario.relay_seed(seats[seat]));
    let mut reports = Reports::none(BEN, 0);
    for seat in 0..SEATS {
        let deed = Deed::Void(if seat < 4 { Reason::Refused } else { Reason::Released });
        let vote = Some((0, Order { payer: BEN, seq: 0, deed, mark: None, all_receipted: true }));
        reports.sign(seat, Report { promised: 1, vote, opener: 0 }, &secret(seat), charter);
    }
    let opening = Opening::sign(BEN, 0, 1, 0, &Secret::from_seed(&scenario.member_seed(BEN)), charter);
    let own = Address::Handset(HandsetId(0));
    let trip = Trip { lap: 0, visited: Seats::default() };
    let inquiry = Message::Inquiry { opening, asker: own, trip, reports: Some(reports) };
    let ((mut crier, witnesses), _) = turn(dice, 0, charter, |turn| {
        let mut witness = Witness::new(turn, ward, 0, secret(0), disk, start).unwrap();
        witness.handle_message(turn, Address::Relay(seats[1]), &inquiry);
        (Crier::new(turn, seats[0], secret(0), disk, start).unwrap().unwrap(), [witness])
    });

    let ((mut desk, mut reader), _) = turn(dice, 0, charter, |turn| {
        let reader = Reader::new(turn, STEWARD, disk, start).unwrap().unwrap();
        let secret = Secret::from_seed(&scenario.steward_seed());
        (Desk::new(turn, &reader, HandsetId(0), secret, disk, start).unwrap(), reader)
    });
    let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
    for now in (0..HOUR).step_by(300) {
        let questions = turn(dice, now, charter, |turn| desk.handle_timeout(turn, &reader)).1;
        for (to, question) in questions.into_iter().filter(|(to, _)| *to == Address::Relay(seats[0])) {
            let ask = |turn: &mut Turn| crier.handle_message(turn, own, question, &witnesses, load);
            for (_, answer) in turn(dice, now, charter, ask).1 {
                turn(dice, now, charter, |turn| desk.handle_message(turn, &mut reader, to, &answer));
            }
        }
    }
    let named = |desk: &Desk, charter| seats.map(|relay| desk.deadlocked_by(relay, charter).contains(&BEN));
    assert_eq!(named(&desk, charter), [false, false, false, false, true, true, true]);

    let replacing = |turn: &mut Turn| desk.handle_task(turn, &mut reader, replace(seats[6], 1));
    let amended = turn(dice, HOUR, charter, replacing).0.unwrap().unwrap();
    assert_eq!(named(&desk, &amended), [false; SEATS]);
}
