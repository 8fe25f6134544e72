//! An old payment pays no new sale, whatever the till has forgotten.

use harrow_base::disk::Disk;
use harrow_base::{Duration, Time};
use harrow_ledger::papers::{Deed, Mark, Order, Record, SaleLink, SaleNumber, Stamp};
use harrow_payments::message::Message;
use harrow_payments::wallet::{PaidFor, SaleOpening, mark_as_restored};

use super::{NO_SALE, anns_order, buy, links, memo, open_sale_among, open_untagged_sale, tell};
use crate::exchange::*;
use crate::kinds::*;

#[test]
fn a_restored_payers_old_certificate_is_not_tied_to_the_new_sale_of_a_blank_till() {
    let mut exchange = Exchange::new();
    buy(&mut exchange, handset(ANN), 1);
    exchange.wait_s(60);
    let backup = exchange.copy_disk(ANN);
    buy(&mut exchange, handset(ANN), 2);
    exchange.wait_s(600);
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.restart_from(handset(ANN), backup);

    let is_new_order = |message: &Message| matches!(message, Message::Submit { submission } if submission.batch.order_of(ANN, 2).is_some());
    exchange.lose(move |_, _, message| is_new_order(message));
    exchange.is_held_wanted = Some(true);
    buy(&mut exchange, handset(ANN), 3);
    exchange.wait_s(900);
    assert_eq!(exchange.wallet(VENDOR).takings().len(), 2, "the old certificates have come back");
    assert_eq!(links(&mut exchange), [(2, 3, false)]);
    exchange.settle();
    assert_eq!(links(&mut exchange), [(2, 3, true)]);
}

#[test]
fn a_cheat_cannot_move_a_payment_to_another_sale_nor_pass_an_old_one_off_as_new() {
    let mut exchange = Exchange::new();
    buy(&mut exchange, handset(ANN), 1);
    exchange.wait_s(600);
    tell(&mut exchange, anns_order(0), 2);
    tell(&mut exchange, Order { all_receipted: false, ..anns_order(0) }, 2);
    assert_eq!(links(&mut exchange), [(0, 1, true)]);

    let shown =
        exchange.said.iter().find(|(_, to, it)| *to == handset(VENDOR) && matches!(it, Message::Show { .. }));
    let (from, to, certificate) = shown.unwrap().clone();
    exchange.settle_from(VENDOR, Disk::new());
    let sale = exchange.open_sale(VENDOR);
    tell(&mut exchange, anns_order(0), sale.1.0);
    exchange.say(from, to, certificate);
    exchange.settle();
    assert_eq!(links(&mut exchange), [(0, NO_SALE, true)]);
    assert!(!exchange.is_sale_paid(VENDOR, sale));
    let till = exchange.wallet(VENDOR);
    assert!(till.is_recovered(&till.takings()[0]));
}

/// Witnesses allow a stamp up to a day ahead.
#[test]
fn a_certificate_that_was_stamped_ahead_does_not_pay_a_blank_tills_new_sale() {
    for (hours_ahead, blank_for_s) in [(0, 3600), (20, 3600), (20, 0), (1, 3600)] {
        let mut exchange = Exchange::new();
        exchange.switch_off(handset(ANN));
        let stamp = Stamp::at(exchange.now + Duration::from_secs(hours_ahead * 3600));
        let show = exchange.certify_as_ann(anns_order(0), stamp);
        // It is the cheat who shows it, after the sale has been opened.
        exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
        exchange.restart_from(handset(VENDOR), Disk::new());
        exchange.wait_s(blank_for_s);

        let sale = exchange.open_sale(VENDOR);
        tell(&mut exchange, anns_order(0), sale.1.0);
        exchange.say(handset(ANN), handset(VENDOR), show);
        exchange.wait_s(3600);
        assert_eq!((exchange.balance(VENDOR), links(&mut exchange)), (450, vec![(0, NO_SALE, true)]));
        assert!(!exchange.is_sale_paid(VENDOR, sale), "with a stamp {hours_ahead} h ahead");
        let till = exchange.wallet(VENDOR);
        assert_eq!(
            till.is_recovered(&till.takings()[0]),
            hours_ahead != 1,
            "the day's total goes by the stamp"
        );
    }
}

