//! What a start costs a handset whose disk is current, and how one whose disk is old finds that out.

use harrow_base::disk::{Disk, Writes};
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Check, Credited, Order, View};
use harrow_payments::message::{AskCheck, Draft, Message, Request};
use harrow_payments::wallet::Outcome::{Completed, Refused};
use harrow_payments::wallet::open_account;

use crate::exchange::*;
use crate::kinds::*;
use crate::market::announce;

/// Ann's ward is so large that a check which is deferred can take an hour.
const NEIGHBOURS: u32 = 150;
const CHECK_S: u64 = 2 * 3600;

pub fn first_disk(member: MemberId) -> Disk {
    let (mut writes, mut disk) = (Writes::default(), Disk::new());
    open_account(member, &mut writes);
    writes.apply_to(&mut disk);
    disk
}

fn proofs(exchange: &Exchange) -> usize {
    let is_proof = |(from, _, message): &&(Address, _, Message)| {
        *from == handset(ANN) && matches!(message, Message::AskHistory { .. } | Message::Submit { .. })
    };
    exchange.said.iter().filter(is_proof).count()
}

/// These witnesses answer Ann's last question by saying that she has neither paid nor been paid.
fn deny_all(exchange: &mut Exchange, liars: &[Address]) {
    let nonce = exchange.said.iter().rev().find_map(|(.., message)| match message {
        Message::Ask { request: Request::Check(ask), .. } => Some(ask.nonce),
        _ => None,
    });
    let mut check = Check::new(ANN, nonce.unwrap());
    for (seat, &relay) in
        exchange.charter.witnesses(ANN).iter().enumerate().filter(|it| liars.contains(&Address::Relay(*it.1)))
    {
        let view = View { next: 0, is_open: false, edition: 0, credited: vec![Credited::default(); 2] };
        check.add(seat, (view, Some(0)), &relay_secret(relay), &exchange.charter);
    }
    let ward = exchange.charter.member(ANN).ward;
    exchange.say(liars[0], handset(ANN), Message::Signed { ward, draft: Draft::Check(check) });
}

/// Ann is paid 700 from the other ward, and 50 from her own. She pays 20.
fn after_trade() -> Exchange {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    for (payer, payee, sum) in [(CAT, VENDOR, 700), (VENDOR, ANN, 700), (BEN, ANN, 50), (ANN, DAN, 20)] {
        exchange.pay(payer, payee, sum);
        exchange.wait_s(300);
    }
    assert_eq!(exchange.balance(ANN), 730);
    exchange.said.clear();
    exchange
}

/// The disk is then just what it would be had this been the first handset, and been lost with the payment pending.
#[test]
fn a_payment_on_a_handset_that_is_falsely_called_the_first_outlives_a_restart() {
    let mut exchange = Exchange::new();
    exchange.is_held_wanted = Some(true);
    exchange.settle_from(ANN, Disk::new());
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed), "it was released unasked");
    exchange.assert_asked_about(&[request]);
}

/// The other history, which that disk cannot tell from the one above.
#[test]
fn what_was_pending_on_a_true_first_handset_is_not_paid_once_another_has_taken_over() {
    let mut exchange = Exchange::new();
    exchange.mute(handset(ANN));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(60);
    let its_disk = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    exchange.pay(ANN, BEN, 800);
    exchange.settle();
    exchange.settle_from(ANN, its_disk);
    assert_eq!(exchange.balance(BEN), 800);
}

#[test]
fn a_restart_with_a_current_disk_costs_one_question_and_no_order() {
    let mut exchange = after_trade();
    exchange.switch_on(handset(ANN));
    assert!(!exchange.is_balance_checked(handset(ANN), ANN));
    exchange.wait_s(10);
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
    for _ in 0..5 * 24 {
        exchange.wait_s(3600);
        assert!(exchange.wallet(ANN).is_settled() && checked_balance(&mut exchange) == Some(730));
    }
    assert_eq!((exchange.said.iter().filter(|(.., it)| asks_check(it)).count(), proofs(&exchange)), (1, 0));
}

