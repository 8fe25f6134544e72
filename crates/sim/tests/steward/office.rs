//! What the desk does without the steward: audits by itself, and a deputy's taking over.

use harrow_steward::desk::TaskError;

use harrow_base::{Dice, Start};
use harrow_steward::{Desk, Reader};
use rand::SeedableRng;

use super::*;

const DEPUTYS_SEED: [u8; 32] = [9; 32];

/// Ben is named the deputy at once. The steward and then the deputy are given these tasks.
fn with_deputy<'a>(
    scenario: &'a Scenario,
    stewards: &[(u64, Task)],
    deputys: &[(u64, Task)],
) -> Simulation<'a, ()> {
    let (charter, ben) = (&scenario.charter, scenario.handset_of(BEN));
    let deputy = Successor::sign(charter.member(BEN).handset, &Secret::from_seed(&DEPUTYS_SEED), charter);
    let tasks = [&[(10, Task::Amend(Change::Deputy(Some(deputy))))], stewards, deputys].concat();
    let mut mischief = Mischief { heir: Some((ben, DEPUTYS_SEED)), ..mischief(scenario, &tasks) };
    mischief.pranks[1 + stewards.len()..].iter_mut().for_each(|(_, node, _)| *node = ben);
    let mut simulation = Simulation::new(scenario, mischief, ());
    play_on(&mut simulation, 8 * HOUR);
    simulation
}

fn logs(scenario: &Scenario, simulation: &Simulation<()>) -> Vec<Vec<Change>> {
    let relays = scenario.node_ids().filter_map(|node| simulation.relay(node));
    let changes = |relay: &Relay| relay.charter().amendments().iter().map(|it| it.change.clone()).collect();
    let mut logs = Vec::from_iter(relays.map(changes));
    logs.dedup();
    logs
}

/// The deputy's handset was off while the steward signed the last amendment.
#[test]
fn a_deputy_takes_over_from_a_desk_that_is_lost_or_still_at_work_and_uses_no_number_twice() {
    for is_lost in [true, false] {
        let away = [(HOUR, Verb::Off { node: "h1".into() }), (3 * HOUR, Verb::On { node: "h1".into() })];
        let loss = is_lost.then_some((3 * HOUR, Verb::Off { node: "h0".into() }));
        let scenario = scenario(away.into_iter().chain(loss).chain([(DAY, Verb::Audit)]));
        let deputys = [(3 * HOUR + 1, Task::TakeOver), (5 * HOUR, freeze(STEWARD))];
        let mut simulation = with_deputy(&scenario, &[(2 * HOUR, limit(77))], &deputys);
        assert_eq!(simulation.take_stock().troubles, [""; 0]);
        let [log] = &logs(&scenario, &simulation)[..] else { panic!("the relays differ") };
        use Change::*;
        assert!(matches!(log[..], [Deputy(_), Limit { .. }, HandOver(_), Freeze { .. }]), "{log:?}");
        assert!(is_lost || !handset(&scenario, &simulation, STEWARD).desk().unwrap().is_in_office());
    }
}

#[test]
fn a_deputy_who_has_been_dismissed_cannot_though_they_have_not_heard_of_it() {
    let away = [(HOUR, Verb::Off { node: "h1".into() }), (3 * HOUR, Verb::On { node: "h1".into() })];
    let scenario = scenario(away.into_iter().chain([(DAY, Verb::Audit)]));
    let deputys = [(3 * HOUR + 1, Task::TakeOver), (6 * HOUR, Task::TakeOver)];
    let mut simulation = with_deputy(&scenario, &[(2 * HOUR, Task::Amend(Change::Deputy(None)))], &deputys);
    assert_eq!(logs(&scenario, &simulation).concat().len(), 2);
    assert_eq!(handset(&scenario, &simulation, BEN).charter().edition(), 2);
    assert!(simulation.take_stock().troubles.concat().contains(&TaskError::NotTheDeputy.to_string()));
}

#[test]
fn the_desk_audits_by_itself_and_remembers_who_last_traded_when() {
    let pay = Verb::Pay { id: "p".into(), payer: "m1".into(), payee: "m2".into(), amount: 1, handset: None };
    let scenario =
        scenario([(HOUR, pay), (9 * DAY, Verb::Audit)].into_iter().chain(restart_desk(8 * DAY, 0.0)));
    let mut simulation = play(&scenario, &[], 4 * DAY);
    let audit = handset(&scenario, &simulation, STEWARD).desk().unwrap().audit(&scenario.charter).unwrap();
    assert!(audit.is_in_order() && audit.payments.len() == 1);

    play_on(&mut simulation, 9 * DAY);
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    assert!(desk.audit(&scenario.charter).unwrap().as_of > audit.as_of);
    assert_eq!([STEWARD, BEN].map(|it| desk.last_trade(it)), [None, Some(audit.payments[0].at)]);
}