/// The till's disk is put back to before Ann's payment, and nobody tells it. She then ties that payment to a new sale.
fn cheat_an_unchecked_old_disk(stamp_ahead_s: u64, is_busy: bool) -> (Exchange, (SaleOpening, SaleNumber)) {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    exchange.pay(BEN, VENDOR, 1);
    exchange.wait_s(60);
    exchange.pay(VENDOR, BEN, 1);
    exchange.wait_s(60);
    let copy = exchange.copy_disk(VENDOR);
    let show =
        exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(stamp_ahead_s)));
    exchange.lose(|_, _, message| answers_check(message) || matches!(message, Message::AskHistory { .. }));
    exchange.restart_from(handset(VENDOR), copy);
    exchange.wait_s(600);

    let sale = open_sale_among(&mut exchange, VENDOR, is_busy);
    tell(&mut exchange, anns_order(0), sale.1.0);
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(60);
    assert_eq!(links(&mut exchange), [(0, NO_SALE, true)]);
    (exchange, sale)
}

fn does_an_unchecked_old_disk_take_an_old_payment(stamp_ahead_s: u64, is_busy: bool) -> bool {
    let (mut exchange, sale) = cheat_an_unchecked_old_disk(stamp_ahead_s, is_busy);
    exchange.is_sale_paid(VENDOR, sale)
}

#[test]
fn a_busy_till_whose_rollback_is_noticed_takes_no_old_payment_whatever_its_stamp() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    exchange.pay(BEN, VENDOR, 1);
    exchange.wait_s(60);
    exchange.pay(VENDOR, BEN, 1);
    exchange.wait_s(60);
    let copy = exchange.copy_disk(VENDOR);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(300)));
    exchange.lose(|_, _, message| answers_check(message));
    exchange.restart_from(handset(VENDOR), noticed(copy));
    exchange.wait_s(600);

    let sale = open_sale_among(&mut exchange, VENDOR, true);
    tell(&mut exchange, anns_order(0), sale.1.0);
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(60);
    assert_eq!(links(&mut exchange), [(0, NO_SALE, true)]);
    assert!(!exchange.is_sale_paid(VENDOR, sale));
}

#[test]
fn an_unchecked_till_takes_no_payment_from_before_its_start_nor_from_the_future_for_a_new_sale() {
    assert_eq!([0, 20 * 3600].map(|it| does_an_unchecked_old_disk_take_an_old_payment(it, true)), [false; 2]);
}

#[test]
fn while_the_air_is_quiet_an_unchecked_till_takes_no_old_payment_whatever_its_stamp() {
    let is_taken = [0, 300, 20 * 3600].map(|it| does_an_unchecked_old_disk_take_an_old_payment(it, false));
    assert_eq!(is_taken, [false; 3]);
}

#[test]
fn a_busy_unchecked_till_does_not_call_a_sale_paid_by_an_old_payment_stamped_just_after_its_start() {
    assert!(!does_an_unchecked_old_disk_take_an_old_payment(300, true), "an old payment paid a new sale");
}

