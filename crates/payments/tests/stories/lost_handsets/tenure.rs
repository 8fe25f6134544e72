//! One handset holds an account. Any other stands down once it learns of that, until its member takes the account back.

use harrow_base::disk::Disk;
use harrow_charter::{Tenancy, Tenure};
use harrow_ledger::papers::{Deed, Mark, Order, Reason, Record};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};

use crate::clogging::move_key;
use crate::exchange::*;
use crate::stewards_word;

const DAY_S: u64 = 86_400;

fn tenancy(exchange: &mut Exchange) -> Tenancy {
    exchange.wallet(ANN).tenancy(ANN)
}

fn holds(generation: u32, takeover: u32) -> Tenancy {
    Tenancy::Holds(Tenure { generation, takeover })
}

fn look_at_balance(exchange: &mut Exchange) -> Option<i128> {
    exchange.with_wallet(ANN, |wallet, turn| wallet.note_balance_shown(turn, ANN));
    exchange.wait_s(60);
    exchange.is_balance_checked(handset(ANN), ANN).then(|| exchange.balance(ANN))
}

fn questions(exchange: &Exchange) -> usize {
    exchange.said.iter().filter(|(.., it)| matches!(it, Message::AskHistory { .. })).count()
}

/// Ann has paid 1,000 from a handset that is then lost, and 700 from its replacement. The lost one was never off, and is
/// back in reach. Returns the replacement too.
fn left_on(is_till: bool) -> (Exchange, (Paused, Disk)) {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 1000);
    if is_till {
        exchange.open_sale(ANN);
    }
    exchange.wait_s(300);
    let lost = exchange.set_aside(ANN);
    exchange.settle_from(ANN, Disk::new());
    exchange.pay(ANN, BEN, 700);
    exchange.wait_s(300);
    let replacement = exchange.set_aside(ANN);
    exchange.bring_back(lost);
    (exchange, replacement)
}

fn stood_down() -> (Exchange, (Paused, Disk)) {
    let (mut exchange, replacement) = left_on(false);
    look_at_balance(&mut exchange);
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
    (exchange, replacement)
}

#[test]
fn a_replacement_says_once_that_it_has_passed_an_earlier_ones_takeover() {
    let mut exchange = Exchange::in_use();
    let passed =
        |exchange: &mut Exchange| exchange.with_wallet(ANN, |it, _| it.take_other_takeovers().count());
    for expected in [0, 1] {
        exchange.settle_from(ANN, Disk::new());
        assert_eq!([passed(&mut exchange), passed(&mut exchange)], [expected, 0]);
    }
}

#[test]
fn a_replacement_takes_over_within_minutes_though_it_never_pays_and_is_frozen() {
    let mut exchange = stewards_word::exchange();
    exchange.pay(ANN, BEN, 5);
    exchange.wait_s(300);
    assert_eq!(tenancy(&mut exchange), holds(0, 0));
    stewards_word::amend(&mut exchange, stewards_word::freeze(true), &[]);
    exchange.restart_from(handset(ANN), Disk::new());
    assert_eq!(tenancy(&mut exchange), Tenancy::TakingOver);
    exchange.wait_s(180);
    assert_eq!(tenancy(&mut exchange), holds(0, 2));
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(tenancy(&mut exchange), holds(0, 2));
}

#[test]
fn a_lost_handset_that_was_left_on_does_not_go_on_showing_a_checked_balance() {
    let (mut exchange, _) = left_on(false);
    assert_eq!(look_at_balance(&mut exchange), None);
    assert_eq!((tenancy(&mut exchange), exchange.balance(ANN)), (Tenancy::StoodDown, -1700));
    exchange.switch_on(handset(ANN));
    exchange.wait_s(DAY_S);
    assert_eq!((look_at_balance(&mut exchange), tenancy(&mut exchange)), (None, Tenancy::StoodDown));
}

#[test]
fn a_lost_till_finds_out_within_a_day_unasked_but_not_in_a_rush() {
    let (mut exchange, _) = left_on(true);
    exchange.is_market_day = true;
    exchange.said.clear();
    exchange.wait_s(2 * DAY_S);
    assert_eq!((questions(&exchange), tenancy(&mut exchange)), (0, holds(0, 0)));
    exchange.is_market_day = false;
    exchange.wait_s(3600);
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
}

#[test]
fn a_till_asks_one_witness_a_day_and_a_balance_that_is_watched_one_an_hour() {
    let mut exchange = Exchange::in_use();
    exchange.open_sale(BEN);
    exchange.pay(CAT, BEN, 1);
    exchange.wait_s(7 * DAY_S);
    assert_eq!(questions(&exchange), 7);
    exchange.switch_off(handset(BEN));
    exchange.said.clear();
    (0..600).for_each(|_| assert_eq!(look_at_balance(&mut exchange), Some(-1)));
    assert_eq!(questions(&exchange), 10);
}

#[test]
fn a_witness_that_is_silent_does_not_keep_a_lost_handset_from_finding_out() {
    let (mut exchange, _) = left_on(false);
    let nearest = exchange.witnesses(ANN)[0];
    exchange.mute(nearest);
    look_at_balance(&mut exchange);
    exchange.wait_s(4 * 3600);
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
}