fn audit_by(scenario: &Scenario, tasks: &[(u64, Task)], until_s: u64) -> Audit {
    let simulation = play(scenario, tasks, until_s);
    let steward = handset(scenario, &simulation, STEWARD);
    steward.desk().unwrap().audit(steward.charter()).unwrap()
}

#[test]
fn an_audit_that_was_asked_for_goes_on_after_a_restart() {
    let scenario =
        scenario([(2 * HOUR, pay(1, STEWARD, BEN, 500))].into_iter().chain(restart_desk(3 * HOUR + 1, 0.0)));
    let audit = audit_by(&scenario, &[(100, Task::Audit), (3 * HOUR, Task::Audit)], 12 * HOUR);
    assert!(audit.is_in_order() && audit.balances[&BEN] == 500, "{audit:?}");
}

#[test]
fn an_audit_is_dated_by_the_relays_and_not_by_a_flat_clock() {
    let audit =
        |error_s| audit_by(&scenario(restart_desk(DAY, error_s)), &[(DAY + 61, Task::Audit)], DAY + 8 * HOUR);
    let [sound, flat] = [0.0, -(DAY as f64)].map(audit);
    assert!(flat.is_in_order() && flat.as_of.as_secs().abs_diff(sound.as_of.as_secs()) < HOUR, "{flat:?}");
}

#[test]
fn relays_whose_date_has_gone_back_open_no_closed_books() {
    let scenario = scenario(set_relays_clocks(2 * DAY + 8 * HOUR, -2.0 * DAY as f64));
    let tasks = [(2 * DAY, Task::Audit), (2 * DAY + 10 * HOUR, Task::Audit)];
    let simulation = play(&scenario, &tasks, 3 * DAY);
    let periods =
        harrow_steward::desk::PERIODS.sorted(simulation.disk(scenario.handset_of(STEWARD))).unwrap();
    let dates = Vec::from_iter(periods.map(|it| it.unwrap().1.as_of.as_secs()));
    assert!(dates.is_sorted() && dates.last() >= Some(&(2 * DAY)), "{dates:?}");
}

#[test]
fn a_kept_audit_opens_after_an_admission_that_it_lists_was_taken_back() {
    let scenario = scenario([]);
    let (charter, mut audit, mut disk) = (&scenario.charter, audit_at(&scenario, 100), Disk::new());
    let listed = audit.clone();
    audit.balances.insert(MemberId::at(charter.members.len()), 0);
    harrow_steward::desk::AUDITS.insert(&mut disk, &1, &audit);
    let (desk, _) = wires::turn(&mut Dice::seed_from_u64(1), 0, charter, |turn| {
        let reader = Reader::new(turn, STEWARD, &disk, Start::Restart).unwrap().unwrap();
        Desk::new(
            turn,
            &reader,
            HandsetId(0),
            Secret::from_seed(&scenario.steward_seed()),
            &disk,
            Start::Restart,
        )
    });
    assert_eq!(desk.unwrap().audit(charter), Some(listed));
}

#[test]
fn a_member_who_came_back_during_an_audit_is_not_said_to_have_left_with_a_balance() {
    let mut charter = Charter::clone(&scenario([]).charter);
    let opening = |hundredths| OpeningBalance { hundredths, kept_for: None };
    charter.openings = [(BEN, opening(700)), (STEWARD, opening(-700))].into_iter().collect();
    let audit = harrow_steward::desk::reckon(&charter, true, &[BEN], &[].into(), [].into_iter());
    assert_eq!(audit.findings, [""; 0]);
}

#[test]
fn a_desk_that_is_told_to_proceed_signs_over_no_amendment_that_the_relays_have_said_they_hold() {
    const LOG: u64 = 300;
    let scenario = scenario(lose_desk(DAY));
    let mut tasks = Vec::from_iter((1..=LOG).map(|number| (60 * number, limit(number))));
    let at = DAY + 400;
    tasks.extend([(at, Task::Proceed), (at + 1, limit(1000)), (2 * DAY, limit(2000))]);
    let mut simulation = play(&scenario, &tasks, at);
    assert!(
        handset(&scenario, &simulation, STEWARD).charter().edition() < LOG as u32,
        "the desk has its log back"
    );
    play_on(&mut simulation, 3 * DAY);
    let charter = handset(&scenario, &simulation, STEWARD).charter();
    assert_eq!(charter.member(BEN).credit_limit.hundredths(), 2000);
    assert!(
        simulation.relay(NodeId(0)).unwrap().charter().amendments() == charter.amendments(),
        "it has forked"
    );
}

