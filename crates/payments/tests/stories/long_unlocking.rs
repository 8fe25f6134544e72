//! However long a ward is slow or short of a fifth vote, an honest handset's retries use nothing up.

use std::collections::VecDeque;

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId};
use harrow_charter::Address;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;

use crate::exchange::*;

const HOUR_S: u64 = 3600;

fn last_round(exchange: &Exchange) -> Option<u16> {
    let opened = exchange.said.iter().filter_map(|(.., message)| match message {
        Message::Open { opening } => Some(opening.round),
        _ => None,
    });
    opened.max()
}

/// Ann pays and gives up, from her own handset or a blank one.
fn get_stuck(exchange: &mut Exchange, is_blank: bool, hours: u64) -> RequestId {
    if is_blank {
        exchange.restart_from(handset(ANN), Disk::new());
    }
    let stuck = exchange.pay(ANN, BEN, 100);
    exchange.wait_s(300);
    if !is_blank {
        exchange.release(ANN, stuck);
    }
    exchange.wait_s(hours * HOUR_S);
    assert_eq!(exchange.outcome(stuck), None);
    stuck
}

fn assert_account_goes_on(exchange: &mut Exchange, stuck: RequestId) {
    let next = exchange.pay(ANN, CAT, 100);
    exchange.wait_s(3 * HOUR_S);
    assert_eq!((exchange.outcome(stuck).is_some(), exchange.outcome(next)), (true, Some(Completed)));
}

#[test]
fn an_account_pays_again_however_long_its_tours_were_lost_before_the_fifth_vote() {
    for is_blank in [false, true] {
        let mut exchange = Exchange::new();
        exchange.lose(|_, _, it| matches!(it, Message::Tour { step, .. } if step.tally.votes.len() == 4));
        let stuck = get_stuck(&mut exchange, is_blank, 12);
        exchange.heal();
        assert_account_goes_on(&mut exchange, stuck);
        assert!(last_round(&exchange) <= Some(2), "silence opens no round");
    }
}

/// They get inquiries, and lose the longer frames of a tour.
#[test]
fn an_account_pays_again_however_long_three_witnesses_reported_and_did_not_vote() {
    for is_blank in [false, true] {
        let mut exchange = Exchange::new();
        let witnesses = exchange.witnesses(ANN);
        exchange.lose(move |_, to, message| {
            witnesses[4..].contains(&to)
                && matches!(message, Message::Submit { .. } | Message::Call { .. } | Message::Tour { .. })
        });
        let stuck = get_stuck(&mut exchange, is_blank, 6);
        exchange.heal();
        assert_account_goes_on(&mut exchange, stuck);
    }
}

/// Ann pays, and must unlock the number, since round 1 is taken. Nothing is lost, but each of her ballots takes so long.
fn pay_with_ballots_delayed(delay: Duration) {
    let is_ballot = |from: Address, message: &Message| {
        from == handset(ANN)
            && matches!(message, Message::Submit { submission } if submission.batch.round > 0)
    };
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    crate::bypasses::inquire(&mut exchange, 0, 1);
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, BEN, 20);
    let (mut queue, mut looked) = (VecDeque::new(), 0);
    for _ in 0..2 * 360 {
        exchange.lose(move |from, _, message| is_ballot(from, message));
        exchange.wait_s(10);
        let ballots = exchange.said[looked..].iter().filter(|(from, _, it)| is_ballot(*from, it));
        queue.extend(ballots.map(|said| (exchange.now + delay, said.clone())));
        exchange.heal();
        while let Some((_, (from, to, ballot))) = queue.pop_front_if(|(due, _)| *due <= exchange.now) {
            exchange.say(from, to, ballot);
        }
        exchange.wait_s(0);
        looked = exchange.said.len();
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert_eq!(last_round(&exchange), Some(2), "with no rival, one round is enough");
}

#[test]
fn a_ballot_that_takes_ten_seconds_settles_the_number() {
    pay_with_ballots_delayed(Duration::from_secs(10));
}

#[test]
fn a_payer_does_not_void_their_own_ballot_when_it_takes_a_quarter_of_an_hour() {
    pay_with_ballots_delayed(Duration::from_secs(900));
}
