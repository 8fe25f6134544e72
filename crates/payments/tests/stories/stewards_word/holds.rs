//! Holds, which stop an account while its curb is still undecided.

use harrow_ledger::witness::{Abstentions, Ban, Hold};
use harrow_payments::message::Nonce;

use super::*;

const STOP: Hold = Hold { member: ANN, after: 0, ban: Ban::Paying };
const HOUR_S: u64 = 3600;

/// The desk's question reaches so many of Ann's witnesses.
fn tell(exchange: &mut Exchange, holders: usize, hold: Hold) {
    for witness in exchange.witnesses(ANN).into_iter().take(holders) {
        exchange.with_witness(witness, |it, turn| it.hold(turn, hold));
    }
}

/// Each relay restarts halfway.
fn pass_hours(exchange: &mut Exchange, hours: u64) {
    exchange.wait_s(hours * HOUR_S / 2);
    exchange.witnesses(ANN).into_iter().for_each(|it| exchange.switch_on(it));
    exchange.wait_s(hours * HOUR_S / 2);
}

fn count_statements(exchange: &Exchange) -> usize {
    exchange.said.iter().filter(|(.., it)| matches!(it, Message::Abstaining { .. })).count()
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
        tell(&mut exchange, holders, STOP);
        exchange.witnesses(ANN)[..liars].iter().for_each(|&it| exchange.start_lying(it));
        assert_eq!(is_stolen(&mut exchange, 1), !is_stopped, "{holders} holders");
    }
}

#[test]
fn a_hold_for_a_lower_limit_stops_only_what_passes_it_and_nobody_elses_payments() {
    for (hundredths, is_paid) in [(100, true), (101, false)] {
        let mut exchange = exchange();
        tell(&mut exchange, 7, Hold { ban: Ban::PayingBeyond(amount(100)), ..STOP });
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
        tell(&mut exchange, 7, Hold { member, ban: Ban::PayingAndBeingPaid, ..STOP });
        assert_eq!(is_stolen(&mut exchange, 1), is_paid);
    }
}

#[test]
fn a_hold_outlives_a_restart_of_every_witness() {
    let mut exchange = exchange();
    tell(&mut exchange, 7, STOP);
    pass_hours(&mut exchange, 4);
    assert!(exchange.witnesses(ANN).into_iter().all(|it| exchange.is_awake(it)));
    assert!(!is_stolen(&mut exchange, 1));
}

#[test]
fn a_hold_whose_curb_never_comes_refuses_nothing_and_stands_until_a_thaw() {
    let mut exchange = exchange();
    tell(&mut exchange, 7, STOP);
    let request = exchange.pay(ANN, BEN, 100);
    pass_hours(&mut exchange, 60);
    assert_eq!(exchange.outcome(request), None);
    exchange.lose(|from, to, _| [from, to].contains(&handset(ANN)));
    [true, false].into_iter().for_each(|is_frozen| amend(&mut exchange, freeze(is_frozen), &[]));
    exchange.heal();
    exchange.wait_s(4 * HOUR_S);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_new_limit_ends_the_hold_of_a_limit_and_not_that_of_a_freeze() {
    for (ban, is_paid) in [(Ban::PayingBeyond(amount(0)), true), (Ban::Paying, false)] {
        let mut exchange = exchange();
        tell(&mut exchange, 7, Hold { ban, ..STOP });
        amend(&mut exchange, Change::Limit { member: ANN, limit: amount(2 * LIMIT) }, &[]);
        assert_eq!(is_stolen(&mut exchange, 1), is_paid);
    }
}

#[test]
fn three_holders_have_the_whole_ward_hold_within_two_minutes_and_two_who_may_be_liars_do_not() {
    for (holders, is_stopped) in [(2, false), (3, true), (4, true)] {
        let mut exchange = exchange();
        tell(&mut exchange, holders, STOP);
        exchange.wait_s(120);
        assert_eq!(is_stolen(&mut exchange, 1), !is_stopped, "{holders} holders");
    }
}

#[test]
fn witnesses_that_were_cut_off_hold_within_twenty_minutes_of_their_return() {
    let mut exchange = exchange();
    exchange.lose(|_, _, _| true);
    tell(&mut exchange, 3, STOP);
    exchange.wait_s(24 * HOUR_S);
    exchange.heal();
    exchange.wait_s(1200);
    assert!(!is_stolen(&mut exchange, 1));
}

#[test]
fn among_busy_relays_each_holder_tells_one_peer_in_half_an_hour() {
    let mut exchange = exchange();
    exchange.scarcity_at_home = 0.6;
    tell(&mut exchange, 3, STOP);
    exchange.wait_s(2400);
    assert_eq!(count_statements(&exchange), 6);
    exchange.wait_s(3 * HOUR_S);
    assert!(!is_stolen(&mut exchange, 1));
}

#[test]
fn a_hold_outlives_the_wiping_of_each_witness_in_turn() {
    let mut exchange = exchange();
    tell(&mut exchange, 7, STOP);
    for witness in exchange.witnesses(ANN) {
        exchange.wait_s(HOUR_S);
        exchange.restart_from(witness, Default::default());
    }
    exchange.wait_s(HOUR_S);
    assert!(!is_stolen(&mut exchange, 1));
}

#[test]
fn a_hold_that_is_stated_in_three_peers_names_without_their_tags_stops_nothing() {
    let mut exchange = exchange();
    let (witnesses, ward) = (exchange.witnesses(ANN), exchange.charter.member(ANN).ward);
    for (&from, &to) in itertools::iproduct!(&witnesses[..3], &witnesses[3..]) {
        let stated = Abstentions { held: vec![STOP], heeded: vec![] };
        exchange.say(from, to, Message::Abstaining { ward, stated, answers: None, tag: Nonce(1) });
    }
    exchange.wait_s(120);
    assert!(is_stolen(&mut exchange, 1));
}

#[test]
fn seats_say_nothing_of_a_hold_that_the_log_soon_ends_and_tell_each_other_once_of_one_that_stands() {
    for (holders, wait_s, statements) in [(7, 55, 0), (7, 24 * HOUR_S, 42), (1, 24 * HOUR_S, 12)] {
        let mut exchange = exchange();
        tell(&mut exchange, holders, STOP);
        exchange.wait_s(wait_s);
        amend(&mut exchange, freeze(true), &[]);
        exchange.wait_s(HOUR_S);
        assert_eq!(count_statements(&exchange), statements);
    }
}

#[test]
fn an_earlier_thaw_that_arrives_late_ends_no_hold_and_a_later_one_ends_it_for_good() {
    let (mut exchange, hold) = (exchange(), Hold { after: 2, ..STOP });
    tell(&mut exchange, 7, hold);
    for is_frozen in [true, false] {
        amend(&mut exchange, freeze(is_frozen), &[]);
    }
    amend(&mut exchange, Change::Freeze { member: BEN, is_frozen: true }, &[]);
    assert!(!is_stolen(&mut exchange, 1));
    for is_frozen in [true, false] {
        amend(&mut exchange, freeze(is_frozen), &[]);
    }
    tell(&mut exchange, 7, hold);
    assert!(is_stolen(&mut exchange, 1));
}
