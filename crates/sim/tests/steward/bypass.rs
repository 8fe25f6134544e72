//! No handset of the simulator splits its witnesses, so here they are shown the records, and the desk audits them.

use harrow_base::{Dice, Start};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Amendment;
use harrow_charter::{Address, QUORUM};
use harrow_ledger::papers::{
    Batch, Bypass, Certificate, ClosedBooks, Deed, Objections, Order, Record, Reports, Stamp, Tally, Totals,
};
use harrow_ledger::rules::{LAST_ROUND, Report};
use harrow_payments::message::Message;
use harrow_payments::{Turn, Witness};
use harrow_steward::{Crier, Desk, Load, Reader};
use rand::SeedableRng;

use super::wires::turn;
use super::*;

fn show(record: &Record) -> Message {
    Message::Show { record: record.clone() }
}

/// The witnesses hear each message at its time, and the audit follows the last.
fn audit_after(scenario: &Scenario, heard: &[(u64, Message)]) -> Audit {
    audit_of_relays_with(&scenario.charter, scenario, heard)
}

fn audit_of_relays_with(theirs: &Charter, scenario: &Scenario, heard: &[(u64, Message)]) -> Audit {
    // The records bear votes that these witnesses never cast, as after a revival.
    let (mut mark, mut disk) = (harrow_base::disk::Writes::default(), Disk::new());
    harrow_node::revive_seat(scenario.charter.member(BEN).ward, &mut mark);
    mark.apply_to(&mut disk);
    let (charter, disk, start) = (&scenario.charter, &disk, Start::Founding);
    let (dice, own) = (&mut Dice::seed_from_u64(1), Address::Handset(HandsetId(0)));
    let boot = |turn: &mut Turn, relay: RelayId| {
        let secret = Secret::from_seed(&scenario.relay_seed(relay));
        let wards = (0..).map(harrow_charter::WardId).zip(&charter.wards);
        let seats = wards.filter_map(|(ward, it)| Some((ward, it.seats.iter().position(|&it| it == relay)?)));
        let witnesses = Vec::from_iter(
            seats.map(|(ward, seat)| Witness::new(turn, ward, seat, secret.clone(), disk, start).unwrap()),
        );
        (Crier::new(turn, relay, secret, disk, start).unwrap().unwrap(), witnesses)
    };
    let ((mut relays, mut desk, mut reader), _) = turn(dice, 0, charter, |turn| {
        let relays = Vec::from_iter(charter.relays_in_service().map(|relay| (relay, boot(turn, relay))));
        let reader = Reader::new(turn, STEWARD, disk, start).unwrap().unwrap();
        let secret = Secret::from_seed(&scenario.steward_seed());
        (relays, Desk::new(turn, &reader, HandsetId(0), secret, disk, start).unwrap(), reader)
    });
    for (at, message) in heard {
        for (relay, witness) in
            relays.iter_mut().flat_map(|(relay, (_, all))| all.iter_mut().map(|it| (*relay, it)))
        {
            let seats = charter.ward(witness.core().ward()).seats;
            let peer = Address::Relay(seats.into_iter().find(|&it| it != relay).unwrap());
            let from = if let Message::Closed { .. } = message { peer } else { own };
            if *at > 0 {
                turn(dice, *at, charter, |turn| witness.handle_timeout(turn));
            }
            turn(dice, *at, charter, |turn| witness.handle_message(turn, from, message));
        }
    }
    let last = heard.last().unwrap().0;
    turn(dice, last + 600, charter, |turn| desk.handle_task(turn, &mut reader, Task::Audit)).0.unwrap();
    let load = Load { airtime_left_percent: 100, queued: 0, battery_percent: None };
    for now in (last + 600..last + HOUR).step_by(30) {
        for (to, question) in turn(dice, now, charter, |turn| desk.handle_timeout(turn, &mut reader)).1 {
            let Some((_, (crier, witnesses))) = relays.iter_mut().find(|it| Address::Relay(it.0) == to)
            else {
                continue;
            };
            let ask = |turn: &mut Turn| crier.handle_message(turn, own, question, witnesses, load);
            for (_, answer) in turn(dice, now, theirs, ask).1 {
                turn(dice, now, charter, |turn| desk.handle_message(turn, &mut reader, to, &answer));
            }
        }
    }
    desk.audit(charter).unwrap()
}

fn signers(scenario: &Scenario) -> impl Iterator<Item = (usize, Secret)> {
    let secret = |&relay| Secret::from_seed(&scenario.relay_seed(relay));
    scenario.charter.witnesses(BEN).iter().map(secret).enumerate().take(QUORUM)
}