#[test]
fn word_of_a_later_tenure_stands_a_handset_down_only_if_its_witnesses_bear_it_out() {
    for (mut exchange, after) in [(left_on(false).0, Tenancy::StoodDown), (Exchange::in_use(), holds(0, 0))] {
        exchange.said.clear();
        for _ in 0..60 {
            exchange.with_wallet(ANN, |wallet, turn| wallet.suspect_takeover(turn, ANN));
            exchange.wait_s(1);
        }
        assert_eq!(tenancy(&mut exchange), after);
        assert!(questions(&exchange) <= 6, "each word was followed up");
    }
}

#[test]
fn a_handset_that_has_stood_down_gives_no_receipt_so_the_payment_reaches_the_holder() {
    let (mut exchange, replacement) = stood_down();
    exchange.said.clear();
    let request = exchange.pay(CAT, ANN, 50);
    exchange.wait_s(4 * 3600);
    assert_eq!((exchange.outcome(request), exchange.takings(ANN).len()), (None, 0));
    assert!(!exchange.said.iter().any(|(from, ..)| *from == handset(ANN)), "it has answered someone");
    exchange.bring_back(replacement);
    exchange.settle();
    assert_eq!((exchange.outcome(request), exchange.balance(ANN)), (Some(Completed), -1650));
}

#[test]
fn its_payments_are_held_and_to_release_one_leaves_the_account_with_the_holder() {
    let (mut exchange, replacement) = stood_down();
    let requests = [5, 2 * LIMIT].map(|sum| exchange.pay(ANN, CAT, sum));
    exchange.wait_s(3600);
    exchange.answer(handset(ANN), &[], &requests);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Released); 2]);
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
    exchange.bring_back(replacement);
    exchange.settle();
    assert_eq!(tenancy(&mut exchange), holds(0, 2));
}

#[test]
fn to_confirm_one_takes_the_account_back_and_the_replacement_then_stands_down() {
    let (mut exchange, replacement) = stood_down();
    let [wanted, other] = [5, 6].map(|sum| exchange.pay(ANN, CAT, sum));
    exchange.with_wallet(ANN, |wallet, turn| wallet.confirm(turn, wanted)).unwrap();
    exchange.settle();
    assert_eq!((exchange.outcome(wanted), exchange.held_on(handset(ANN))), (Some(Completed), vec![other]));
    assert_eq!((tenancy(&mut exchange), look_at_balance(&mut exchange)), (holds(0, 4), Some(-1705)));
    exchange.bring_back(replacement);
    exchange.settle();
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
}

#[test]
fn an_old_image_takes_over_by_itself_unless_it_meets_a_takeover() {
    let mut exchange = Exchange::in_use();
    let image = exchange.copy_disk(ANN);
    exchange.pay(ANN, BEN, 5);
    exchange.settle();
    exchange.settle_from(ANN, image.clone());
    assert_eq!(tenancy(&mut exchange), holds(0, 3));
    exchange.settle_from(ANN, image.clone());
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
    exchange.take_back(ANN);
    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!(tenancy(&mut exchange), holds(0, 4));
    exchange.settle_from(ANN, noticed(image));
    assert_eq!(tenancy(&mut exchange), holds(0, 5));
}

#[test]
fn a_lost_handset_stands_down_though_the_takeover_ended_a_request_that_it_knows() {
    let mut exchange = Exchange::in_use();
    exchange.switch_on(handset(ANN));
    exchange.mute(handset(ANN));
    let request = exchange.pay(ANN, BEN, 800);
    let its_disk = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, noticed(its_disk.clone()));
    assert_eq!((exchange.outcome(request), tenancy(&mut exchange)), (Some(Completed), holds(0, 2)));
    exchange.settle_from(ANN, its_disk);
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
}

#[test]
fn a_lost_handset_stands_down_though_the_takeover_is_older_than_the_history() {
    let mut exchange = Exchange::in_use();
    let its_disk = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    for _ in 0..40 {
        (0..30).for_each(|_| _ = exchange.pay(ANN, BEN, 1));
        exchange.wait_s(1800);
    }
    exchange.wait_s(7 * DAY_S);
    exchange.settle_from(ANN, its_disk);
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
}

#[test]
fn a_replacement_that_was_lost_after_its_claim_gives_way_to_the_next() {
    let mut exchange = Exchange::in_use();
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. } | Message::Open { .. }) && !is_claim(it));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(600);
    let its_disk = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    exchange.settle_from(ANN, its_disk);
    assert_eq!(tenancy(&mut exchange), Tenancy::StoodDown);
}

#[test]
fn a_new_key_outranks_any_takeover_under_the_old_one() {
    let mut exchange = stewards_word::exchange();
    exchange.pay(ANN, BEN, 5);
    exchange.wait_s(300);
    let own = exchange.copy_disk(ANN);
    exchange.settle_from(ANN, Disk::new());
    move_key(&mut exchange, 1..=1);
    exchange.settle_from(ANN, own);
    assert_eq!(tenancy(&mut exchange), holds(1, 3));
    assert!(Tenure { generation: 1, takeover: 0 } > Tenure { generation: 0, takeover: u32::MAX });
}

#[test]
fn a_mark_whose_takeover_bit_may_be_random_stands_nobody_down() {
    let mut exchange = Exchange::new();
    let mark = Some(Mark { is_legacy: true, ..Mark::new(u32::MAX) });
    let order = Order { mark, ..Order::plain(ANN, 0, Deed::Void(Reason::Fence)) };
    let certificate = crate::cheats::signed_by(&exchange, order, 5);
    exchange.say(handset(BEN), handset(ANN), Message::Show { record: Record::Certificate(certificate) });
    exchange.wait_s(1);
    assert_eq!(tenancy(&mut exchange), Tenancy::TakingOver);
}