#[test]
fn with_the_other_ward_out_of_reach_a_balance_is_not_checked_and_nothing_is_refused() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    exchange.pay(CAT, VENDOR, 700);
    exchange.wait_s(300);
    exchange.pay(VENDOR, ANN, 700);
    exchange.wait_s(60);
    exchange.lose(|_, _, it| shows_totals(it));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(120);
    assert_eq!(checked_balance(&mut exchange), None);
    let request = exchange.pay(ANN, BEN, LIMIT + 700);
    exchange.wait_s(CHECK_S);
    assert_eq!(exchange.outcome(request), None);
    exchange.heal();
    exchange.wait_s(CHECK_S);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_handset_that_missed_a_payment_is_unchecked_for_as_long_as_the_paying_ward_is_down() {
    let mut exchange = after_trade();
    exchange.pay(BEN, VENDOR, 30);
    exchange.wait_s(300);
    exchange.switch_off(handset(ANN));
    exchange.pay(VENDOR, ANN, 30);
    exchange.wait_s(60);
    let paying = exchange.witnesses(VENDOR);
    paying.into_iter().chain([handset(VENDOR)]).for_each(|node| exchange.switch_off(node));
    exchange.switch_on(handset(ANN));
    for _ in 0..CHECK_S / 60 {
        exchange.wait_s(60);
        assert_eq!(checked_balance(&mut exchange), None);
    }
    paying.into_iter().for_each(|node| exchange.switch_on(node));
    exchange.wait_s(CHECK_S);
    assert_eq!(checked_balance(&mut exchange), Some(760));
}

#[test]
fn a_payment_beyond_the_disks_funds_is_refused_only_after_a_check() {
    let mut exchange = after_trade();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(CHECK_S);
    let request = exchange.pay(ANN, BEN, LIMIT + 731);
    assert_eq!((exchange.outcome(request), proofs(&exchange)), (Some(Refused), 0));

    exchange.restart_from(handset(ANN), first_disk(ANN));
    let request = exchange.pay(ANN, BEN, LIMIT + 730);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn in_a_market_such_a_payment_hurries_the_check() {
    let mut exchange = after_trade();
    exchange.market = Some(0.0);
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, LIMIT + 731);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Refused));
    assert_eq!(exchange.said.iter().filter(|(.., it)| asks_check(it)).count(), 1);
}

#[test]
fn totals_that_were_fetched_for_one_handset_serve_the_next_only_if_it_had_started_by_then() {
    let mut exchange = after_trade();
    let backup = exchange.copy_disk(ANN);
    let refreshes =
        |exchange: &Exchange| exchange.said.iter().filter(|(.., it)| asks_fresh_totals(it)).count();
    [ANN, BEN].into_iter().for_each(|member| exchange.switch_on(handset(member)));
    exchange.wait_s(CHECK_S);
    assert!([ANN, BEN].into_iter().all(|member| exchange.is_balance_checked(handset(member), member)));
    assert_eq!(refreshes(&exchange), 1);

    for (payer, payee) in [(CAT, VENDOR), (VENDOR, ANN)] {
        exchange.pay(payer, payee, 5);
        exchange.wait_s(60);
    }
    assert_eq!(exchange.balance(ANN), 735);
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(CHECK_S);
    assert_eq!(exchange.balance(ANN), 735);
}

/// Ann starts from a disk that shows no takings, at a market where no check gets through.
fn at_a_large_market(mut exchange: Exchange) -> Exchange {
    exchange.market = Some(0.0);
    exchange.lose(|_, _, message| is_drafting(message));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange
}

#[test]
fn at_a_large_market_it_lets_later_payments_pass_while_it_waits_for_fresh_totals() {
    let mut exchange = at_a_large_market(Exchange::with_market(NEIGHBOURS));
    let beyond = exchange.pay(ANN, BEN, LIMIT + 1);
    let covered = [10, 20].map(|sum| exchange.pay(ANN, BEN, sum));
    exchange.wait_s(900);
    assert_eq!(
        (covered.map(|it| exchange.outcome(it)), exchange.outcome(beyond)),
        ([Some(Completed); 2], None)
    );

    exchange.market = None;
    exchange.heal();
    exchange.wait_s(CHECK_S);
    assert_eq!((exchange.outcome(beyond), exchange.balance(BEN)), (Some(Refused), 30));
}

#[test]
fn and_the_one_that_was_passed_is_paid_once_if_the_disk_had_forgotten_takings() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    exchange.pay(CAT, ANN, 700);
    exchange.wait_s(300);
    let mut exchange = at_a_large_market(exchange);
    let requests = [LIMIT + 1, 10].map(|sum| exchange.pay(ANN, BEN, sum));
    let backup = exchange.copy_disk(ANN);
    exchange.wait_s(900);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [None, Some(Completed)], "it was not passed");
    exchange.market = None;
    exchange.heal();
    for disk in [exchange.copy_disk(ANN), backup] {
        exchange.restart_from(handset(ANN), disk);
        exchange.wait_s(CHECK_S);
        assert!(exchange.payments(ANN).iter().all(|it| it.outcome == Some(Completed)));
        assert_eq!(exchange.balance(BEN), i128::from(LIMIT) + 11);
    }
}