#[test]
fn nor_over_one_that_they_have_had_no_time_to_tell_of() {
    for after_s in [1, 3, 10, 30, 100] {
        let (scenario, at) = (scenario(lose_desk(DAY)), DAY + 100 + after_s);
        let tasks = [(60, limit(1)), (at, Task::Proceed), (at + 1, limit(2)), (2 * DAY, limit(3))];
        let simulation = play(&scenario, &tasks, 2 * DAY + HOUR);
        let own = handset(&scenario, &simulation, STEWARD).charter().amendments().iter();
        let own = Vec::from_iter(own.map(|it| it.change.clone()));
        assert_eq!(own.last().cloned().map(Task::Amend), Some(limit(3)), "after {after_s} s");
        assert_eq!(logs(&scenario, &simulation), [own], "after {after_s} s");
    }
}

#[test]
fn nor_over_one_that_they_were_asked_for_only_while_its_radio_was_unplugged() {
    let scenario = scenario([]);
    let (charter, disk, dice) = (&scenario.charter, Disk::new(), &mut Dice::seed_from_u64(1));
    let ((mut desk, mut reader), _) = wires::turn(dice, 0, charter, |turn| {
        let reader = Reader::new(turn, STEWARD, &disk, Start::Restart).unwrap().unwrap();
        let key = Secret::from_seed(&scenario.steward_seed());
        (Desk::new(turn, &reader, HandsetId(0), key, &disk, Start::Restart).unwrap(), reader)
    });
    for minute in 0..=480 {
        wires::turn(dice, minute * 60, charter, |turn| {
            desk.handle_timeout(turn, &mut reader);
            desk.poll_amendment(turn, &mut reader);
            if [60, 480].contains(&minute) {
                desk.discount_questions(Time::from_secs(HOUR));
                let refusal = desk.handle_task(turn, &mut reader, Task::Proceed).err();
                assert_eq!(refusal, (minute == 60).then_some(TaskError::StillAsking));
            }
        });
    }
}

/// Its curb goes ahead of it, on airtime that a desk which has just started lacks for the amendment.
#[test]
fn a_freeze_that_is_shown_in_force_outlives_the_desk() {
    let started = |loss: &[_]| {
        scenario(restart_desk(1, 0.0).into_iter().chain(loss.to_vec()).chain([(DAY, Verb::Audit)]))
    };
    let (unharmed, mut lost_amendments) = (started(&[]), 0);
    for at_s in (80..1200).step_by(20) {
        let mut simulation = play(&unharmed, &[(at_s, freeze(BEN))], at_s + 1);
        let is_in_force = |it: &Handset| {
            let last = it.draft_charter().amendments().last();
            last.is_none_or(|last| it.desk().unwrap().progress(last, it.draft_charter()).is_in_force)
        };
        while !is_in_force(handset(&unharmed, &simulation, STEWARD)) {
            assert!(simulation.advance());
        }
        if handset(&unharmed, &simulation, STEWARD).charter().edition() == 0 {
            continue;
        }
        let scenario = started(&lose_desk(simulation.now().as_secs() + 1));
        let tasks = [(at_s, freeze(BEN)), (3 * HOUR + 1, limit(1))];
        let mut simulation = play(&scenario, &tasks, simulation.now().as_secs() + 2);
        lost_amendments += usize::from(logs(&scenario, &simulation).concat().is_empty());
        while simulation.now() < Time::from_secs(5 * HOUR) && simulation.advance() {
            for &seat in scenario.charter.witnesses(BEN) {
                assert!(
                    simulation.relay(seat.into()).unwrap().charter().is_frozen(BEN),
                    "frozen at {at_s} s"
                );
            }
        }
        let [log] = &logs(&scenario, &simulation)[..] else { panic!("the relays differ") };
        assert_eq!(Vec::from_iter(log.iter().cloned().map(Task::Amend)), [freeze(BEN), limit(1)]);
    }
    assert!(lost_amendments > 0);
}

