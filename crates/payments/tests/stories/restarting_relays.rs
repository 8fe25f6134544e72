use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::{certificates, chained_votes, open_votes};
use harrow_ledger::papers::{Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;

use crate::cheats::{chain, order, submission};
use crate::exchange::*;
use crate::short_wards::is_word;

/// Ann's payment has four votes, one of them this witness's, and she has gone.
pub fn with_an_open_vote() -> (Exchange, Address) {
    let mut exchange = Exchange::new();
    let first = exchange.witnesses(ANN)[0];
    exchange
        .lose(|_, _, message| matches!(message, Message::Tour { step, .. } if step.tally.votes.len() == 4));
    exchange.pay(ANN, BEN, 100);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(5);
    assert_eq!(open_votes(&exchange.disks[&first]).unwrap().len(), 1);
    (exchange, first)
}

#[test]
fn a_witness_that_cannot_reach_four_peers_does_not_vote() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    witnesses[4..].iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.switch_on(witnesses[0]);
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(900);
    assert!(!exchange.is_awake(witnesses[0]));
    assert_eq!(open_votes(&exchange.disks[&witnesses[0]]), Ok(vec![]));
}

#[test]
fn an_emptied_witness_gets_the_whole_log_back_with_two_peers_down() {
    let mut exchange = Exchange::new();
    for _ in 0..40 {
        exchange.pay(ANN, BEN, 10);
        exchange.wait_s(100);
    }
    let witnesses = exchange.witnesses(ANN);
    let full = exchange.disks[&witnesses[0]].clone();
    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.restart_from(witnesses[0], Disk::new());
    let request = exchange.pay(ANN, BEN, 10);
    exchange.wait_s(900);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert!(full.keys().all(|row| exchange.disks[&witnesses[0]].contains_key(row)));
}

#[test]
fn an_emptied_witness_takes_up_the_lock_that_it_had_forgotten() {
    let (mut exchange, first) = with_an_open_vote();
    let votes = open_votes(&exchange.disks[&first]).unwrap();
    exchange.restart_from(first, Disk::new());
    exchange.wait_s(60);
    assert!(exchange.is_awake(first));
    assert_eq!(open_votes(&exchange.disks[&first]), Ok(votes));
}

#[test]
fn an_emptied_witness_takes_up_more_locks_than_one_answer_can_name() {
    let mut exchange = Exchange::with_neighbours(80);
    let [first, .., last] = exchange.witnesses(ANN);
    exchange.lose(|from, _, it| from != GUEST && !is_word(it));
    for payer in (1..=80).map(|number| MemberId(VENDOR.0 + number)) {
        let orders = [0, 1, 2, 3].map(|seq| order(payer, seq, BEN, 1));
        let signed = [orders[0].sign_with(&orders[1..], &secret(payer), &exchange.charter)];
        let submission = Submission::gather(&signed, Stamp::at(exchange.now), &exchange.charter).unwrap();
        exchange.say(GUEST, first, Message::Submit { submission });
        exchange.wait_s(60);
    }
    exchange.wait_s(3600);
    exchange.heal();
    exchange.restart_from(last, Disk::new());
    exchange.wait_s(600);
    let votes = |witness| open_votes(&exchange.disks[&witness]).unwrap().len();
    assert_eq!([first, last].map(votes), [80; 2]);
}

#[test]
fn a_ward_comes_back_after_all_seven_lost_power_in_mid_tour() {
    let mut exchange = Exchange::new();
    exchange
        .lose(|_, _, message| matches!(message, Message::Tour { step, .. } if step.tally.votes.len() == 3));
    let request = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(1);
    let witnesses = exchange.witnesses(ANN);
    witnesses.iter().for_each(|&witness| exchange.switch_off(witness));
    for witness in witnesses {
        exchange.wait_s(60);
        exchange.switch_on(witness);
    }
    exchange.settle();
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn witnesses_that_overhear_nothing_are_fed_what_they_lack() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, to, message| matches!(message, Message::Seal { .. }) && to != handset(ANN));
    let requests = [(); 3].map(|()| exchange.pay(ANN, BEN, 100));
    exchange.wait_s(120);
    assert_eq!(requests.map(|request| exchange.outcome(request)), [Some(Completed); 3]);
    exchange.settle();
}

#[test]
fn answers_that_stood_in_a_queue_while_it_asked_again_still_wake_a_witness() {
    let mut exchange = Exchange::new();
    let first = exchange.witnesses(ANN)[0];
    exchange.lose(|_, _, message| matches!(message, Message::Compared { .. }));
    exchange.switch_on(first);
    exchange.wait_s(5);
    let is_answer = |(.., message): &&(_, _, Message)| matches!(message, Message::Compared { .. });
    let queued: Vec<_> = exchange.said.iter().filter(is_answer).cloned().collect();
    exchange.wait_s(100);
    assert!(!exchange.is_awake(first));

    exchange.lose(|_, _, message| matches!(message, Message::Compare { .. }));
    queued.into_iter().for_each(|(from, to, answer)| exchange.say(from, to, answer));
    exchange.wait_s(1);
    assert!(exchange.is_awake(first));
}