#[test]
fn a_member_with_little_credit_left_is_checked_before_a_large_market_though_the_relays_are_not_idle() {
    let [ample_s, little_s] = [1, LIMIT].map(|spent| {
        let mut exchange = Exchange::with_market(NEIGHBOURS);
        exchange.pay(ANN, BEN, spent);
        exchange.wait_s(300);
        exchange.scarcity_at_home = 0.7;
        exchange.lose(|_, _, it| asks_check(it));
        exchange.switch_on(handset(ANN));
        exchange.wait_s(600);
        exchange.heal();
        let is_checked = |_: &u64| {
            exchange.wait_s(20);
            exchange.is_balance_checked(handset(ANN), ANN)
        };
        (20..=3600).step_by(20).find(is_checked).expect("it is checked within the hour")
    });
    assert!(little_s <= 1200 && little_s < ample_s, "{little_s} s against {ample_s}");
}

#[test]
fn a_handset_that_starts_alone_is_checked_at_once_though_the_relays_are_not_idle() {
    let mut exchange = after_trade();
    exchange.scarcity_at_home = 0.7;
    exchange.switch_on(handset(ANN));
    exchange.wait_s(10);
    assert_eq!(checked_balance(&mut exchange), Some(730));
}

#[test]
fn a_first_handset_pays_at_once_and_asks_nothing_in_a_market() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    exchange.restart_from(handset(ANN), first_disk(ANN));
    let request = exchange.pay(ANN, BEN, 300);
    exchange.wait_s(60);
    assert_eq!((exchange.outcome(request), proofs(&exchange)), (Some(Completed), 2), "a claim and the order");

    exchange.market = Some(0.0);
    exchange.said.clear();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(CHECK_S);
    assert!(!exchange.said.iter().any(|(.., it)| asks_check(it)));
}

#[test]
fn an_old_backup_is_found_out_whichever_one_witness_lies() {
    for liar in 0..7 {
        let mut exchange = after_trade();
        exchange.start_lying(exchange.witnesses(ANN)[liar]);
        exchange.restart_from(handset(ANN), first_disk(ANN));
        exchange.wait_s(2 * CHECK_S);
        assert_eq!(exchange.balance(ANN), 730);
    }
}

#[test]
fn an_old_backup_gets_its_takings_back_though_no_check_is_answered() {
    let mut exchange = after_trade();
    exchange.lose(|_, _, message| answers_check(message));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(86_400);
    assert_eq!((exchange.wallet(ANN).takings().len(), checked_balance(&mut exchange)), (2, None));
    exchange.heal();
    exchange.wait_s(CHECK_S);
    assert_eq!(checked_balance(&mut exchange), Some(730));
}

#[test]
fn false_checks_neither_pass_an_old_certificate_off_as_new_nor_a_limit() {
    let mut exchange = after_trade();
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(|_, _, message| asks_check(message) || is_notice(message));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(CHECK_S);
    deny_all(&mut exchange, &witnesses);
    exchange.wait_s(60);
    assert!(exchange.is_balance_checked(handset(ANN), ANN) && exchange.balance(ANN) == 0);

    exchange.is_held_wanted = Some(true);
    let requests = [(DAN, 20), (BEN, LIMIT + 711)].map(|(to, sum)| exchange.pay(ANN, to, sum));
    exchange.heal();
    exchange.wait_s(3600);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Completed, Refused].map(Some));
    assert_eq!(exchange.balance(DAN), 40);
}

/// Ben pays Ann 50. Also returns which messages the cut loses.
fn paid_while_two_witnesses_are_cut_off() -> (Exchange, impl Fn(Address, Address) -> bool + Copy) {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    let witnesses = exchange.witnesses(ANN);
    let is_cut = move |from, to| {
        witnesses.contains(&from)
            && witnesses.contains(&to)
            && witnesses[5..].contains(&from) != witnesses[5..].contains(&to)
    };
    exchange.lose(move |from, to, _| is_cut(from, to));
    let taking = exchange.pay(BEN, ANN, 50);
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(taking), Some(Completed));
    (exchange, is_cut)
}

