//! What a handset spares the relays while they are short of airtime, or while there is word of a jam further off.

use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_payments::message::{Message, Request};
use harrow_payments::wallet::{Outcome, PaidFor};

use crate::closing_the_books::trade;
use crate::exchange::*;
use crate::kinds::*;
use crate::market::announce;
use crate::restarting_handsets::first_disk;

const HOUR: u64 = 3600;

fn count_said(exchange: &Exchange, since: usize, is_meant: impl Fn(&Message) -> bool) -> usize {
    exchange.said[since..].iter().filter(|(from, _, it)| *from == handset(ANN) && is_meant(it)).count()
}

/// Ann pays while nothing reaches the vendor for an hour.
fn pay_into_a_jam() -> (Exchange, harrow_base::RequestId) {
    let mut exchange = Exchange::new();
    exchange.is_jammed = true;
    exchange.lose(|_, to, _| to.handset() == handset(VENDOR).handset());
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(HOUR);
    exchange.heal();
    (exchange, request)
}

#[test]
fn a_payer_does_not_ask_again_for_a_receipt_until_the_jam_has_cleared() {
    let (mut exchange, request) = pay_into_a_jam();
    let since = exchange.said.len();
    exchange.wait_s(8 * HOUR);
    let is_try = |it: &Message| matches!(it, Message::WantReceipt { .. } | Message::Show { .. });
    assert_eq!(count_said(&exchange, since, is_try), 0);

    exchange.is_jammed = false;
    exchange.wait_s(HOUR / 2);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn word_of_a_jam_that_never_ends_only_delays_a_payment() {
    let (mut exchange, request) = pay_into_a_jam();
    exchange.wait_s(12 * HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn a_pending_payment_that_the_history_shows_as_made_does_not_wait_out_a_jam() {
    let (mut exchange, request, backup) = crate::history::backup_older_than_the_books();
    exchange.is_jammed = true;
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(HOUR / 2);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn among_queueing_relays_a_handset_asks_three_witnesses_at_a_time_for_its_history() {
    let mut exchange = Exchange::new();
    exchange.scarcity_at_home = 0.9;
    let silent = exchange.witnesses(ANN)[..4].to_vec();
    exchange.lose(move |from, to, it| {
        silent.contains(&from) && to == handset(ANN) && matches!(it, Message::History { .. })
    });
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, VENDOR, 20);
    for _ in 0..4 * 60 {
        let since = exchange.said.len();
        exchange.wait_s(60);
        let is_repeat =
            |it: &Message| matches!(it, Message::AskHistory { attempt, .. } if attempt.number > 0);
        assert!(count_said(&exchange, since, is_repeat) <= 3);
    }
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn in_a_jam_a_blank_handset_comes_to_ask_for_its_history_once_an_hour() {
    let mut exchange = Exchange::new();
    exchange.is_jammed = true;
    exchange.lose(|_, to, _| to == handset(ANN));
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(2 * HOUR);
    let since = exchange.said.len();
    exchange.wait_s(6 * HOUR);
    let questions = count_said(&exchange, since, |it| matches!(it, Message::AskHistory { .. }));
    assert!((1..=7 * 6).contains(&questions), "{questions} questions to seven witnesses");
    exchange.heal();
    exchange.wait_s(2 * HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn a_restarted_handset_checks_its_disk_after_the_jam() {
    let mut exchange = Exchange::with_neighbours(150);
    exchange.wait_s(HOUR);
    exchange.is_jammed = true;
    exchange.switch_on(handset(ANN));
    let since = exchange.said.len();
    exchange.wait_s(3 * HOUR);
    assert_eq!(count_said(&exchange, since, asks_check), 0);

    exchange.is_jammed = false;
    exchange.wait_s(2 * HOUR);
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
}

/// Ann's handset is put back to a disk that lacks her payment, and she pays nothing more. Her questions are lost for a while.
fn old_disk_among_busy_relays(disk: Disk, lost_for_s: u64) -> Exchange {
    let mut exchange = Exchange::with_neighbours(75);
    exchange.pay(ANN, BEN, 800);
    exchange.wait_s(HOUR);
    exchange.scarcity_at_home = 0.6;
    exchange.lose(move |_, _, it| asks_check(it) && lost_for_s > 0);
    exchange.restart_from(handset(ANN), disk);
    exchange.wait_s(lost_for_s);
    exchange.heal();
    exchange
}

#[test]
fn an_old_disk_catches_up_though_the_relays_are_never_idle() {
    let mut exchange = old_disk_among_busy_relays(first_disk(ANN), HOUR);
    exchange.wait_s(HOUR);
    assert_eq!((exchange.balance(ANN), exchange.is_balance_checked(handset(ANN), ANN)), (-800, true));
}

/// As at the end of `hamlet-rush`, which allows that long.
#[test]
fn and_does_so_within_two_hours_whether_or_not_its_rollback_is_noticed() {
    for disk in [first_disk(ANN), noticed(first_disk(ANN))] {
        let mut exchange = old_disk_among_busy_relays(disk, 0);
        exchange.wait_s(2 * HOUR);
        assert_eq!(exchange.balance(ANN), -800, "the unchecked balance is still the old one");
    }
}

#[test]
fn in_a_jam_a_payment_that_waits_for_a_check_asks_for_it_ever_more_seldom() {
    let mut exchange = Exchange::with_neighbours(150);
    (exchange.is_jammed, exchange.scarcity_at_home) = (true, 0.6);
    exchange.lose(|_, _, it| asks_check(it));
    exchange.restart_from(handset(ANN), first_disk(ANN));
    let request = exchange.pay(ANN, BEN, LIMIT + 1);
    exchange.wait_s(HOUR);
    let questions = count_said(&exchange, 0, asks_check);
    exchange.said.clear();
    exchange.wait_s(HOUR);
    assert!(questions <= 2 * 5 && count_said(&exchange, 0, asks_check) < questions, "{questions}");

    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Refused));
}

#[test]
fn in_a_jam_the_late_nudges_of_seven_seats_draw_one_certificate() {
    let mut exchange = Exchange::new();
    let shown_for_nudges = |exchange: &mut Exchange| {
        let since = exchange.said.len();
        for witness in exchange.witnesses(ANN) {
            exchange.say(witness, handset(ANN), Message::Nudge { payer: ANN, seq: 0 });
            exchange.wait_s(HOUR / 2);
        }
        count_said(exchange, since, |it| matches!(it, Message::Show { .. }))
    };
    exchange.is_jammed = true;
    for _ in 0..2 {
        exchange.pay(ANN, BEN, 20);
        exchange.wait_s(60);
        assert_eq!(shown_for_nudges(&mut exchange), 1);
    }
    exchange.wait_s(9 * HOUR);
    assert_eq!(shown_for_nudges(&mut exchange), 1);
    exchange.is_jammed = false;
    assert_eq!(shown_for_nudges(&mut exchange), 7);
}

#[test]
fn behind_queues_a_payer_shows_the_certificate_once_and_then_asks() {
    let mut exchange = Exchange::new();
    exchange.scarcity_at_home = 0.9;
    exchange.lose(|_, _, it| matches!(it, Message::Receipt { .. }));
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(HOUR);
    assert_eq!(count_said(&exchange, 0, |it| matches!(it, Message::Show { .. })), 1);

    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn a_payer_who_has_waited_out_a_backlog_tries_again_soon_after_it_clears() {
    let mut exchange = Exchange::new();
    exchange.scarcity_at_home = 1.1;
    exchange.lose(|_, to, _| to.handset() == handset(BEN).handset());
    let request = exchange.pay(ANN, BEN, 20);
    exchange.wait_s(6 * HOUR);
    let since = exchange.said.len();
    while count_said(&exchange, since, |it| matches!(it, Message::WantReceipt { .. })) == 0 {
        exchange.wait_s(60);
    }
    exchange.heal();
    exchange.scarcity_at_home = 0.0;
    exchange.wait_s(HOUR / 2);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

fn count_seals(exchange: &Exchange) -> usize {
    exchange
        .said
        .iter()
        .filter(|(_, to, it)| to.handset().is_some() && matches!(it, Message::Seal { .. }))
        .count()
}

/// Ann keys these in while no order reaches the ward. Each is within her limit, but not all together.
fn queue_up(exchange: &mut Exchange, amounts: [u64; 4]) -> [harrow_base::RequestId; 4] {
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    amounts.map(|amount| exchange.pay(ANN, BEN, amount))
}

#[test]
fn refusals_and_releases_share_the_tour_of_the_payments_around_them() {
    use Outcome::{Completed, Refused, Released};
    let mut exchange = Exchange::new();
    let requests = queue_up(&mut exchange, [LIMIT - 1, 2, 1, 1]);
    exchange.release(ANN, requests[2]);
    exchange.wait_s(300);
    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Completed, Refused, Released, Completed].map(Some));
    assert_eq!(count_seals(&exchange), 1);
}

#[test]
fn a_refusal_in_a_chain_lapses_with_the_payment_that_it_allowed_for() {
    use Outcome::{Completed, Refused, Released};
    let mut exchange = Exchange::new();
    let requests = queue_up(&mut exchange, [LIMIT, LIMIT, 1, 1]);
    exchange.wait_s(300);
    exchange.release(ANN, requests[0]);
    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Released, Completed, Refused, Refused].map(Some));
}

#[test]
fn a_payment_is_not_refused_for_what_the_member_is_paying_to_themselves() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, _| true);
    let [_, request] = [ANN, BEN].map(|payee| exchange.pay(ANN, payee, LIMIT));
    exchange.wait_s(300);
    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

#[test]
fn a_guest_and_the_members_own_handset_take_turns_without_an_inquiry() {
    let mut exchange = Exchange::new();
    exchange.switch_on(GUEST);
    for (device, payee) in [(GUEST, BEN), (handset(ANN), CAT), (GUEST, BEN)] {
        let request = exchange.pay_from(device, ANN, payee, 20);
        exchange.wait_s(HOUR);
        assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
    }
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Open { .. })));
}

