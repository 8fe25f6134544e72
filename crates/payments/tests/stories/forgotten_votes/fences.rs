//! A vote is lost before the fifth is cast. No seat adds to a batch from before a wipe, and no liar can halt a ward by that.

use harrow_ledger::witness::doubt_seats;

use super::old_images::count_voters;
use super::*;

/// What a seat comes back on, given an old image.
type Loss = fn(Disk) -> Disk;

const WIPED: Loss = |_| Disk::new();
const MARKED: Loss = |mut image| doubt_seats(&mut image).map(|_| image).unwrap();
const UNNOTICED: Loss = |image| image;

/// The cheat asks each seat alone. Returns how many then hold a vote for that order.
fn vote_apart(exchange: &mut Exchange, submission: &Submission, seats: &[usize]) -> usize {
    let witnesses = Vec::from_iter(seats.iter().map(|&seat| exchange.witnesses(ANN)[seat]));
    exchange.lose(|from, _, it| from != GUEST && !is_word(it));
    for &witness in &witnesses {
        exchange.submit_stubbornly(GUEST, witness, submission.clone());
        exchange.wait_s(1);
    }
    exchange.lose(|_, _, _| true);
    exchange.wait_s(600);
    chains::only_catch_up(exchange);
    let vote = (0, submission.batch.orders[0]);
    witnesses.iter().filter(|it| open_votes(&exchange.disks[it]).unwrap().contains(&vote)).count()
}

/// The first five seats certify a rival.
fn pay_cat(exchange: &mut Exchange) {
    let (witnesses, rival) = (exchange.witnesses(ANN), submission(exchange, order(ANN, 0, CAT, LIMIT), ANN));
    submit_among(exchange, &witnesses[..5], &rival);
    assert_eq!(exchange.audit().balances[&CAT], i128::from(LIMIT), "the five must go on paying");
}