/// The desk goes off the air some seconds after it has signed the freeze.
#[test]
fn a_frozen_deputy_cannot_take_over_before_the_dismissal_is_out() {
    for on_air_s in [1, 2, 5, 10, 30] {
        let scenario = scenario([(2 * HOUR + on_air_s, Verb::Off { node: "h0".into() }), (DAY, Verb::Audit)]);
        let simulation = with_deputy(&scenario, &[(2 * HOUR, freeze(BEN))], &[(3 * HOUR, Task::TakeOver)]);
        for log in logs(&scenario, &simulation) {
            let is_taken = matches!(log[..], [_, Change::Freeze { .. }, Change::HandOver(_), ..]);
            assert!(!is_taken, "a frozen deputy has taken over from a desk that had {on_air_s} s");
        }
    }
}

/// Altered firmware would sign the takeover without asking any relay.
#[test]
fn no_log_with_a_deputys_freeze_or_leaving_takes_their_takeover() {
    let scenario = scenario([(DAY, Verb::Audit)]);
    let leaving = Task::Amend(Change::Membership { member: BEN, membership: Membership::Leaving });
    for task in [freeze(BEN), leaving] {
        let simulation = with_deputy(&scenario, &[(2 * HOUR, task)], &[]);
        let [log] = &logs(&scenario, &simulation)[..] else { panic!("the relays differ") };
        assert!(matches!(log[..], [Change::Deputy(Some(_)), Change::Deputy(None), _, ..]), "{log:?}");
    }
}

#[test]
fn a_steward_who_shares_a_handset_does_not_leave_before_handing_over() {
    let scenario = with_vacancies(QUIET.draw(1), 1, [(DAY, Verb::Audit)]);
    let (charter, household) = (&scenario.charter, scenario.charter.member(STEWARD).handset);
    let (member, _) = charter.vacancies().find(|it| it.1 == charter.handset(household).home).unwrap();
    let (name, application) = ("Eve".into(), Words([7; 32]).apply());
    let join = Change::Join { member, household, name, limit: Amount::ZERO, application };
    let leaving = |member| Change::Membership { member, membership: Membership::Leaving };
    let tasks =
        [(10, join), (20, leaving(STEWARD)), (30, leaving(BEN))].map(|(at, it)| (at, Task::Amend(it)));
    let simulation = play(&scenario, &tasks, 8 * HOUR);
    let charter = handset(&scenario, &simulation, STEWARD).charter();
    assert_eq!([STEWARD, BEN].map(|it| charter.membership(it)), [Membership::Leaving, Membership::Left]);
}

/// Their answers would use the airtime that the seats' promises are waiting for.
#[test]
fn a_desk_that_awaits_promises_does_not_keep_asking_relays_that_have_no_seat() {
    let charter = scenario([]).charter;
    let events =
        deaths(60, &charter.witnesses(STEWARD)[..4], &charter).into_iter().chain(restart_desk(HOUR, 0.0));
    let scenario = scenario(events.chain([(DAY, Verb::Audit)]));
    let unseated =
        charter.relays_in_service().filter(|it| charter.wards.iter().all(|ward| !ward.seats.contains(it)));
    let mut simulation = play(&scenario, &[], 0);
    let [first, later] = [6, 9].map(|hours| {
        play_on(&mut simulation, hours * HOUR);
        let desk = handset(&scenario, &simulation, STEWARD).desk().filter(|it| !it.is_ready()).unwrap();
        Vec::from_iter(unseated.clone().filter_map(|relay| Some(desk.report(relay)?.0)))
    });
    assert!(!first.is_empty());
    assert_eq!(later, first);
}

/// Those that the new steward's handset has heard need no file.
#[test]
fn a_handover_keeps_the_notices() {
    let (scenario, notice) = (
        scenario([(100, pay(1, STEWARD, BEN, 500)), (DAY, Verb::Audit)]),
        Task::Announce { village: None, body: "market".into() },
    );
    let simulation = with_deputy(&scenario, &[(700, notice)], &[(5 * HOUR, Task::TakeOver)]);
    let desk = handset(&scenario, &simulation, BEN).desk().filter(|desk| desk.is_in_office());
    assert_eq!(desk.unwrap().notices().count(), 1);
}

#[test]
fn a_finished_audit_does_not_change_with_an_opening_balance() {
    let scenario = scenario([]);
    let (simulation, mut later) =
        (play(&scenario, &[(100, Task::Audit)], 8 * HOUR), Charter::clone(&scenario.charter));
    later.openings.insert(BEN, OpeningBalance { hundredths: 700, kept_for: None });
    let desk = handset(&scenario, &simulation, STEWARD).desk().unwrap();
    assert_eq!(desk.audit(&later).unwrap(), desk.audit(&scenario.charter).unwrap());
}