#[test]
fn two_witnesses_that_were_cut_off_do_not_pass_an_old_backup_as_current() {
    let (mut exchange, is_cut) = paid_while_two_witnesses_are_cut_off();
    let witnesses = exchange.witnesses(ANN);

    exchange
        .lose(move |from, to, _| is_cut(from, to) || from == handset(ANN) && witnesses[..5].contains(&to));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(4 * CHECK_S);
    assert!(!exchange.is_balance_checked(handset(ANN), ANN) || exchange.balance(ANN) == 50);
    let request = exchange.pay(ANN, CAT, LIMIT + 50);
    exchange.heal();
    exchange.wait_s(2 * CHECK_S);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Every batch that has been put to a ward.
fn batches(exchange: &Exchange) -> Vec<&[Order]> {
    let said = exchange.said.iter().filter(|(from, ..)| from.handset().is_some());
    said.filter_map(|(.., message)| match message {
        Message::Submit { submission } => Some(&submission.batch.orders[..]),
        _ => None,
    })
    .collect()
}

#[test]
fn neighbours_who_have_restarted_share_one_batch_of_claims_and_then_pay_with_no_mark() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    [ANN, BEN, CAT, DAN]
        .into_iter()
        .for_each(|member| exchange.restart_from(handset(member), first_disk(member)));
    exchange.wait_s(1800);
    assert!(matches!(batches(&exchange)[..], [claims] if claims.len() == 4));

    let request = exchange.pay(ANN, BEN, 300);
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert!(matches!(batches(&exchange)[1..], [[Order { seq: 0, round: 1, mark: None, .. }]]));
}

#[test]
fn a_handset_that_comes_to_a_market_with_no_epoch_claims_at_once_and_then_pays_with_no_mark() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    (exchange.market, exchange.is_in_square) = (Some(0.7), true);
    exchange.restart_from(handset(ANN), first_disk(ANN));
    announce(&mut exchange, VENDOR, 8);
    exchange.wait_s(1);
    exchange.pay(CAT, DAN, 3);
    exchange.wait_s(300);
    exchange.pay(ANN, BEN, 300);
    exchange.wait_s(300);
    assert!(
        matches!(batches(&exchange)[1..], [[claim], [Order { seq: 0, round: 1, mark: None, .. }]] if claim.is_claim())
    );
}

#[test]
fn a_restarted_payer_sends_nobodys_batch_round_twice() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    exchange.market = Some(0.7);
    exchange.restart_from(handset(ANN), first_disk(ANN));
    announce(&mut exchange, VENDOR, 8);
    exchange.wait_s(1);
    let requests = [exchange.pay(ANN, DAN, 2), exchange.pay(CAT, DAN, 3)];
    exchange.wait_s(300);
    let payers =
        Vec::from_iter(batches(&exchange).iter().map(|it| Vec::from_iter(it.iter().map(|it| it.payer))));
    assert_eq!(payers, [vec![ANN, CAT], vec![ANN]]);
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Some(Completed); 2]);
    assert!(crate::dead_witnesses::submissions(&exchange).all(|it| !it.batch.has_two_phases()));
}

#[test]
fn an_old_backup_that_shares_a_fence_does_not_take_its_old_payment_for_a_new_one() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    exchange.lose(|_, _, message| asks_check(message));
    exchange.pay(ANN, DAN, 20);
    exchange.wait_s(300);
    [ANN, BEN].into_iter().for_each(|member| exchange.restart_from(handset(member), first_disk(member)));
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(ANN), -20);

    let request = exchange.pay(ANN, DAN, 20);
    exchange.wait_s(300);
    assert_eq!((exchange.outcome(request), exchange.balance(DAN)), (Some(Completed), 40));
}

#[test]
fn an_old_backup_does_not_take_a_forgotten_payment_in_a_check_for_its_own_fence() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    exchange.pay(ANN, DAN, 20);
    exchange.wait_s(300);
    exchange.lose(|_, _, message| asks_check(message) || matches!(message, Message::Submit { .. }));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(1800);
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. } | Message::Open { .. }));
    exchange.wait_s(CHECK_S);
    assert!(!exchange.is_balance_checked(handset(ANN), ANN) || exchange.balance(ANN) == -20);

    exchange.heal();
    exchange.wait_s(CHECK_S);
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
    assert_eq!(exchange.balance(ANN), -20);
}

fn checked_balance(exchange: &mut Exchange) -> Option<i128> {
    exchange.is_balance_checked(handset(ANN), ANN).then(|| exchange.balance(ANN))
}

