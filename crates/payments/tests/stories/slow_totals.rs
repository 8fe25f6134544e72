//! Checks while the way between two wards is a queue of an hour.

use harrow_base::Duration;

use harrow_payments::message::{AskCheck, Draft, Message, Nonce, Request, Try};
use harrow_payments::wallet::Outcome;

use crate::exchange::*;
use crate::kinds::*;

/// Restarts Ann's handset, and for a day holds the other ward's totals back for so long. Returns the questions between the wards.
fn restart_behind_a_queue(exchange: &mut Exchange, delay: Duration) -> usize {
    let mut queue = std::collections::VecDeque::new();
    exchange.switch_on(handset(ANN));
    // That takes fresh totals.
    exchange.open_sale(ANN);
    let mut looked = exchange.said.len();
    for _ in 0..24 * 60 {
        exchange.lose(|_, _, message| shows_totals(message));
        exchange.wait_s(60);
        let answers = exchange.said[looked..].iter().filter(|(.., it)| shows_totals(it));
        queue.extend(answers.map(|answer| (exchange.now + delay, answer.clone())));
        exchange.heal();
        while let Some((_, (from, to, answer))) = queue.pop_front_if(|(due, _)| *due <= exchange.now) {
            exchange.say(from, to, answer);
        }
        exchange.wait_s(0);
        looked = exchange.said.len();
        // A neighbour, too, has restarted and is asking.
        if (exchange.now.as_secs() / 60).is_multiple_of(20) && !has_fresh_totals(exchange) {
            exchange.switch_on(handset(BEN));
        }
    }
    exchange.said.iter().filter(|(.., it)| asks_fresh_totals(it)).count()
}

/// Those of the founding are older than Ann's payment.
fn has_fresh_totals(exchange: &mut Exchange) -> bool {
    exchange.wallet(ANN).balance_checked_at(ANN)
        > Some(exchange.payments(ANN)[0].keyed_at + Duration::from_secs(60))
}

fn after_a_payment() -> Exchange {
    let mut exchange = Exchange::with_neighbours(150);
    exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(300);
    exchange
}

#[test]
fn another_wards_answer_counts_when_it_takes_a_minute() {
    let mut exchange = after_a_payment();
    let questions = restart_behind_a_queue(&mut exchange, Duration::from_secs(60));
    assert!(has_fresh_totals(&mut exchange), "after {questions} questions");
}

#[test]
fn another_wards_answer_counts_when_it_takes_an_hour() {
    let mut exchange = after_a_payment();
    let questions = restart_behind_a_queue(&mut exchange, Duration::from_secs(3600));
    assert!(has_fresh_totals(&mut exchange), "after {questions} questions");
}

#[test]
fn a_question_that_was_lost_does_not_keep_a_later_start_unchecked() {
    for hours in [12, 24] {
        let mut exchange = after_a_payment();
        exchange.lose(move |_, _, message| asks_fresh_totals(message));
        exchange.switch_on(handset(ANN));
        for _ in 0..hours {
            exchange.wait_s(3600);
            assert!(!has_fresh_totals(&mut exchange));
        }
        exchange.heal();
        exchange.switch_on(handset(ANN));
        exchange.wait_s(5 * 3600);
        assert!(has_fresh_totals(&mut exchange));
    }
}

/// Every seat is asked, and no answer comes from the other ward.
#[test]
fn a_refresh_that_fails_is_not_made_again_by_every_seat_at_once() {
    let mut exchange = Exchange::with_neighbours(150);
    exchange.lose(|_, _, it| shows_totals(it));
    let ward = exchange.charter.member(ANN).ward;
    for (nonce, seat) in (0..).zip(exchange.witnesses(ANN)) {
        let ask = AskCheck {
            member: ANN,
            nonce: Nonce(nonce),
            age_max_s: Some(0),
            needs_fresh: true,
            is_for_one_seat: true,
        };
        exchange.wait_s(u64::from(nonce == 0) * 60);
        exchange.say(
            handset(ANN),
            seat,
            Message::Ask { ward, request: Request::Check(ask), attempt: Try::default() },
        );
    }
    let challenges = |exchange: &Exchange| {
        exchange
            .said
            .iter()
            .filter(|(.., it)| matches!(it, Message::Signed { draft: Draft::Challenge(_), .. }))
            .count()
    };
    for most in 1..=3 {
        exchange.wait_s(if most == 1 { 500 } else { 600 });
        assert!((1..=most).contains(&challenges(&exchange)), "{} refreshes", challenges(&exchange));
    }
}

