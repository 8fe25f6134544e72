//! Summaries while the way between two wards is a queue of an hour.

use harrow_base::Duration;
use harrow_payments::message::Message;

use crate::exchange::*;

/// Restarts Ann's handset, and for a day holds each `Paid` back for so long. Returns the questions between the wards.
fn restart_behind_a_queue(exchange: &mut Exchange, delay: Duration) -> usize {
    let mut queue = std::collections::VecDeque::new();
    exchange.switch_on(handset(ANN));
    let mut looked = exchange.said.len();
    for _ in 0..24 * 60 {
        exchange.lose(|_, _, message| matches!(message, Message::Paid { .. }));
        exchange.wait_s(60);
        let answers = exchange.said[looked..].iter().filter(|(.., it)| matches!(it, Message::Paid { .. }));
        queue.extend(answers.map(|answer| (exchange.now + delay, answer.clone())));
        exchange.heal();
        while let Some((_, (from, to, answer))) = queue.pop_front_if(|(due, _)| *due <= exchange.now) {
            exchange.say(from, to, answer);
        }
        exchange.wait_s(0);
        looked = exchange.said.len();
        // A neighbour, too, has restarted and is asking.
        if (exchange.now.as_secs() / 60).is_multiple_of(20) && !exchange.is_balance_checked(handset(ANN), ANN)
        {
            for witness in exchange.witnesses(BEN) {
                let (nonce, unchanged_min) = (harrow_payments::message::Nonce(1), 0);
                let question = Message::AskSummary { member: BEN, nonce, unchanged_min, is_urgent: false };
                exchange.say(handset(BEN), witness, question);
            }
        }
    }
    exchange.said.iter().filter(|(.., it)| matches!(it, Message::AskPaid { .. })).count()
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
    assert!(exchange.is_balance_checked(handset(ANN), ANN), "after {questions} questions");
}

#[test]
fn another_wards_answer_counts_when_it_takes_an_hour() {
    let mut exchange = after_a_payment();
    let questions = restart_behind_a_queue(&mut exchange, Duration::from_secs(3600));
    assert!(exchange.is_balance_checked(handset(ANN), ANN), "after {questions} questions");
}

#[test]
fn a_question_that_was_lost_does_not_keep_a_later_start_unchecked() {
    // A scrub can fall late in the day, and its statements would check the balance. The shorter wait ends before it.
    for hours in [12, 24] {
        let mut exchange = after_a_payment();
        exchange.lose(move |_, _, message| {
            matches!(message, Message::AskPaid { .. })
                || hours > 12 && matches!(message, Message::AskStatement { .. })
        });
        exchange.switch_on(handset(ANN));
        for _ in 0..hours {
            exchange.wait_s(3600);
            assert!(!exchange.is_balance_checked(handset(ANN), ANN));
        }
        exchange.heal();
        exchange.switch_on(handset(ANN));
        exchange.wait_s(5 * 3600);
        assert!(exchange.is_balance_checked(handset(ANN), ANN));
    }
}