/// The five see three losses in turn with two relays dead, and the two see a slow tour.
fn lose_each_vote_before_the_next(loss: Loss) {
    let mut exchange = exchange();
    let (witnesses, images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let (first, mut votes) = (submission(&exchange, order(ANN, 0, BEN, LIMIT), ANN), 0);
    let away = [5, 6].map(|seat| exchange.pause(witnesses[seat]));
    for (seat, witness) in witnesses[..3].iter().enumerate() {
        votes += vote_apart(&mut exchange, &first, &[seat]);
        exchange.restart_from(*witness, loss(images[witness].clone()));
        exchange.wait_s(600);
    }
    pay_cat(&mut exchange);
    away.into_iter().for_each(|it| exchange.resume(it));
    votes += vote_apart(&mut exchange, &first, &[5, 6]);
    assert!(votes < 5, "two orders have five votes");
    assert_eq!(votes, 3);
}

/// The four see a slow batch and one loss. Then the five see two more, with two relays dead.
fn lose_only_the_first_vote_early(loss: Loss) {
    let mut exchange = exchange();
    exchange.switch_off(handset(BEN));
    let (witnesses, images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let first = submission(&exchange, order(ANN, 0, BEN, LIMIT), ANN);
    let put_back = |exchange: &mut Exchange, seats: &[Address]| {
        seats.iter().for_each(|it| exchange.restart_from(*it, loss(images[it].clone())));
        exchange.wait_s(600);
    };
    let mut votes = vote_apart(&mut exchange, &first, &[0]);
    put_back(&mut exchange, &witnesses[..1]);
    votes += vote_apart(&mut exchange, &first, &[1, 2, 5, 6]);
    kill(&mut exchange, &[5, 6]);
    put_back(&mut exchange, &witnesses[1..3]);
    pay_cat(&mut exchange);
    assert!(votes < 5, "two orders have five votes");
    assert_eq!(votes, 1);
}

#[test]
fn no_order_gets_five_votes_of_which_each_was_wiped_before_the_next() {
    [WIPED, MARKED].into_iter().for_each(lose_each_vote_before_the_next);
}

#[test]
fn no_order_gets_five_votes_of_which_only_the_first_was_wiped_before_the_fifth() {
    [WIPED, MARKED].into_iter().for_each(lose_only_the_first_vote_early);
}

#[test]
#[should_panic(expected = "two orders have five votes")]
fn three_that_are_put_back_with_no_mark_keep_to_votes_that_each_lost_before_the_next() {
    lose_each_vote_before_the_next(UNNOTICED);
}

#[test]
#[should_panic(expected = "two orders have five votes")]
fn three_that_are_put_back_with_no_mark_keep_to_votes_of_which_only_the_first_was_lost_early() {
    lose_only_the_first_vote_early(UNNOTICED);
}

#[test]
fn a_seat_with_no_date_casts_no_vote() {
    for has_date in [false, true] {
        let mut exchange = exchange();
        exchange.timeless = Some(exchange.witnesses(ANN)[0]).filter(|_| !has_date);
        let first = submission(&exchange, order(ANN, 0, BEN, 1), ANN);
        vote_apart(&mut exchange, &first, &[0]);
        assert_eq!(count_voters(&exchange), usize::from(has_date));
    }
}

#[test]
fn a_wiped_seat_adds_no_vote_to_a_batch_that_was_stamped_ahead_of_its_start() {
    let mut exchange = exchange();
    let mut first = submission(&exchange, order(ANN, 0, BEN, 1), ANN);
    first.batch.stamp = Stamp::at(exchange.now + Duration::from_secs(100));
    wipe(&mut exchange, &[0]);
    exchange.wait_s(600);
    assert_eq!(vote_apart(&mut exchange, &first, &[0]), 0);
}

/// Returns how many of Ann's payments, one in ten minutes for two hours, were completed before the next.
fn prompt_payments(exchange: &mut Exchange, each_minute: impl Fn(&mut Exchange)) -> usize {
    let is_prompt = |_: &u32| {
        let request = exchange.pay(ANN, BEN, 1);
        for _ in 0..10 {
            each_minute(exchange);
            exchange.wait_s(60);
        }
        exchange.outcome(request) == Some(Completed)
    };
    (0..12).filter(is_prompt).count()
}

#[test]
fn two_seats_that_are_wiped_every_minute_do_not_halt_their_ward_and_return_once_that_ends() {
    let mut exchange = Exchange::new();
    assert!(prompt_payments(&mut exchange, |it| wipe(it, &[5, 6])) >= 11);
    let wiped = exchange.witnesses(ANN)[6];
    assert!(!exchange.is_awake(wiped), "it has woken on peers that put up no fence");
    exchange.wait_s(5 * 3600);
    assert!(exchange.is_awake(wiped));
}

#[test]
fn a_wiped_seat_that_cannot_wake_pauses_its_ward_only_once() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, it| matches!(it, Message::Compared { .. }));
    wipe(&mut exchange, &[6]);
    exchange.wait_s(130);
    for _ in 0..60 {
        let request = exchange.pay(ANN, BEN, 1);
        exchange.wait_s(60);
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
    exchange.heal();
    exchange.wait_s(900);
    assert!(exchange.is_awake(exchange.witnesses(ANN)[6]));
}

#[test]
fn an_image_from_during_an_earlier_wipe_is_fenced_afresh_if_a_mark_shows_it() {
    let mut exchange = exchange();
    let witness = exchange.witnesses(ANN)[0];
    exchange.lose(|_, _, it| matches!(it, Message::Compared { .. }));
    wipe(&mut exchange, &[0]);
    exchange.wait_s(600);
    let image = exchange.disks[&witness].clone();
    exchange.heal();
    exchange.wait_s(3600);
    let first = submission(&exchange, order(ANN, 0, BEN, LIMIT), ANN);
    assert_eq!(vote_apart(&mut exchange, &first, &[0]), 1);
    exchange.restart_from(witness, MARKED(image));
    exchange.wait_s(600);
    assert_eq!(vote_apart(&mut exchange, &first, &[1, 2, 5, 6]), 0);
}

#[test]
fn a_seat_that_is_wiped_once_and_restarts_thrice_before_it_wakes_votes_within_the_hour() {
    let mut exchange = Exchange::new();
    let wiped = exchange.witnesses(ANN)[6];
    exchange.lose(|_, _, it| matches!(it, Message::Compared { .. }));
    wipe(&mut exchange, &[6]);
    for _ in 0..3 {
        exchange.wait_s(600);
        exchange.restart_from(wiped, exchange.disks[&wiped].clone());
    }
    exchange.heal();
    exchange.wait_s(3600);
    assert!(exchange.is_awake(wiped), "its restarts count as wipes");
}