/// Each question has five seats of the other ward sign several frames of totals, ahead of all that waits in the jam.
#[test]
fn in_a_jam_a_ward_whose_totals_do_not_come_is_seldom_asked_again() {
    let mut exchange = Exchange::with_neighbours(1200);
    exchange.is_jammed = true;
    exchange.lose(|_, _, it| shows_totals(it));
    exchange.wait_s(300);
    let requests = [ANN, BEN, CAT].map(|payer| {
        exchange.switch_on(handset(payer));
        exchange.pay(payer, VENDOR, LIMIT + 1)
    });
    exchange.wait_s(6 * 3600);
    let questions = exchange.said.iter().filter(|(.., it)| asks_fresh_totals(it)).count();
    // One in 20 minutes, and as many from each of the two seats that a challenge may leave out.
    assert!((1..=3 * 18).contains(&questions), "{questions} questions in six hours");

    exchange.heal();
    exchange.wait_s(4 * 3600);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Outcome::Refused); 3], "the jam goes on");
}

/// No batch has yet told the ward that its market is on. Anyone can claim a market day, so the refresh is only put off.
#[test]
fn an_urgent_check_as_the_market_opens_starts_no_refresh_for_twenty_minutes() {
    let mut exchange = after_a_payment();
    exchange.is_market_day = true;
    exchange.switch_on(handset(ANN));
    let request = exchange.pay(ANN, VENDOR, LIMIT + 1);
    exchange.wait_s(1140);
    assert!(!exchange.said.iter().any(|(.., it)| asks_fresh_totals(it)));
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), Some(Outcome::Refused));
}

fn is_between_wards(message: &Message) -> bool {
    matches!(message, Message::Ask { request: Request::Totals(_) | Request::Poll(_), .. })
        || shows_totals(message)
}

/// So what a ward's polls cost goes by its trade, and not by the number of wards.
#[test]
fn wards_that_have_not_traded_since_their_totals_agreed_say_nothing_to_each_other() {
    let mut exchange = after_a_payment();
    exchange.wait_s(6 * 3600);
    assert!(exchange.said.iter().any(|(.., it)| shows_totals(it)));
    exchange.said.clear();
    exchange.wait_s(2 * 86_400);
    assert!(!exchange.said.iter().any(|(.., it)| is_between_wards(it)));

    exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(2 * 3600);
    assert!(exchange.said.iter().any(|(.., it)| shows_totals(it)));
}

/// Each seat has an hour at which its upkeep no longer waits for idle relays, and some fall within any market.
#[test]
fn totals_wait_for_the_end_of_market_day_but_not_for_ever() {
    let mut exchange = Exchange::with_neighbours(150);
    exchange.is_market_day = true;
    exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(20 * 3600);
    assert!(!exchange.said.iter().any(|(.., it)| is_between_wards(it)));
    exchange.wait_s(10 * 3600);
    assert!(exchange.said.iter().any(|(.., it)| shows_totals(it)));
}

/// After a market an answer is several frames at each of five seats, and a second would queue behind the first.
#[test]
fn among_busy_relays_a_seat_asks_for_totals_again_only_after_ten_minutes() {
    let mut exchange = after_a_payment();
    exchange.scarcity_at_home = 0.6;
    exchange.said.clear();
    exchange.lose(|_, _, it| shows_totals(it));
    let began = exchange.now;
    exchange.pay(ANN, VENDOR, LIMIT + 1);
    exchange.wait_s(590 - exchange.now.since(began).as_secs());
    let askers = Vec::from_iter(exchange.said.iter().filter(|(.., it)| asks_fresh_totals(it)).map(|it| it.0));
    assert_eq!(std::collections::BTreeSet::from_iter(&askers).len(), askers.len().max(1));
}