#[test]
fn an_old_backup_does_not_take_a_forgotten_payment_in_a_check_for_its_own_new_payment() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    exchange.pay(ANN, DAN, 20);
    exchange.wait_s(300);
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. } | Message::Open { .. }));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    let new = exchange.pay(ANN, BEN, 5);
    exchange.wait_s(CHECK_S);
    let shown = checked_balance(&mut exchange);
    assert!(matches!(shown, None | Some(-20)), "{shown:?} is called checked, and the balance is -20");

    exchange.heal();
    exchange.wait_s(CHECK_S);
    assert_eq!((exchange.outcome(new), checked_balance(&mut exchange)), (Some(Completed), Some(-25)));
}

/// One faulty witness and a partition are both within the fault envelope.
#[test]
fn one_liar_and_two_witnesses_that_were_cut_off_do_not_pass_an_old_backup_as_current() {
    for is_lying in [false, true] {
        let (mut exchange, is_cut) = paid_while_two_witnesses_are_cut_off();
        let witnesses = exchange.witnesses(ANN);

        if is_lying {
            exchange.start_lying(witnesses[4]);
        }
        exchange.lose(move |from, to, _| {
            is_cut(from, to) || from == handset(ANN) && witnesses[..4].contains(&to)
        });
        exchange.restart_from(handset(ANN), first_disk(ANN));
        exchange.wait_s(4 * CHECK_S);
        let shown = checked_balance(&mut exchange);
        let affordable = exchange.pay(ANN, CAT, LIMIT + 50);
        let is_refused = exchange.outcome(affordable) == Some(Refused);
        assert!(
            matches!(shown, None | Some(50)) && !is_refused,
            "{shown:?} is called checked, and the balance is 50. Refused: {is_refused}. A liar: {is_lying}"
        );
    }
}

/// So are two. Ann's handset reaches only them and the two that missed the payment.
#[test]
fn two_liars_and_two_witnesses_that_were_cut_off_do_not_pass_an_old_backup_as_current() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    let witnesses = exchange.witnesses(ANN);
    let is_cut = move |from, to| {
        [from, to].iter().all(|it| witnesses.contains(it))
            && witnesses[5..].contains(&from) != witnesses[5..].contains(&to)
    };
    exchange.lose(move |from, to, _| is_cut(from, to));
    let taking = exchange.pay(BEN, ANN, 50);
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(taking), Some(Completed));

    witnesses[3..5].iter().for_each(|&liar| exchange.start_lying(liar));
    exchange
        .lose(move |from, to, _| is_cut(from, to) || from == handset(ANN) && witnesses[..3].contains(&to));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(4 * CHECK_S);
    assert_eq!(checked_balance(&mut exchange), None, "the balance is 50");
    let affordable = exchange.pay(ANN, CAT, LIMIT + 50);
    exchange.heal();
    exchange.wait_s(4 * CHECK_S);
    assert_eq!(exchange.outcome(affordable), Some(Completed));
}

/// Past the first relay a sender is only a claim. One liar swallows every question. It answers with what was said for
/// an earlier check of Ann's, or else passes the question on altered, so that those old totals will do.
#[test]
fn one_liar_that_forges_senders_does_not_pass_an_old_backup_as_current() {
    type Forgery = fn(Address, Address, Message, &[Message]) -> Option<(Address, Address, Message)>;
    let checks: Forgery = |from, to, message, old| {
        let Message::Ask { ward, request: Request::Check(ask), .. } = message else { return None };
        let Message::Signed { draft: Draft::Check(check), .. } =
            old.iter().find(|it| answers_check(it))?.clone()
        else {
            return None;
        };
        Some((to, from, Message::Signed { ward, draft: Draft::Check(Check { nonce: ask.nonce, ..check }) }))
    };
    let totals: Forgery = |from, to, message, old| {
        Some((
            to,
            from,
            old.iter().find(|it| shows_totals(it)).filter(|_| asks_fresh_totals(&message))?.clone(),
        ))
    };
    let older_totals: Forgery = |from, to, message, _| {
        let Message::Ask { ward, request: Request::Check(ask), attempt } = message else { return None };
        Some((
            from,
            to,
            Message::Ask { ward, request: Request::Check(AskCheck { age_max_s: None, ..ask }), attempt },
        ))
    };
    for forge in [checks, totals, older_totals] {
        let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
        exchange.restart_from(handset(ANN), first_disk(ANN));
        exchange.wait_s(60);
        let old = Vec::from_iter(exchange.said.iter().map(|(.., it)| it.clone()));
        for (payer, payee) in [(BEN, VENDOR), (VENDOR, ANN)] {
            exchange.pay(payer, payee, 700);
            exchange.wait_s(300);
        }
        exchange.restart_from(handset(ANN), first_disk(ANN));
        let affordable = exchange.pay(ANN, ANN, LIMIT + 700);
        for _ in 0..CHECK_S / 60 {
            exchange.said.clear();
            let earlier = old.clone();
            exchange
                .lose(move |from, to, it| is_notice(it) || forge(from, to, it.clone(), &earlier).is_some());
            exchange.wait_s(60);
            exchange.heal();
            let forged =
                exchange.said.clone().into_iter().filter_map(|(from, to, it)| forge(from, to, it, &old));
            forged.for_each(|(from, to, it)| exchange.say(from, to, it));
            exchange.wait_s(0);
            assert!(
                matches!(checked_balance(&mut exchange), None | Some(700)),
                "an old balance is called checked"
            );
            assert_ne!(exchange.outcome(affordable), Some(Refused));
        }
    }
}