/// Ann pays `payments` times, and this witness hears nothing of those that `is_missed` picks.
fn trade_behind_its_back(
    exchange: &mut Exchange,
    witness: Address,
    payments: usize,
    is_missed: fn(usize) -> bool,
) {
    for number in 0..payments {
        exchange.lose(move |from, to, message| {
            is_missed(number) && to == witness
                || from == witness && matches!(message, Message::Compare { .. })
        });
        exchange.pay(ANN, BEN, 10);
        exchange.wait_s(100);
    }
    exchange.heal();
}

#[test]
fn a_witness_that_missed_a_little_of_a_long_log_fetches_just_that() {
    let mut exchange = Exchange::new();
    let [first, .., last] = exchange.witnesses(ANN);
    trade_behind_its_back(&mut exchange, last, 100, |number| number % 10 == 3);
    let missed = certificates(&exchange.disks[&first]).unwrap().len()
        - certificates(&exchange.disks[&last]).unwrap().len();
    assert!(missed >= 10);

    exchange.said.clear();
    exchange.switch_on(last);
    exchange.wait_s(5);
    assert!(exchange.is_awake(last));
    let count = |is_it: fn(&Message) -> bool| exchange.said.iter().filter(|(.., it)| is_it(it)).count();
    assert_eq!(count(|it| matches!(it, Message::Compare { .. })), 1);
    assert_eq!(count(|it| matches!(it, Message::Show { .. })), missed);
}

#[test]
fn a_witness_that_missed_more_than_any_sketch_can_tell_gets_it_all() {
    let mut exchange = Exchange::new();
    let [first, .., last] = exchange.witnesses(ANN);
    trade_behind_its_back(&mut exchange, last, 200, |number| number % 2 == 0 || number > 150);
    exchange.switch_on(last);
    exchange.wait_s(60);
    assert!(exchange.is_awake(last));
    assert_eq!(certificates(&exchange.disks[&last]), certificates(&exchange.disks[&first]));
}

#[test]
fn a_ward_that_has_next_to_no_airtime_begins_no_tour_while_one_is_held_up_and_loses_no_batch() {
    let mut exchange = Exchange::new();
    exchange.reserve = Duration::from_secs(1);
    let first = exchange.witnesses(ANN)[0];
    exchange
        .lose(|_, _, message| matches!(message, Message::Tour { step, .. } if step.tally.votes.len() == 3));
    for payer in [ANN, BEN, CAT] {
        let submission = submission(&exchange, order(payer, 0, VENDOR, 100), payer);
        exchange.say(handset(payer), first, Message::Submit { submission });
        exchange.wait_s(60);
    }
    let has_voted = |exchange: &Exchange| open_votes(&exchange.disks[&first]).unwrap().len();
    assert_eq!(has_voted(&exchange), 1);

    exchange.heal();
    exchange.wait_s(600);
    assert!(certificates(&exchange.disks[&first]).unwrap().len() >= 2);
}

/// A ballot has one order, so by its size it would go last, and meanwhile its payer would repeat the inquiry.
#[test]
fn such_a_ward_sends_a_ballot_round_before_an_older_batch_of_four() {
    let mut exchange = Exchange::new();
    exchange.reserve = Duration::from_secs(1);
    [ANN, BEN, CAT].into_iter().for_each(|payer| exchange.switch_off(handset(payer)));
    let lone = submission(&exchange, order(CAT, 0, VENDOR, 1), CAT);
    let four = chain(&exchange, &[0, 1, 2, 3].map(|seq| order(BEN, seq, VENDOR, 1)));
    let mut ballot = submission(&exchange, order(ANN, 0, VENDOR, 1), ANN);
    ballot.batch.round = 1;
    ballot.signature = secret(ANN).sign(&ballot.batch.orders[0].claim(1, &exchange.charter).message);
    for submission in [lone, four, ballot] {
        exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
        exchange.wait_s(10);
    }
    exchange.wait_s(900);
    let called = exchange.said.iter().filter_map(|(.., it)| match it {
        Message::Call { submission, .. } => Some(submission.batch.orders[0].payer),
        _ => None,
    });
    assert_eq!(Vec::from_iter(called), [CAT, ANN, BEN]);
}

#[test]
fn a_ward_that_is_short_of_airtime_rests_after_a_lone_order_and_still_comes_to_the_next() {
    let mut exchange = Exchange::new();
    (exchange.reserve, exchange.market) = (Duration::from_secs(2), Some(1.3));
    let first = exchange.witnesses(ANN)[0];
    for payer in [ANN, BEN] {
        exchange.switch_off(handset(payer));
        let submission = submission(&exchange, order(payer, 0, VENDOR, 100), payer);
        exchange.say(handset(payer), first, Message::Submit { submission });
    }
    let sealed = |exchange: &Exchange| certificates(&exchange.disks[&first]).unwrap().len();
    exchange.wait_s(180);
    assert_eq!(sealed(&exchange), 1);
    exchange.wait_s(300);
    assert_eq!(sealed(&exchange), 2);
}