#[test]
fn a_replacement_that_restarts_with_a_queue_reads_first_only_once() {
    let mut exchange = Exchange::new();
    exchange.restart_from(handset(ANN), harrow_base::disk::Disk::new());
    let requests = queue_up(&mut exchange, [1, 2, 3, 4]);
    exchange.switch_on(handset(ANN));
    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Outcome::Completed); 4]);
    assert_eq!(count_said(&exchange, 0, |it| matches!(it, Message::Open { opening } if opening.seq > 0)), 0);
}

#[test]
fn a_ballot_that_is_kept_waiting_is_mostly_sent_again_without_an_inquiry() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    let request = exchange.pay(ANN, BEN, 20);
    exchange.release(ANN, request);
    exchange.wait_s(2 * HOUR);
    let inquiries = count_said(&exchange, 0, |it| matches!(it, Message::Open { .. }));
    let sendings = count_said(&exchange, 0, |it| matches!(it, Message::Submit { .. }));
    assert!(inquiries * 5 <= sendings, "{inquiries} inquiries for {sendings} sendings");

    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Released));
}

/// Neighbours who finish their payments from home make batches as large as a market's, but no payee is there to hear.
#[test]
fn a_certificate_that_was_called_out_in_a_village_is_shown_to_its_payee_unasked() {
    let mut exchange = Exchange::with_neighbours(20);
    exchange.lose(|_, _, message| matches!(message, Message::Cry { .. }));
    announce(&mut exchange, VENDOR, 8);
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
    let questions = count_said(&exchange, 0, |it| matches!(it, Message::WantReceipt { .. }));
    assert_eq!(questions, 0, "behind a jam, each takes hours there and hours back");
}

