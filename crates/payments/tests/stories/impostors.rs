//! Any member can say anything in anyone's name, and a stolen relay can keep what it should pass on.

use harrow_base::disk::Disk;
use harrow_charter::signature::{Pairings, Signature};
use harrow_charter::stewardship::Steward;
use harrow_charter::{Address, HandsetId};
use harrow_ledger::audit::open_votes;
use harrow_ledger::papers::{Certificate, Record, SignedOrder, Stamp, Submission};
use harrow_ledger::witness::Question;
use harrow_payments::message::{Message, Request};
use harrow_payments::wallet::Outcome::{Completed, Released};

use crate::cheats::{order, signed_by, submission, submit_everywhere};
use crate::exchange::*;
use crate::restarting_relays::with_an_open_vote;

#[test]
fn nobody_can_wake_an_emptied_witness_without_its_peers_locks() {
    let (mut exchange, first) = with_an_open_vote();
    let votes = open_votes(&exchange.disks[&first]).unwrap();

    // Ann jams each question, and asks it herself as if the witness were awake and needed no locks.
    exchange.lose(|_, _, message| match message {
        Message::Compare { question, .. } => question.is_waking,
        // The tour stays held up, or it would end the lock.
        Message::Tour { step, .. } => step.tally.votes.len() == 4,
        _ => false,
    });
    exchange.restart_from(first, Disk::new());
    for _ in 0..600 {
        let heard = exchange.said.len();
        exchange.wait_s(1);
        for (from, to, message) in exchange.said.split_off(heard) {
            if let Message::Compare { ward, closed, question: question @ Question { is_waking: true, .. } } =
                message
            {
                let question = Question { is_waking: false, ..question };
                exchange.say(from, to, Message::Compare { ward, closed, question });
            }
        }
    }
    exchange.heal();
    exchange.wait_s(600);
    assert!(exchange.is_awake(first));
    assert_eq!(open_votes(&exchange.disks[&first]), Ok(votes));
}

#[test]
fn a_flood_in_a_members_name_does_not_stop_them_paying_or_spending_their_takings() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 500);
    exchange.wait_s(300);
    let ward = exchange.charter.member(VENDOR).ward;
    let question = Message::Ask { ward, request: Request::Voucher(BEN), attempt: Default::default() };
    let flood = |exchange: &mut Exchange, times| {
        for witness in exchange.witnesses(VENDOR) {
            (0..times).for_each(|_| exchange.say(handset(VENDOR), witness, question.clone()));
        }
    };
    flood(&mut exchange, 30);
    let request = exchange.pay(VENDOR, BEN, 500);
    for _ in 0..120 {
        flood(&mut exchange, 1);
        exchange.wait_s(1);
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_false_certificate_does_not_make_a_clerk_drop_its_batch() {
    let mut exchange = Exchange::new();
    let request = exchange.pay(ANN, BEN, 100);
    let mut false_one = signed_by(&exchange, order(ANN, 0, BEN, 100), 5);
    false_one.tally.signature = Signature::NONE;
    let witness = exchange.witnesses(ANN)[0];
    exchange.say(witness, handset(ANN), Message::Show { record: Record::Certificate(false_one) });
    exchange.wait_s(5);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn a_witness_that_swallows_every_inquiry_cannot_keep_an_account_locked() {
    let mut exchange = Exchange::new();
    let thief = exchange.witnesses(ANN)[1];
    exchange.lose(|_, _, _| true);
    let request = exchange.pay(ANN, BEN, 100);
    exchange.release(ANN, request);
    exchange.wait_s(1);
    exchange.lose(move |_, to, message| match message {
        Message::Inquiry { .. } | Message::Open { .. } => to == thief,
        Message::Submit { submission } => submission.batch.round == 0,
        _ => false,
    });
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.outcome(request), Some(Released));
}

#[test]
fn an_order_that_a_clerk_had_certified_twice_is_counted_once_by_a_blank_payee() {
    let mut exchange = Exchange::new();
    [ANN, VENDOR].into_iter().for_each(|member| exchange.switch_off(handset(member)));
    let witnesses = exchange.witnesses(ANN);
    let true_one = submission(&exchange, order(ANN, 0, VENDOR, 500), ANN);
    let mut postdated = true_one.clone();
    postdated.batch.stamp = Stamp(true_one.batch.stamp.0 + 1);

    // Only the clerk and the last witness learn how the postdated batch ended, and that witness goes down.
    exchange
        .lose(move |_, to, message| matches!(message, Message::Seal { .. }) || witnesses[5..].contains(&to));
    exchange.say(handset(BEN), witnesses[0], Message::Submit { submission: postdated.clone() });
    exchange.wait_s(3);
    let seal = |(from, _, message): &(Address, Address, Message)| match message {
        Message::Seal { tally, .. } => Some((*from, tally.clone())),
        _ => None,
    };
    let (last, tally) = exchange.said.iter().find_map(seal).unwrap();
    exchange.switch_off(last);
    exchange.heal();
    exchange.say(handset(BEN), witnesses[0], Message::Submit { submission: true_one });
    exchange.wait_s(60);
    witnesses.into_iter().filter(|&witness| witness != last).for_each(|witness| exchange.switch_on(witness));
    exchange.wait_s(300);

    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(900);
    assert_eq!(exchange.balance(VENDOR), 500);
    let record = Record::Certificate(Certificate { batch: postdated.batch, tally });
    exchange.say(handset(BEN), handset(VENDOR), Message::Show { record });
    exchange.wait_s(1);
    assert_eq!((exchange.takings(VENDOR).len(), exchange.balance(VENDOR)), (1, 500));
}

#[test]
fn nobody_can_sign_for_a_vacancy() {
    let mut charter = charter();
    charter.appoint(Steward { key: secret(DAN).enrol().key, handset: HandsetId(DAN.0) }, 1);
    let is_near = |&member: &_| charter.member(member).ward == charter.member(ANN).ward;
    let vacancy = charter.vacancies().map(|(member, _)| member).find(is_near).unwrap();
    let free_rider =
        SignedOrder { order: order(vacancy, 0, ANN, 0), ahead: [None; 3], signature: Signature::NONE };
    let true_one = order(ANN, 0, BEN, 1).sign(&secret(ANN), &charter);
    for orders in [&[free_rider][..], &[true_one, free_rider]] {
        assert!(!Submission::gather(orders, Stamp(0), &charter).unwrap().is_genuine(&charter, &Pairings));
    }
}

#[test]
fn a_chain_whose_first_order_lost_its_number_gets_no_vote_when_it_is_replayed() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let [first, second, third] = [order(ANN, 0, BEN, 1), order(ANN, 1, BEN, 2), order(ANN, 2, CAT, 5000)];
    let chain = first.sign_with(&[second, third], &secret(ANN), &exchange.charter);
    submit_everywhere(&mut exchange, order(ANN, 0, DAN, 1), ANN);
    submit_everywhere(&mut exchange, second, ANN);

    // Five locks on the third would look like a certificate, and Ann would be made to finish it.
    let submission = Submission::gather(&[chain], Stamp::at(exchange.now), &exchange.charter).unwrap();
    let witnesses = exchange.witnesses(ANN);
    exchange.say(handset(CAT), witnesses[0], Message::Submit { submission });
    exchange.wait_s(60);
    assert_eq!(witnesses.map(|it| open_votes(&exchange.disks[&it]).unwrap().len()), [0; 7]);
}
