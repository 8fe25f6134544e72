//! Holds, which stop an account while its curb is still undecided.

use harrow_ledger::witness::{Ban, HOLD_LIFE, Hold, Serial};

use super::*;

const STOP: Hold = Hold { member: ANN, after: 0, ban: Ban::Paying };
const HOUR_S: u64 = 3600;
const LIFE_HOURS: u64 = HOLD_LIFE.as_secs() / HOUR_S;

/// The desk's question with this count reaches so many of Ann's witnesses.
fn tell(exchange: &mut Exchange, holders: usize, hold: Hold, count: u64) {
    for witness in exchange.witnesses(ANN).into_iter().take(holders) {
        exchange.with_witness(witness, |it, turn| it.hold(turn, hold, Serial { session: 1, count }));
    }
}

/// Each relay ages its holds as it does by itself, and restarts halfway.
fn pass_hours(exchange: &mut Exchange, hours: u64) {
    for hour in 0..hours {
        for witness in exchange.witnesses(ANN) {
            exchange.with_witness(witness, |it, turn| it.age_holds(turn));
            if hour == hours / 2 {
                exchange.switch_on(witness);
            }
        }
        exchange.wait_s(HOUR_S);
    }
}

/// Whether a thief who presses this payment on every witness gets it certified.
fn is_stolen(exchange: &mut Exchange, hundredths: u64) -> bool {
    press(exchange, pays_ben(0, hundredths), &secret(ANN));
    // By then the ward has finished any order that three have voted for.
    exchange.wait_s(3 * HOUR_S);
    let all = exchange.disks.values().flat_map(|disk| certificates(disk).unwrap());
    all.into_iter().any(|it| it.certified().any(|(_, order)| order.payment().is_some()))
}

#[test]
fn five_holders_stop_a_thief_and_seven_do_though_two_of_them_lie() {
    for (holders, liars, is_stopped) in [(0, 0, false), (5, 0, true), (7, 2, true)] {
        let mut exchange = exchange();
        tell(&mut exchange, holders, STOP, 1);
        exchange.witnesses(ANN)[..liars].iter().for_each(|&it| exchange.start_lying(it));
        assert_eq!(is_stolen(&mut exchange, 1), !is_stopped, "{holders} holders");
    }
}

#[test]
fn a_hold_for_a_lower_limit_stops_only_what_passes_it_and_nobody_elses_payments() {
    for (hundredths, is_paid) in [(100, true), (101, false)] {
        let mut exchange = exchange();
        tell(&mut exchange, 7, Hold { ban: Ban::PayingBeyond(amount(100)), ..STOP }, 1);
        assert_eq!(is_stolen(&mut exchange, hundredths), is_paid);
        let others = exchange.pay(CAT, ANN, 200);
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(others), Some(Completed));
    }
}

#[test]
fn a_hold_for_a_leaving_stops_payments_to_the_member_too() {
    for (member, is_paid) in [(ANN, false), (BEN, false), (CAT, true)] {
        let mut exchange = exchange();
        tell(&mut exchange, 7, Hold { member, ban: Ban::PayingAndBeingPaid, ..STOP }, 1);
        assert_eq!(is_stolen(&mut exchange, 1), is_paid);
    }
}

#[test]
fn a_hold_outlives_a_restart_of_every_witness() {
    let mut exchange = exchange();
    tell(&mut exchange, 7, STOP, 1);
    pass_hours(&mut exchange, 4);
    assert!(exchange.witnesses(ANN).into_iter().all(|it| exchange.is_awake(it)));
    assert!(!is_stolen(&mut exchange, 1));
}

#[test]
fn a_hold_whose_curb_never_comes_refuses_nothing_and_runs_out() {
    let mut exchange = exchange();
    tell(&mut exchange, 7, STOP, 1);
    pass_hours(&mut exchange, LIFE_HOURS - 3);
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(2 * HOUR_S);
    assert_eq!(exchange.outcome(request), None);
    exchange.wait_s(4 * HOUR_S);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn the_desk_can_renew_a_hold_and_a_recording_cannot() {
    for (count, is_held) in [(4, false), (5, false), (6, true)] {
        let mut exchange = exchange();
        tell(&mut exchange, 7, STOP, 5);
        pass_hours(&mut exchange, LIFE_HOURS + 2);
        pass_hours(&mut exchange, 2);
        tell(&mut exchange, 7, STOP, count);
        assert_eq!(is_stolen(&mut exchange, 1), !is_held, "at {count}");
    }
}

#[test]
fn an_earlier_thaw_that_arrives_late_ends_no_hold_and_a_later_one_ends_it_for_good() {
    let (mut exchange, hold) = (exchange(), Hold { after: 2, ..STOP });
    tell(&mut exchange, 7, hold, 1);
    for is_frozen in [true, false] {
        amend(&mut exchange, freeze(is_frozen), &[]);
    }
    amend(&mut exchange, Change::Freeze { member: BEN, is_frozen: true }, &[]);
    assert!(!is_stolen(&mut exchange, 1));
    for is_frozen in [true, false] {
        amend(&mut exchange, freeze(is_frozen), &[]);
    }
    tell(&mut exchange, 7, hold, 2);
    assert!(is_stolen(&mut exchange, 1));
}