#[test]
fn such_a_certificate_waits_its_turn_in_a_jam_with_one_question_behind_it() {
    let mut exchange = Exchange::with_neighbours(20);
    exchange.is_jammed = true;
    exchange.lose(|_, to, _| to == handset(VENDOR));
    announce(&mut exchange, VENDOR, 8);
    exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(8 * HOUR);
    assert_eq!(count_said(&exchange, 0, |it| matches!(it, Message::Show { .. })), 1);
    assert_eq!(count_said(&exchange, 0, |it| matches!(it, Message::WantReceipt { .. })), 1);
}

#[test]
fn and_is_asked_after_as_soon_as_the_jam_has_gone() {
    let mut exchange = Exchange::with_neighbours(20);
    exchange.is_jammed = true;
    exchange.lose(|_, to, _| to == handset(VENDOR));
    announce(&mut exchange, VENDOR, 8);
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(900);
    exchange.is_jammed = false;
    exchange.heal();
    exchange.wait_s(1200);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

/// The sizes of the batches in which four neighbours' payments leave, once they have been stuck for an hour.
fn batches_of_left_overs(is_jammed: bool) -> Vec<usize> {
    let mut exchange = Exchange::with_market(150);
    (exchange.is_jammed, exchange.scarcity_at_home) = (is_jammed, 0.9);
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    let requests = [ANN, BEN, CAT, DAN].map(|payer| {
        exchange.wait_s(400);
        exchange.pay(payer, VENDOR, 20)
    });
    exchange.wait_s(HOUR);
    let since = exchange.said.len();
    exchange.wait_s(2 * HOUR);
    let size = |(.., it): &(_, _, Message)| match it {
        Message::Submit { submission } => Some(submission.batch.orders.len()),
        _ => None,
    };
    let sizes = exchange.said[since..].iter().filter_map(size).collect();
    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Outcome::Completed); 4]);
    sizes
}