#[test]
fn a_balance_is_checked_with_two_witnesses_dead_in_each_ward() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    for (member, seats) in [(ANN, [0, 1]), (VENDOR, [2, 3])] {
        let dead = seats.map(|seat| Address::Relay(exchange.charter.witnesses(member)[seat]));
        dead.into_iter().for_each(|relay| exchange.switch_off(relay));
    }
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(6 * CHECK_S);
    assert_eq!(checked_balance(&mut exchange), Some(0));
    assert!(batches(&exchange).is_empty(), "it took an order");
}

/// With two dead in its own ward it needs all the rest.
#[test]
fn a_balance_is_checked_with_two_of_its_witnesses_dead_and_perhaps_one_more_in_the_other_ward() {
    for (own, other) in [([0, 1], None), ([5, 6], None), ([0, 1], Some(2)), ([2, 4], Some(6))] {
        let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
        for (member, seat) in own.map(|seat| (ANN, seat)).into_iter().chain(other.map(|seat| (VENDOR, seat)))
        {
            exchange.switch_off(Address::Relay(exchange.charter.witnesses(member)[seat]));
        }
        exchange.restart_from(handset(ANN), first_disk(ANN));
        exchange.wait_s(6 * CHECK_S);
        assert_eq!(checked_balance(&mut exchange), Some(0), "{own:?} and {other:?}");
        assert!(batches(&exchange).is_empty(), "it took an order");
    }
}

/// The vendor pays Ann 700 while two of his witnesses are cut off. Two more then lie, and she cannot reach three of her
/// own. Returns the third of those.
fn paid_by_a_ward_that_will_deny_it() -> (Exchange, Address) {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    let [own, other] = [ANN, VENDOR].map(|it| exchange.charter.witnesses(it).map(Address::Relay));
    exchange.pay(BEN, VENDOR, 700);
    exchange.wait_s(300);
    let is_cut = move |from, to| other[5..].contains(&to) && !own.contains(&from);
    exchange.lose(move |from, to, _| is_cut(from, to));
    let taking = exchange.pay(VENDOR, ANN, 700);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(taking), Some(Completed));

    other[3..5].iter().for_each(|&liar| exchange.start_lying(liar));
    // No reminder comes, as none would for an older taking.
    exchange.lose(move |from, to, it| {
        is_cut(from, to) || from == handset(ANN) && own[..3].contains(&to) || is_notice(it)
    });
    (exchange, own[2])
}

/// Neither ward has more than two liars. The third denies whatever the other ward tells it.
#[test]
fn three_liars_in_two_wards_and_two_witnesses_that_were_cut_off_do_not_pass_an_old_backup_as_current() {
    let (mut exchange, third_liar) = paid_by_a_ward_that_will_deny_it();
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(4 * CHECK_S);
    deny_all(&mut exchange, &[third_liar]);
    exchange.wait_s(60);
    assert!(matches!(checked_balance(&mut exchange), None | Some(700)), "the balance is 700");
}

#[test]
fn nor_do_they_one_whose_rollback_is_noticed() {
    let (mut exchange, third_liar) = paid_by_a_ward_that_will_deny_it();
    exchange.start_lying(third_liar);
    exchange.restart_from(handset(ANN), noticed(first_disk(ANN)));
    exchange.wait_s(4 * CHECK_S);
    assert!(matches!(checked_balance(&mut exchange), None | Some(700)), "the balance is 700");
}

