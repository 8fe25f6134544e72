//! A standing order pays only what its member still wants, whatever disk it is on.

use harrow_base::Time;
use harrow_base::disk::Disk;
use harrow_ledger::wallet::standing::{
    Consent, Month, Reading, STANDING_ORDERS, StandingOrder, StandingTerms, Today,
};
use harrow_payments::wallet::Occasion;

use crate::exchange::*;

pub fn rent(sum: u64, first_month: Month) -> StandingOrder {
    let (note, amount, set_on) = ("Rent".into(), amount(sum), Time::ZERO);
    let terms =
        StandingTerms { payer: ANN, payee: CAT, note, amount, day: Some(1), last_month: None, set_on };
    StandingOrder::new(terms, first_month, Consent::Lacking)
}

fn due_in(month: Month) -> Today {
    let reading = Reading { month, is_due: true };
    Today::agreed(reading, reading).unwrap()
}

fn wanted(exchange: &mut Exchange, order: StandingOrder) -> StandingOrder {
    let wallet = exchange.wallet(ANN);
    order.kept(Consent::now(wallet.tenancy(ANN), wallet.run(ANN).unwrap().started_at))
}

/// The order as it then stands.
fn run(exchange: &mut Exchange, order: StandingOrder, occasion: Occasion) -> StandingOrder {
    exchange.with_wallet(ANN, |wallet, turn| wallet.run_standing_order(turn, &order, occasion));
    exchange.settle();
    STANDING_ORDERS.rows(&exchange.copy_disk(ANN)).next().map_or(order, |it| it.unwrap().1)
}

pub fn ask_for(exchange: &mut Exchange, order: StandingOrder, month: Month) -> StandingOrder {
    let order = wanted(exchange, order);
    run(exchange, order, Occasion::Asked(due_in(month)))
}

/// What Cat has after three looks with nobody there, of which the first comes as the handset starts.
fn paid_from(exchange: &mut Exchange, disk: Disk, mut order: StandingOrder) -> i128 {
    exchange.restart_from(handset(ANN), disk);
    for _ in 0..3 {
        order = run(exchange, order, Occasion::Routine(due_in(0)));
        exchange.wait_s(600);
    }
    exchange.balance(CAT)
}

#[test]
fn an_image_from_before_an_order_was_stopped_does_not_pay_it() {
    for is_stopped in [false, true] {
        let mut exchange = Exchange::in_use();
        let (order, image) = (wanted(&mut exchange, rent(100, 0)), exchange.copy_disk(ANN));
        if is_stopped {
            exchange.with_wallet(ANN, |wallet, turn| wallet.outdate_images(turn, ANN));
        }
        exchange.wait_s(600);
        assert_eq!(paid_from(&mut exchange, image, order), if is_stopped { 0 } else { 100 });
    }
}

#[test]
fn an_order_that_was_set_during_a_takeover_is_paid_by_that_run_and_not_by_a_copy() {
    let mut exchange = Exchange::in_use();
    exchange.restart_from(handset(ANN), Disk::new());
    let (order, copy) = (wanted(&mut exchange, rent(100, 0)), exchange.copy_disk(ANN));
    exchange.wait_s(600);
    run(&mut exchange, order.clone(), Occasion::Routine(due_in(0)));
    assert_eq!(exchange.balance(CAT), 100);

    let mut exchange = Exchange::in_use();
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(600);
    assert_eq!(paid_from(&mut exchange, noticed(copy), order), 0);
}