#[test]
fn in_a_jam_neighbours_send_what_is_left_over_in_one_batch_each_forty_minutes() {
    assert_eq!(batches_of_left_overs(true), [4; 3]);
    assert!(batches_of_left_overs(false).len() > 4);
}

#[test]
fn in_a_jam_neighbours_who_missed_their_certificates_are_told_of_them() {
    let mut exchange = Exchange::with_market(150);
    (exchange.is_jammed, exchange.scarcity_at_home) = (true, 0.9);
    exchange.lose(|_, to, _| to.handset().is_some() || to == Address::Nearby);
    let requests = [ANN, BEN].map(|payer| exchange.pay(payer, VENDOR, 20));
    exchange.wait_s(HOUR / 2);
    exchange.heal();
    exchange.wait_s(2 * HOUR);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Outcome::Completed); 2]);
}

#[test]
fn in_a_jam_an_old_backup_does_not_wait_for_an_appointment_at_each_step_of_its_walk() {
    let mut exchange = Exchange::with_market(150);
    exchange.is_held_wanted = Some(true);
    for _ in 0..8 {
        exchange.pay(ANN, BEN, 1);
        exchange.wait_s(300);
    }
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.is_jammed = true;
    exchange.lose(|_, _, _| true);
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(HOUR / 2);
    exchange.heal();
    exchange.wait_s(2 * HOUR);
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
    exchange.assert_asked_about(&[]);
}

/// Marked orders have appointments of their own wherever a market can be heard, and the two need never coincide.
#[test]
fn in_a_jam_a_marked_order_leaves_from_a_home_in_earshot_of_a_market() {
    let mut exchange = Exchange::with_market(150);
    (exchange.is_jammed, exchange.scarcity_at_home) = (true, 0.9);
    exchange.restart_from(handset(ANN), first_disk(ANN));
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    let request = exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(HOUR / 2);
    exchange.heal();
    for _ in 0..2 * HOUR / 120 {
        announce(&mut exchange, VENDOR, 8);
        exchange.wait_s(120);
    }
    assert_eq!(exchange.outcome(request), Some(Outcome::Completed));
}