/// The daemon starts a node afresh on any step of its clock.
#[test]
fn an_old_backup_is_not_served_old_totals_after_its_clock_has_been_set() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    exchange.pay(BEN, VENDOR, 700);
    exchange.wait_s(600);
    // The witnesses fetch the other ward's totals for Ben, and keep them.
    exchange.switch_on(handset(BEN));
    exchange.wait_s(2 * CHECK_S);
    exchange.pay(VENDOR, ANN, 700);
    exchange.wait_s(3600);

    exchange.clock_lags.insert(handset(ANN), exchange.now.since(harrow_base::Time::ZERO));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.wait_s(30);
    exchange.clock_lags.clear();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(2 * CHECK_S);
    assert_eq!(checked_balance(&mut exchange), Some(700));
}

/// The check comes before the history, which has the till ask again. That question is lost, and so is the backfill.
#[test]
fn a_new_taking_does_not_hide_a_smaller_one_that_a_blank_till_has_yet_to_fetch() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 300);
    exchange.pay(CAT, DAN, 10);
    exchange.settle();
    let is_backfill = |it: &Message| matches!(it, Message::Listed { .. });
    exchange.lose(move |_, _, it| is_backfill(it) || matches!(it, Message::History { .. }));
    exchange.restart_from(handset(CAT), Disk::new());
    exchange.wait_s(20);
    exchange.lose(|_, _, it| matches!(it, Message::Ask { .. }));
    exchange.wait_s(600);
    exchange.pay(BEN, CAT, 500);
    exchange.wait_s(60);
    assert_eq!((exchange.balance(CAT), exchange.is_balance_checked(handset(CAT), CAT)), (490, false));
    exchange.heal();
    exchange.settle();
    assert_eq!((exchange.balance(CAT), exchange.is_balance_checked(handset(CAT), CAT)), (790, true));
}

/// The till has been shown to lack nothing. A later check, which a handset makes if it may have a rival, finds a payment
/// that has not come.
#[test]
fn nor_does_the_floor_of_a_later_check_hide_a_new_taking() {
    let mut exchange = Exchange::new();
    exchange.settle_from(CAT, Disk::new());
    exchange
        .lose(|from, to, it| to == handset(CAT) && from != handset(BEN) && !crate::kinds::answers_check(it));
    exchange.pay(ANN, CAT, 500);
    exchange.wait_s(2 * 3600);
    assert_eq!((exchange.balance(CAT), exchange.takings(CAT).len()), (500, 0));

    exchange.lose(|from, to, _| to == handset(CAT) && from != handset(BEN));
    exchange.pay(BEN, CAT, 1);
    exchange.wait_s(60);
    assert_eq!((exchange.balance(CAT), exchange.takings(CAT).len()), (500, 1));
    assert!(!exchange.is_balance_checked(handset(CAT), CAT));
    exchange.settle();
    assert_eq!((exchange.balance(CAT), exchange.is_balance_checked(handset(CAT), CAT)), (501, true));
}

/// The ward names both, and the check had counted only the first. The second comes, and the first is lost.
#[test]
fn nor_does_a_floor_hide_a_smaller_new_taking_that_the_ward_has_listed() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, CAT, 3000);
    exchange.settle();
    let is_listing = |it: &Message| matches!(it, Message::Listed { .. });
    exchange.lose(move |_, _, it| is_listing(it));
    exchange.restart_from(handset(CAT), Disk::new());
    exchange.wait_s(300);
    assert_eq!((exchange.balance(CAT), exchange.is_balance_checked(handset(CAT), CAT)), (3000, true));

    exchange.lose(move |_, to, it| is_listing(it) || asks_check(it) || to == handset(CAT));
    exchange.pay(BEN, CAT, 500);
    exchange.wait_s(5);
    exchange.lose(|from, to, it| {
        let is_reissue = matches!(it, Message::Ask { request: Request::Reissue(_), .. });
        is_reissue || asks_check(it) || (from, to) == (handset(BEN), handset(CAT))
    });
    exchange.wait_until_said(|it| matches!(it, Message::Ask { request: Request::Reissue(_), .. }));
    let is_bens = |(from, _, it): &(Address, Address, Message)| {
        *from == handset(BEN) && matches!(it, Message::Show { .. })
    };
    let (_, _, show) = exchange.said.iter().rfind(|it| is_bens(it)).unwrap().clone();
    exchange.say(handset(DAN), handset(CAT), show);
    exchange.wait_s(1);
    assert_eq!(exchange.wallet(CAT).takings().len(), 1);
    assert!(!exchange.is_balance_checked(handset(CAT), CAT) || exchange.balance(CAT) == 3500);
    exchange.settle();
}

