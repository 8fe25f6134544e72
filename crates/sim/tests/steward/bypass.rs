//! No handset of the simulator splits its witnesses, so here they are shown the records, and the desk audits them.

use harrow_base::{Dice, Start};
use harrow_charter::{Address, QUORUM};
use harrow_ledger::papers::{
    Batch, Bypass, Certificate, Deed, Objections, Order, Record, Reports, Stamp, Tally,
};
use harrow_ledger::rules::{LAST_ROUND, Report};
use harrow_payments::message::Message;
use harrow_payments::{Turn, Witness};
use harrow_steward::{Crier, Desk, Load, Reader};
use rand::SeedableRng;

use super::two_desks::turn;
use super::*;

fn audit_of(scenario: &Scenario, records: &[Record]) -> Audit {
    let (charter, disk, start) = (&scenario.charter, &Disk::new(), Start::Founding);
    let (dice, own) = (&mut Dice::seed_from_u64(1), Address::Handset(HandsetId(0)));
    let boot = |turn: &mut Turn, relay: RelayId| {
        let secret = Secret::from_seed(&scenario.relay_seed(relay));
        let wards = (0..).map(harrow_charter::WardId).zip(&charter.wards);
        let seats = wards.filter_map(|(ward, it)| Some((ward, it.seats.iter().position(|&it| it == relay)?)));
        let mut witnesses = Vec::from_iter(
            seats.map(|(ward, seat)| Witness::new(turn, ward, seat, secret.clone(), disk, start).unwrap()),
        );
        for witness in &mut witnesses {
            records
                .iter()
                .cloned()
                .for_each(|record| witness.handle_message(turn, own, &Message::Show { record }));
        }
        (Crier::new(turn, relay, secret, disk, start).unwrap().unwrap(), witnesses)
    };
    let ((mut relays, mut desk, mut reader), _) = turn(dice, 0, charter, |turn| {
        let relays = Vec::from_iter(charter.relays_in_service().map(|relay| (relay, boot(turn, relay))));
        let reader = Reader::new(turn, STEWARD, disk, start).unwrap().unwrap();
        let secret = Secret::from_seed(&scenario.steward_seed());
        (relays, Desk::new(turn, &reader, HandsetId(0), secret, disk, start).unwrap(), reader)
    });
    turn(dice, 600, charter, |turn| desk.handle_task(turn, &mut reader, Task::Audit)).0.unwrap();
    let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
    for now in (600..HOUR).step_by(30) {
        for (to, question) in turn(dice, now, charter, |turn| desk.handle_timeout(turn, &mut reader)).1 {
            let Some((_, (crier, witnesses))) = relays.iter_mut().find(|it| Address::Relay(it.0) == to)
            else {
                continue;
            };
            let ask = |turn: &mut Turn| crier.handle_message(turn, own, question, witnesses, load);
            for (_, answer) in turn(dice, now, charter, ask).1 {
                turn(dice, now, charter, |turn| desk.handle_message(turn, &mut reader, to, &answer));
            }
        }
    }
    desk.audit(charter).unwrap()
}

#[test]
fn the_desk_fetches_a_bypass_and_does_not_take_its_number_for_a_missing_one() {
    let scenario = scenario([]);
    let charter = &scenario.charter;
    let deed = Deed::Pay { payee: STEWARD, amount: 1.try_into().unwrap() };
    let orders = vec![Order::plain(BEN, 1, deed)];
    let batch = Batch { ward: charter.member(BEN).ward, stamp: Stamp(1), round: 0, orders };
    let (mut reports, mut tally) = (Reports::none(BEN, 0), Tally::default());
    for (seat, &relay) in charter.witnesses(BEN).iter().enumerate().take(QUORUM) {
        let secret = Secret::from_seed(&scenario.relay_seed(relay));
        reports.sign(seat, Report { promised: LAST_ROUND, vote: None, opener: 0 }, &secret, charter);
        tally.sign(&batch, seat, Objections::new(), &secret, charter);
    }
    let records = [Record::Certificate(Certificate { batch, tally }), Record::Bypass(Bypass(reports))];
    let [without, with] = [&records[..1], &records].map(|records| audit_of(&scenario, records));
    assert!(without.findings[0].contains("number 0"));
    assert!(with.is_in_order() && with.balances[&STEWARD] == 1, "{with:?}");
}