/// How many of twelve payments that were stuck for an hour are made within so long, while the relays are idle.
fn made_under_a_false_jam(seconds: u64) -> usize {
    let mut exchange = Exchange::with_market(150);
    exchange.is_jammed = true;
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    let requests = [(); 12].map(|()| exchange.pay(ANN, VENDOR, 20));
    exchange.wait_s(HOUR);
    exchange.heal();
    exchange.wait_s(seconds);
    requests.into_iter().filter(|&it| exchange.outcome(it) == Some(Outcome::Completed)).count()
}

#[test]
fn a_false_claim_of_a_jam_only_delays_a_backlogged_payer() {
    assert_eq!(made_under_a_false_jam(2 * HOUR), 12);
}

#[test]
fn a_false_claim_of_a_jam_holds_a_backlogged_payer_for_one_slot_at_most() {
    assert_eq!(made_under_a_false_jam(HOUR * 2 / 3), 12);
}

#[test]
fn a_restarted_handset_puts_its_check_off_until_the_market_has_ended() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(600);
    exchange.said.clear();
    exchange.is_market_day = true;
    exchange.switch_on(handset(ANN));
    exchange.wait_s(1800);
    assert!(!exchange.said.iter().any(|(.., it)| crate::kinds::asks_check(it)));
    exchange.is_market_day = false;
    exchange.wait_s(600);
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
}

#[test]
fn a_backfill_that_has_given_up_waiting_for_a_jam_is_seldom_asked_for_again_until_that_clears() {
    let is_backfill = |it: &Message| matches!(it, Message::Ask { request: Request::Listing(_), .. });
    let mut exchange = Exchange::with_neighbours(150);
    exchange.switch_off(handset(VENDOR));
    exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(600);
    exchange.switch_off(handset(ANN));
    exchange.lose(move |_, _, it| is_backfill(it));
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(HOUR);
    exchange.is_jammed = true;
    exchange.said.clear();
    exchange.wait_s(12 * HOUR);
    let questions = exchange.said.iter().filter(|(.., it)| is_backfill(it)).count();
    assert!((1..=5).contains(&questions), "{questions} questions");

    exchange.heal();
    exchange.is_jammed = false;
    exchange.wait_s(HOUR);
    assert_eq!(exchange.takings(VENDOR).len(), 1);
}

#[test]
fn in_a_jam_a_ward_tries_for_a_checkpoint_only_after_twelve_hours_and_at_once_afterwards() {
    let mut exchange = Exchange::new();
    exchange.is_jammed = true;
    exchange.lose(|_, _, it| drafts_checkpoint(it));
    [ANN, BEN].into_iter().for_each(|payer| trade(&mut exchange, payer, VENDOR));
    exchange.wait_s(HOUR);
    let tries_in = |exchange: &mut Exchange, seconds| {
        exchange.said.clear();
        exchange.wait_s(seconds);
        exchange.said.iter().filter(|(.., it)| drafts_checkpoint(it)).count()
    };
    // The trade has taken 100 minutes. So these are the hours up to 11:40 and 13:40 of the jam, and to 23:40 and 25:40.
    for quiet_hours in [9, 10] {
        assert_eq!(tries_in(&mut exchange, quiet_hours * HOUR), 0);
        let tries = tries_in(&mut exchange, 2 * HOUR);
        assert!((1..=7).contains(&tries), "{tries} tries");
    }
    exchange.is_jammed = false;
    assert!(tries_in(&mut exchange, 600) > 0);
}