#[test]
fn a_handset_with_no_airtime_does_not_send_again_what_may_be_in_its_own_queue() {
    let mut exchange = Exchange::new();
    exchange.dry = Some(handset(ANN));
    exchange.mute(handset(ANN));
    let request = exchange.pay(ANN, BEN, 5);
    exchange.wait_s(120);
    assert_eq!(exchange.said.iter().filter(|(from, ..)| *from == handset(ANN)).count(), 1);
    exchange.heal();
    exchange.wait_s(60);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_few_who_start_together_among_busy_relays_are_all_checked_within_two_minutes() {
    let mut exchange = Exchange::new();
    exchange.scarcity_at_home = 0.6;
    [ANN, BEN, CAT].into_iter().for_each(|member| exchange.restart_from(handset(member), first_disk(member)));
    exchange.wait_s(120);
    assert!([ANN, BEN, CAT].into_iter().all(|member| exchange.is_balance_checked(handset(member), member)));
}

#[test]
fn a_large_village_that_starts_at_once_claims_a_few_batches_at_a_time() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    let members = exchange.charter.ward(exchange.charter.member(ANN).ward).members.to_vec();
    exchange.lose(|_, _, message| asks_check(message));
    members.iter().for_each(|&member| exchange.restart_from(handset(member), first_disk(member)));
    let claims = Vec::from_iter((0..14).map(|_| {
        exchange.said.clear();
        exchange.wait_s(300);
        crate::queues::batches_sent(&exchange).iter().map(|it| it.orders.len()).sum::<usize>()
    }));
    assert!(claims.iter().sum::<usize>() >= members.len() && claims.iter().all(|&it| it <= 40), "{claims:?}");
}

#[test]
fn a_large_village_that_asks_at_once_is_checked_in_shared_drafts_within_two_hours() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    let members = exchange.charter.ward(exchange.charter.member(ANN).ward).members.to_vec();
    exchange.scarcity_at_home = 0.6;
    members.iter().for_each(|&member| exchange.restart_from(handset(member), first_disk(member)));
    exchange.wait_s(2 * 3600);
    assert!(members.iter().all(|&member| exchange.is_balance_checked(handset(member), member)));
    let is_step =
        |it: &Message| matches!(it, Message::Sign { draft: Draft::Check(_) | Draft::Checks(_), .. });
    let steps = exchange.said.iter().filter(|(.., it)| is_step(it)).count();
    assert!(steps < 3 * members.len(), "{steps} steps, where a check that goes alone takes four");
}

#[test]
fn and_though_the_first_shared_drafts_are_lost() {
    let mut exchange = Exchange::with_neighbours(NEIGHBOURS);
    let members = exchange.charter.ward(exchange.charter.member(ANN).ward).members.to_vec();
    members.iter().for_each(|&member| exchange.restart_from(handset(member), first_disk(member)));
    exchange.lose(|_, _, it| matches!(it, Message::Signed { draft: Draft::Checks(_), .. }));
    exchange.wait_s(1800);
    assert!(!members.iter().all(|&member| exchange.is_balance_checked(handset(member), member)));
    exchange.heal();
    exchange.wait_s(2 * 3600);
    assert!(members.iter().all(|&member| exchange.is_balance_checked(handset(member), member)));
}

#[test]
fn tills_whose_days_end_together_share_a_batch_for_their_voids() {
    let mut exchange = Exchange::with_market(NEIGHBOURS);
    let tills = Vec::from_iter((1..=6).map(|neighbour| MemberId(VENDOR.0 + neighbour)));
    for &till in &tills {
        exchange.restart_from(handset(till), first_disk(till));
        exchange.wait_s(600);
        let (_, number) = exchange.open_sale(till);
        exchange.with_wallet(till, |wallet, _| wallet.note_sale(till, number));
        exchange.pay(ANN, till, 1);
        exchange.wait_s(1200);
    }
    // By then each has claimed.
    exchange.wait_s(3600);
    exchange.said.clear();
    tills.iter().for_each(|&till| exchange.with_wallet(till, |wallet, turn| wallet.end_day(turn, till)));
    exchange.wait_s(300);
    let batches = Vec::from_iter(crate::queues::batches_sent(&exchange).iter().map(|it| it.orders.len()));
    assert_eq!(batches, [tills.len()]);
}