#[test]
fn a_markets_batches_pass_such_a_ward_at_once_and_hold_up_no_lone_order() {
    let mut exchange = Exchange::with_market(60);
    (exchange.reserve, exchange.market) = (Duration::from_secs(2), Some(1.3));
    let first = exchange.witnesses(ANN)[0];
    let submit = |exchange: &mut Exchange, payers: &[MemberId]| {
        payers.iter().for_each(|&payer| exchange.switch_off(handset(payer)));
        let sign = |&payer: &MemberId| order(payer, 0, VENDOR, 100).sign(&secret(payer), &exchange.charter);
        let orders = Vec::from_iter(payers.iter().map(sign));
        let submission = Submission::gather(&orders, Stamp::at(exchange.now), &exchange.charter).unwrap();
        exchange.say(GUEST, first, Message::Submit { submission });
        exchange.wait_s(30);
        certificates(&exchange.disks[&first]).unwrap().len()
    };
    let crowd = Vec::from_iter((1..=18).map(|it| MemberId(VENDOR.0 + it)));
    let batches = [&crowd[..6], &crowd[6..12], &[ANN], &crowd[12..]];
    assert_eq!(batches.map(|payers| submit(&mut exchange, payers)), [1, 2, 3, 4]);
}

#[test]
fn a_tour_goes_on_without_a_seat_that_is_down_though_nobody_says_so() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    [ANN, BEN].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    let submission = submission(&exchange, order(ANN, 0, BEN, 100), ANN);
    exchange.say(handset(ANN), witnesses[0], Message::Submit { submission });
    exchange.lose(move |from, to, message| {
        let is_aloud = matches!(message, Message::Tour { step, .. } if !step.takers.is_empty());
        is_aloud || [from, to].iter().any(|it| witnesses[3..5].contains(it))
    });
    exchange.wait_s(300);
    assert_eq!(certificates(&exchange.disks[&witnesses[0]]).unwrap().len(), 1);
}

#[test]
fn a_tour_goes_on_without_a_seat_that_cannot_get_the_batch() {
    let mut exchange = Exchange::new();
    let [first, _, _, deaf, ..] = exchange.witnesses(ANN);
    [ANN, BEN].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    let submission = submission(&exchange, order(ANN, 0, BEN, 100), ANN);
    exchange.say(handset(ANN), first, Message::Submit { submission });
    exchange.lose(move |_, to, message| match message {
        Message::Tour { step, .. } => !step.takers.is_empty(),
        _ => to == deaf,
    });
    exchange.wait_s(300);
    assert!(exchange.said.iter().any(|(_, to, it)| *to == deaf && matches!(it, Message::Tour { .. })));
    assert!(exchange.said.iter().any(|(from, _, it)| *from == deaf && matches!(it, Message::Want { .. })));
    assert_eq!(certificates(&exchange.disks[&first]).unwrap().len(), 1);
}

#[test]
fn a_waking_witness_does_not_even_repeat_the_votes_for_a_chain_that_are_on_its_disk() {
    let mut exchange = Exchange::new();
    let first = exchange.witnesses(ANN)[0];
    let seat = exchange.charter.witnesses(ANN).iter().position(|&it| Address::Relay(it) == first).unwrap();
    let chain = order(ANN, 0, BEN, 1).sign_with(&[order(ANN, 1, BEN, 1)], &secret(ANN), &exchange.charter);
    let is_voted_for = |exchange: &mut Exchange| {
        let submission = Submission::gather(&[chain], Stamp::at(exchange.now), &exchange.charter).unwrap();
        let (heard, batch) = (exchange.said.len(), submission.batch.reference());
        exchange.say(GUEST, first, Message::Submit { submission });
        exchange.wait_s(60);
        exchange.said[heard..].iter().any(|(.., message)| {
            matches!(message, Message::Tour { step, .. } if step.batch == batch && step.tally.votes.contains_key(&seat))
        })
    };
    exchange.switch_off(handset(ANN));
    exchange.lose(|_, _, message| matches!(message, Message::Tour { .. } | Message::Compared { .. }));
    assert!(is_voted_for(&mut exchange));

    exchange.switch_on(first);
    assert_eq!(chained_votes(&exchange.disks[&first]).unwrap().len(), 1);
    assert!(!is_voted_for(&mut exchange));
}

/// That is time for three routine comparisons.
#[test]
fn a_witness_gets_a_missed_certificate_within_five_hours_though_two_peers_lie() {
    let mut exchange = Exchange::new();
    let [first, second, .., absent] = exchange.witnesses(ANN);
    [first, second].into_iter().for_each(|liar| exchange.start_lying(liar));
    for seq in 0..1000 {
        exchange.lose(move |_, to, _| to == absent);
        let request = exchange.pay(ANN, BEN, 1);
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(request), Some(Completed));
        exchange.heal();
        exchange.wait_s(5 * 3600);
        let held = certificates(&exchange.disks[&absent]).unwrap();
        assert!(
            held.iter().any(|it| it.order_of(ANN, seq).is_some()),
            "it still lacks the certificate of {seq}"
        );
    }
}