/// Ben's payment to the steward.
fn certificate(scenario: &Scenario, seq: u32, sum: u64) -> Record {
    stamped(scenario, seq, sum, Stamp(1))
}

fn stamped(scenario: &Scenario, seq: u32, sum: u64, stamp: Stamp) -> Record {
    let (charter, mut tally) = (&scenario.charter, Tally::default());
    let orders = vec![Order::plain(BEN, seq, Deed::Pay { payee: STEWARD, amount: sum.try_into().unwrap() })];
    let batch = Batch { ward: charter.member(BEN).ward, stamp, round: 0, orders };
    signers(scenario)
        .for_each(|(seat, secret)| tally.sign(&batch, seat, Objections::new(), &secret, charter));
    Record::Certificate(Certificate { batch, tally })
}

/// The second certificate turns up while the ward holds the first, or when only its archive has that.
#[test]
fn the_desk_finds_a_double_spend_that_is_older_than_the_records_that_a_ward_keeps() {
    let scenario = scenario([]);
    let paid = [0, 1, 2].map(|seq| certificate(&scenario, seq, 1));
    let totals = Totals::default().after(&paid.each_ref());
    let mut checkpoint = ClosedBooks::unsigned(scenario.charter.member(BEN).ward, totals).checkpoint;
    signers(&scenario).for_each(|(seat, secret)| checkpoint.sign(seat, &secret, &scenario.charter));
    let proposal = Message::Closed { ward: checkpoint.ward, checkpoint: Some(checkpoint) };
    for second_at in [0, 7 * DAY] {
        let early = paid.iter().map(show).chain([proposal.clone()]).map(|it| (0, it));
        let late = [(second_at, show(&certificate(&scenario, 1, 2))), (14 * DAY, show(&paid[2]))];
        let findings = audit_after(&scenario, &Vec::from_iter(early.chain(late))).findings;
        assert!(findings.iter().any(|it| it.contains("two certificates")), "{second_at}: {findings:?}");
        assert_eq!(findings.iter().any(|it| it.contains("number 1 has two")), second_at == 0, "{findings:?}");
    }
}

#[test]
fn the_desk_fetches_a_bypass_and_does_not_take_its_number_for_a_missing_one() {
    let scenario = scenario([]);
    let charter = &scenario.charter;
    let mut reports = Reports::none(BEN, 0);
    for (seat, secret) in signers(&scenario) {
        reports.sign(seat, Report { promised: LAST_ROUND, vote: None, opener: 0 }, &secret, charter);
    }
    let heard = [certificate(&scenario, 1, 1), Record::Bypass(Bypass(reports))].map(|it| (0, show(&it)));
    let [without, with] = [&heard[..1], &heard].map(|heard| audit_after(&scenario, heard));
    assert!(without.findings[0].contains("number 0"));
    assert!(with.is_in_order() && with.balances[&STEWARD] == 1, "{with:?}");
}

/// Every other number is dated years ahead, and those take many pages.
#[test]
fn the_desk_sees_no_gap_where_batches_are_stamped_far_ahead() {
    let scenario = scenario([]);
    let stamp = |seq: u32| Stamp::at(Time::from_secs(60 + u64::from(seq % 2 * seq) * 100 * DAY));
    let heard = Vec::from_iter((0..41).map(|seq| (0, show(&stamped(&scenario, seq, 1, stamp(seq))))));
    let audit = audit_after(&scenario, &heard);
    assert!(audit.is_in_order() && audit.balances[&STEWARD] == 41, "{:?}", audit.findings);
}

#[test]
fn a_desk_that_lacks_amendments_judges_no_balance_by_a_limit_that_has_been_raised_since() {
    let scenario = scenario([]);
    let (charter, sum) = (&scenario.charter, scenario.charter.credit_limit(BEN).hundredths() + 1);
    let raise = Change::Limit { member: BEN, limit: sum.try_into().unwrap() };
    let raise = Amendment::sign(raise, &Secret::from_seed(&scenario.steward_seed()), charter);
    let heard = [(0, show(&certificate(&scenario, 0, sum)))];
    assert!(audit_after(&scenario, &heard).findings[0].contains("below their limit"));
    let audit = audit_of_relays_with(&charter.amended(&raise, &Pairings).unwrap(), &scenario, &heard);
    assert!(!audit.is_complete && audit.findings.is_empty(), "{audit:?}");
}