/// Ben's till has been on for ten minutes, and is not checked. Ann pays its sale, and the certificate is held up while
/// the date by radio moves. The dates are in hours behind: at the opening, at the stamping, at the arrival, and later.
fn verdict_while_the_date_moves(hours_behind: [u64; 4], is_busy: bool) -> Option<bool> {
    let [opening, stamping, arrival, later] = hours_behind.map(|hours| Duration::from_secs(hours * 3600));
    let mut exchange = Exchange::with_neighbours(150);
    exchange.pay(BEN, CAT, 1);
    exchange.wait_s(3 * 3600);
    exchange.switch_off(handset(ANN));
    exchange.date_set_back = opening;
    exchange.lose(|_, _, message| answers_check(message) || matches!(message, Message::AskHistory { .. }));
    exchange.switch_on(handset(BEN));
    exchange.wait_s(600);
    let sale = open_sale_among(&mut exchange, BEN, is_busy);

    let paid_for = PaidFor::Sale(sale.1);
    let order = Order { deed: Deed::Pay { payee: BEN, amount: amount(450) }, paid_for, ..anns_order(0) };
    let link = SaleLink::make(&order, &memo(sale.1.0, ""), &secret(ANN), &exchange.charter).unwrap();
    exchange.say(handset(ANN), handset(BEN), Message::Link { order, link, wants_receipt: false });
    let show = exchange.certify_as_ann(order, Stamp::at(exchange.now - stamping));
    exchange.date_set_back = arrival;
    exchange.say(handset(ANN), handset(BEN), show);
    exchange.wait_s(60);
    exchange.date_set_back = later;
    exchange.heal();
    exchange.wait_s(4 * 3600);
    assert!(!exchange.till_with(BEN, sale, 450).paid[0].is_recovered, "it is not counted");
    exchange.verdict_on(BEN, sale, 450)
}

#[test]
fn an_unchecked_till_shows_a_paid_sale_as_paid_though_the_date_moves_meanwhile() {
    // The till learns of the move first, or the clerk does.
    let moves = [[0, 0, 1, 1], [1, 1, 0, 0], [0, 1, 0, 1], [1, 0, 1, 0]];
    assert_eq!(moves.map(|it| verdict_while_the_date_moves(it, true)), [Some(true); 4]);
}

#[test]
fn a_paid_sale_is_not_called_unpaid_though_its_clerk_goes_by_a_date_that_the_till_never_hears() {
    assert_eq!(verdict_while_the_date_moves([0, 1, 0, 0], false), Some(true));
    assert_ne!(verdict_while_the_date_moves([0, 1, 0, 0], true), Some(false));
}

#[test]
fn a_busy_unchecked_till_shows_such_a_sale_as_paid_in_the_end() {
    assert_eq!(verdict_while_the_date_moves([0, 1, 0, 0], true), Some(true), "the till cannot tell");
}

#[test]
fn a_sale_that_was_paid_after_the_backup_does_not_come_back_as_unpaid() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    let mut backup = exchange.copy_disk(VENDOR);
    buy(&mut exchange, handset(ANN), sale.1.0);
    exchange.settle();
    mark_as_restored(&mut backup).unwrap();
    exchange.restart_from(handset(VENDOR), backup);
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), None);
    let new = (exchange.open_sale(VENDOR).0, SaleNumber(sale.1.0 + 1));
    exchange.settle();
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), Some(true));
    // Too little is missing for a dearer sale, and a new one was open on no other disk.
    let dearer = (sale.0, SaleNumber(sale.1.0 + 2));
    assert_eq!(
        [(dearer, 451), (new, 450)].map(|(it, price)| exchange.verdict_on(VENDOR, it, price)),
        [Some(false); 2]
    );
}

/// What the till says of a sale that Ann pays with this mark. The first release drew every bit of one at random.
fn verdict_on_an_old_mark(random: u32) -> Option<bool> {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let sale = open_untagged_sale(&mut exchange, 7);
    let order = Order { mark: Some(Mark { is_legacy: true, ..Mark::new(random) }), ..anns_order(0) };
    tell(&mut exchange, order, sale.1.0);
    let show = Message::Show { record: Record::Certificate(crate::cheats::signed_by(&exchange, order, 5)) };
    exchange.say(handset(ANN), exchange.witnesses(ANN)[0], show.clone());
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(3600);
    exchange.verdict_on(VENDOR, sale, 450)
}

#[test]
fn a_sale_that_is_paid_with_a_mark_of_the_first_release_is_never_called_unpaid() {
    assert_eq!(verdict_on_an_old_mark(0x1234_7654), Some(true));
    assert_ne!(verdict_on_an_old_mark(0x1234_f654), Some(false));
}