/// An answer counts only for the query that it was given to, so not every new request may change that.
#[test]
fn a_recovered_handset_catches_up_though_payments_are_keyed_in_faster_than_its_ward_answers() {
    let is_answer = |it: &Message| matches!(it, Message::History { .. });
    let mut exchange = Exchange::new();
    exchange.lose(move |_, _, it| is_answer(it));
    exchange.restart_from(handset(ANN), Disk::new());
    let first = exchange.pay(ANN, BEN, 1);
    for sum in 2..8 {
        exchange.lose(move |_, _, it| is_answer(it));
        exchange.wait_s(300);
        let late = Vec::from_iter(exchange.said.drain(..).filter(|(.., it)| is_answer(it)));
        assert!(!late.is_empty() || exchange.outcome(first).is_some());
        exchange.pay(ANN, VENDOR, sum);
        exchange.heal();
        late.into_iter().for_each(|(from, to, answer)| exchange.say(from, to, answer));
        exchange.wait_s(0);
        exchange.said.clear();
    }
    assert_eq!(exchange.outcome(first), Some(Outcome::Completed), "it has yet to read its history");
}

/// Ann's recovered handset has asked for its history twice, with no answer, and will skip a payment to Cat.
fn with_a_standing_question() -> Exchange {
    let mut exchange = Exchange::new();
    for payee in [DAN, CAT, DAN, DAN, DAN] {
        exchange.pay(ANN, payee, 7);
        exchange.wait_s(120);
    }
    exchange.lose(|_, _, it| matches!(it, Message::History { .. }));
    exchange.restart_from(handset(ANN), Disk::new());
    for sum in [1, 2] {
        exchange.pay(ANN, BEN, sum);
        exchange.wait_s(60);
    }
    exchange
}

#[test]
fn a_request_that_came_too_late_for_the_question_is_still_held_for_a_skipped_payment_to_its_payee() {
    let mut exchange = with_a_standing_question();
    let [to_cat, to_vendor] = [CAT, VENDOR].map(|payee| exchange.pay(ANN, payee, 3));
    exchange.heal();
    exchange.wait_s(HOUR);
    assert_eq!(exchange.held_on(handset(ANN)), [to_cat]);
    assert_eq!(exchange.outcome(to_vendor), Some(Outcome::Completed));
}

#[test]
fn and_is_not_paid_again_if_a_copy_of_the_disk_has_paid_it() {
    let mut exchange = with_a_standing_question();
    let request = exchange.pay(ANN, VENDOR, 3);
    let original = exchange.set_aside(ANN);
    exchange.heal();
    exchange.switch_on(handset(ANN));
    exchange.wait_s(HOUR);
    trade(&mut exchange, ANN, DAN);
    exchange.bring_back(original);
    exchange.wait_s(HOUR);
    let listed = exchange.payments(ANN).into_iter().find(|it| it.request == request).unwrap();
    assert_eq!((listed.outcome, exchange.takings(VENDOR).len()), (Some(Outcome::Completed), 1));
}

/// Each payment for a sale is first sought among the numbers that were skipped.
#[test]
fn steady_keying_does_not_void_the_answers_to_that_search_either() {
    let mut exchange = with_a_standing_question();
    exchange.heal();
    exchange.wait_s(240);
    let is_answer = |it: &Message| matches!(it, Message::History { .. });
    let buy = |exchange: &mut Exchange| {
        let sale = PaidFor::Sale(exchange.open_sale(VENDOR).1);
        exchange.key_in(handset(ANN), purchase(ANN, VENDOR, 450, sale)).unwrap()
    };
    exchange.lose(move |_, _, it| is_answer(it));
    let first = buy(&mut exchange);
    for _ in 0..6 {
        exchange.said.clear();
        exchange.wait_s(60);
        let late = Vec::from_iter(exchange.said.drain(..).filter(|(.., it)| is_answer(it)));
        buy(&mut exchange);
        exchange.heal();
        late.into_iter().for_each(|(from, to, answer)| exchange.say(from, to, answer));
        exchange.wait_s(0);
        exchange.lose(move |_, _, it| is_answer(it));
    }
    assert_eq!(exchange.outcome(first), Some(Outcome::Completed));
}