#[test]
fn and_is_shown_as_paid_though_that_mark_looks_like_a_challenge() {
    assert_eq!(verdict_on_an_old_mark(0x1234_f654), Some(true), "the till cannot tell");
}

#[test]
fn a_till_that_has_lost_the_date_does_not_take_an_old_payment_for_a_new_sale() {
    let mut exchange = Exchange::new();
    exchange.wait_s(86_400);
    exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(86_400);
    exchange.clock_lags.insert(handset(VENDOR), exchange.now.since(Time::ZERO));
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(3600);

    let sale = exchange.open_sale(VENDOR);
    tell(&mut exchange, anns_order(0), sale.1.0);
    assert_eq!(links(&mut exchange), [(0, NO_SALE, true)]);
    assert!(!exchange.is_sale_paid(VENDOR, sale));
}

#[test]
fn a_sale_is_paid_and_counted_whatever_the_tills_clock_says_and_however_sure_it_is_of_its_disk() {
    let hour = Duration::from_secs(3600);
    for (is_blank, started_s) in [(false, 3600), (false, 310), (false, 10), (true, 10), (true, 3600)] {
        for (lag_at_opening, lag_at_paying) in [(0, 0), (0, 4), (4, 0)] {
            let mut exchange = Exchange::with_neighbours(150);
            exchange.set_all_back(hour * 2);
            exchange.pay(ANN, BEN, 450);
            // Until it has paid someone, its disk cannot be told from a blank one.
            exchange.pay(BEN, CAT, 1);
            exchange.wait_s(3 * 3600);
            exchange.clock_lags.insert(handset(BEN), hour * lag_at_opening);
            let disk = if is_blank { Disk::new() } else { exchange.copy_disk(BEN) };
            exchange.restart_from(handset(BEN), disk);
            exchange.wait_s(started_s);
            let sale = open_sale_among(&mut exchange, BEN, true);
            if lag_at_paying != lag_at_opening {
                exchange.clock_lags.insert(handset(BEN), hour * lag_at_paying);
                exchange.switch_on(handset(BEN));
                exchange.wait_s(10);
            }

            exchange.key_in(handset(ANN), purchase(ANN, BEN, 450, PaidFor::Sale(sale.1))).unwrap();
            exchange.wait_s(60);
            assert!(
                exchange.is_sale_paid(BEN, sale),
                "{is_blank} {started_s} {lag_at_opening} {lag_at_paying}"
            );
            let till = exchange.wallet(BEN);
            let last = till.takings().pop().unwrap();
            assert_eq!((last.seq, till.is_recovered(&last)), (1, false));
            assert_eq!(till.linked_orders(BEN)[0].order.paid_for.sale(), Some(sale.1));
        }
    }
}

#[test]
fn a_payment_that_was_made_while_the_tills_disk_was_full_counts_in_the_days_total() {
    let mut exchange = Exchange::new();
    let running_since = exchange.now;
    exchange.switch_off(handset(VENDOR));
    exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(3600);
    exchange.lose(|_, _, message| answers_check(message) || matches!(message, Message::AskHistory { .. }));
    exchange.carry_on(handset(VENDOR), running_since);
    exchange.wait_s(4 * 3600);
    let till = exchange.wallet(VENDOR);
    assert!(!till.is_recovered(&till.takings()[0]));
}

#[test]
fn a_payer_cannot_fill_a_tills_disk_with_orders_that_are_never_paid() {
    let mut exchange = Exchange::new();
    buy(&mut exchange, handset(ANN), 0);
    exchange.wait_s(60);
    (1..100).for_each(|seq| tell(&mut exchange, anns_order(seq), 1));
    exchange.switch_on(handset(VENDOR));
    let links = links(&mut exchange);
    assert_eq!((links.len(), links[0]), (9, (0, 0, true)));
}
