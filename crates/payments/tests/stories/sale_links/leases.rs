//! No two lives of a till give out one number, so any disk that holds a sale can tell its payment.

use std::collections::BTreeSet;

use harrow_base::disk::{Disk, Writes};
use harrow_base::{Duration, RequestId};
use harrow_charter::Address;
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::{Certificate, Leased, Order, SaleNumber, Stamp};
use harrow_payments::message::Message;
use harrow_payments::wallet::pairing::{SALES, Sale, Till};
use harrow_payments::wallet::{Novelty, Outcome, PaidFor, SaleTerms};
use itertools::iproduct;

use super::{anns_order, buy, tell};
use crate::closing_the_books::{WEEK_S, trade};
use crate::exchange::*;
use crate::history::forget;
use crate::kinds::*;

fn sell(exchange: &mut Exchange) -> Sale {
    let sale = exchange.ring_up(SaleTerms::new(RequestId(0), VENDOR, amount(450)));
    Sale { id: RequestId(sale.number.0), ..sale }
}

/// Rings up sales until one has a leased number.
fn sell_under_lease(exchange: &mut Exchange) -> Sale {
    let next = |_| {
        exchange.wait_s(20);
        sell(exchange)
    };
    (0..200).map(next).find(|sale| sale.number.leased().is_some()).expect("the till takes no lease")
}

fn lane(sale: &Sale) -> u32 {
    sale.number.leased().unwrap().lane
}

/// For each of these sales, at a till that holds them all: whether it is paid, or `None` if the till cannot tell.
fn verdicts<const N: usize>(exchange: &mut Exchange, sales: [&Sale; N]) -> [Option<bool>; N] {
    let charter = exchange.charter.clone();
    let till = Till::of(exchange.wallet(VENDOR), VENDOR, sales.map(Sale::clone).into(), &charter);
    let unpaid = |sale: &Sale| till.unpaid.iter().find(|it| it.sale.id == sale.id);
    sales.map(|sale| unpaid(sale).map_or(Some(true), |it| (!it.may_be_paid).then_some(false)))
}

/// Ann's altered handset pays this number.
fn pay_by_hand(exchange: &mut Exchange, number: SaleNumber) -> (Order, Message) {
    exchange.switch_off(handset(ANN));
    let order = Order { paid_for: PaidFor::Sale(number), ..anns_order(0) };
    (order, exchange.certify_as_ann(order, Stamp::at(exchange.now)))
}

fn show(exchange: &mut Exchange, certificate: &Message) {
    exchange.say(handset(ANN), handset(VENDOR), certificate.clone());
    exchange.wait_s(60);
}

#[test]
fn two_sales_of_one_price_are_told_apart_though_no_link_arrives() {
    let mut exchange = Exchange::new();
    let [first, second] = [sell_under_lease(&mut exchange), sell(&mut exchange)];
    exchange.lose(|_, _, it| matches!(it, Message::Link { .. }));
    buy(&mut exchange, handset(ANN), second.number.0);
    exchange.wait_s(30);
    assert_eq!(verdicts(&mut exchange, [&first, &second]), [Some(false), Some(true)]);
}

#[test]
fn a_resumed_till_keeps_its_lease_and_goes_on_counting() {
    let mut exchange = Exchange::new();
    let first = sell_under_lease(&mut exchange);
    exchange.resume_from(VENDOR, exchange.copy_disk(VENDOR));
    let second = sell(&mut exchange);
    assert_eq!(lane(&second), lane(&first));
    assert_ne!(second.number, first.number);
    // A start that proves nothing ends the lease for the resumed ones after it too.
    exchange.switch_on(handset(VENDOR));
    exchange.resume_from(VENDOR, exchange.copy_disk(VENDOR));
    assert_eq!(sell(&mut exchange).number.leased(), None);
}

/// Both run from one image, and ring up the same price in the same hour. Ann links one payment to a sale at each.
#[test]
fn two_copies_of_a_disk_never_give_out_one_number() {
    for is_copied_under_lease in [false, true] {
        let mut exchange = Exchange::new();
        if is_copied_under_lease {
            sell_under_lease(&mut exchange);
        }
        let image = exchange.copy_disk(VENDOR);
        let at_first = sell_under_lease(&mut exchange);
        let mut numbers = Vec::from_iter((0..50).map(|_| sell(&mut exchange).number));
        let first = exchange.pause(handset(VENDOR));
        exchange.restart_from(handset(VENDOR), image);
        let at_copy = sell_under_lease(&mut exchange);
        numbers.extend((0..50).map(|_| sell(&mut exchange).number).chain([at_first.number, at_copy.number]));
        assert_eq!(BTreeSet::from_iter(&numbers).len(), numbers.len());

        let (order, certificate) = pay_by_hand(&mut exchange, at_first.number);
        let copy = exchange.pause(handset(VENDOR));
        let said = [(first, &at_first), (copy, &at_copy)].map(|(till, sale)| {
            exchange.resume(till);
            tell(&mut exchange, order, sale.number.0);
            show(&mut exchange, &certificate);
            verdicts(&mut exchange, [sale])
        });
        assert_eq!(said, [[Some(true)], [Some(false)]], "one payment paid a sale at each");
    }
}

#[test]
fn a_lease_that_was_signed_before_the_start_is_not_held() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    (0..3).for_each(|_| _ = sell(&mut exchange));
    let image = exchange.copy_disk(VENDOR);
    exchange.heal();
    let at_first = sell_under_lease(&mut exchange);
    exchange.restart_from(handset(VENDOR), image);
    exchange.wait_s(600);
    assert_eq!([lane(&at_first), lane(&sell_under_lease(&mut exchange))], [0, 1]);
}

#[test]
fn a_blank_till_finds_the_last_lease_among_the_numbers_that_it_skips() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 100);
    let pay_five = |exchange: &mut Exchange| {
        for _ in 0..5 {
            exchange.pay(VENDOR, BEN, 1);
            exchange.wait_s(60);
        }
    };
    pay_five(&mut exchange);
    let lost = sell_under_lease(&mut exchange);
    pay_five(&mut exchange);
    exchange.restart_from(handset(VENDOR), Disk::new());
    assert_eq!([lane(&lost), lane(&sell_under_lease(&mut exchange))], [0, 1]);
}

#[test]
fn a_till_that_restarts_sells_at_once_and_its_open_sales_are_paid() {
    let mut exchange = Exchange::new();
    let [paid_while_off, paid_later, unpaid] = [(); 3].map(|()| sell_under_lease(&mut exchange));
    exchange.switch_off(handset(VENDOR));
    exchange.lose(|_, _, it| {
        matches!(it, Message::Link { .. }) && !matches!(it, Message::Link { wants_receipt: true, .. })
    });
    buy(&mut exchange, handset(ANN), paid_while_off.number.0);
    exchange.wait_s(60);
    exchange.switch_on(handset(VENDOR));
    let new = sell(&mut exchange);
    assert!(new.number.is_drawn());
    for sale in [&paid_later, &new] {
        buy(&mut exchange, handset(ANN), sale.number.0);
    }
    exchange.wait_s(600);
    let said = verdicts(&mut exchange, [&paid_while_off, &paid_later, &new, &unpaid]);
    assert_eq!(said, [true, true, true, false].map(Some));
}

#[test]
fn it_sells_while_its_own_ward_is_out_of_reach() {
    let mut exchange = Exchange::new();
    let ward = exchange.witnesses(VENDOR);
    exchange.lose(move |_, to, _| ward.contains(&to));
    let sale = (0..5).map(|_| sell(&mut exchange)).last().unwrap();
    buy(&mut exchange, handset(ANN), sale.number.0);
    exchange.wait_s(60);
    assert_eq!(verdicts(&mut exchange, [&sale]), [Some(true)]);
}

#[test]
fn its_lane_grows_with_each_start_and_is_the_first_again_the_next_day() {
    let mut exchange = Exchange::new();
    let lanes = [0, 0, 0, 24, 24].map(|hours_off| {
        exchange.switch_off(handset(VENDOR));
        exchange.wait_s(hours_off * 3600);
        exchange.switch_on(handset(VENDOR));
        lane(&sell_under_lease(&mut exchange))
    });
    assert_eq!(lanes, [0, 1, 2, 0, 0]);
}

#[test]
fn a_till_with_two_sales_an_hour_signs_nothing() {
    let mut exchange = Exchange::new();
    for _ in 0..6 {
        sell(&mut exchange);
        exchange.wait_s(1800);
    }
    assert!(exchange.said.iter().all(|(.., it)| !matches!(it, Message::Submit { .. })));
}

/// She foresees a number, and pays it before it is given out. The till may then forget that payment.
#[test]
fn a_payment_that_was_made_ahead_of_its_sale_does_not_pay_it() {
    for is_forgotten in [false, true] {
        let mut exchange = Exchange::new();
        let seen = sell_under_lease(&mut exchange).number.leased().unwrap();
        let image = exchange.copy_disk(VENDOR);
        let foreseen = Leased { lane: 1, ..seen }.number().unwrap();
        let (_, certificate) = pay_by_hand(&mut exchange, foreseen);
        show(&mut exchange, &certificate);
        let disk = if is_forgotten { image } else { exchange.copy_disk(VENDOR) };
        exchange.lose(|_, _, it| answers_check(it));
        exchange.restart_from(handset(VENDOR), disk);
        for _ in 0..10 {
            let other = exchange.ring_up(SaleTerms::new(RequestId(0), VENDOR, amount(1)));
            assert!(
                other.number.is_drawn(),
                "a till that has just started gave out a number that can be foreseen"
            );
            exchange.wait_s(10);
        }
        exchange.heal();
        exchange.wait_s(900);
        let sale = sell(&mut exchange);
        assert_eq!(sale.number, foreseen);
        show(&mut exchange, &certificate);
        assert_eq!(verdicts(&mut exchange, [&sale]), [Some(false)]);
    }
}

#[test]
fn nor_does_it_at_a_till_that_stays_unchecked() {
    let mut exchange = Exchange::new();
    let seen = sell_under_lease(&mut exchange).number.leased().unwrap();
    let image = exchange.copy_disk(VENDOR);
    let foreseen = Leased { lane: 1, hour: seen.hour + 2, ..seen }.number().unwrap();
    let (_, certificate) = pay_by_hand(&mut exchange, foreseen);
    show(&mut exchange, &certificate);
    exchange.lose(|_, _, it| answers_check(it) || matches!(it, Message::Listed { .. }));
    exchange.restart_from(handset(VENDOR), image);
    (0..3).for_each(|_| _ = sell(&mut exchange));
    exchange.wait_s(2 * 3600);
    let sale = sell(&mut exchange);
    assert_eq!(sale.number, foreseen);
    show(&mut exchange, &certificate);
    assert_eq!(verdicts(&mut exchange, [&sale]), [None]);
}

fn pay_by_a_date_that_is_behind(exchange: &mut Exchange, sale: &Sale, behind_s: u64) {
    exchange.switch_off(handset(ANN));
    let order = Order { paid_for: PaidFor::Sale(sale.number), ..anns_order(0) };
    let certificate = exchange.certify_as_ann(order, Stamp::at(exchange.now - Duration::from_secs(behind_s)));
    show(exchange, &certificate);
    assert_eq!(verdicts(exchange, [sale]), [Some(true)], "the till cannot tell");
}

#[test]
fn a_sale_is_paid_though_its_payers_date_is_behind_and_the_till_is_unchecked() {
    // With none, the sale is opened before the start.
    for (sales_since_start, restarts) in iproduct!([0, 10, 50, 400], [false, true]) {
        let mut exchange = Exchange::new();
        exchange.wait_s(86_400);
        let mut sale = sell_under_lease(&mut exchange);
        exchange.lose(|_, _, it| answers_check(it));
        exchange.switch_on(handset(VENDOR));
        for _ in 0..sales_since_start {
            exchange.wait_s(10);
            sale = sell(&mut exchange);
        }
        assert_eq!(sale.number.is_drawn(), matches!(sales_since_start, 10 | 50));
        if restarts {
            exchange.switch_on(handset(VENDOR));
        }
        pay_by_a_date_that_is_behind(&mut exchange, &sale, 900);
    }
}

/// An unchecked till starts from an image, opens a sale, and is shown a payment of it that is stamped before that start.
/// Either Ann `paid_ahead` for that number, and the lost life was shown it and may have given goods for it, or she has paid
/// only now, by a date that is behind. Returns the sale, and all that the till and her witnesses then have to go by.
fn stamped_before_the_start(
    open: fn(&mut Exchange) -> Sale,
    paid_ahead: Option<SaleNumber>,
) -> (Sale, impl PartialEq) {
    let mut exchange = Exchange::new();
    exchange.wait_s(86_400);
    exchange.switch_off(handset(ANN));
    exchange.lose(|_, _, it| answers_check(it) || matches!(it, Message::Listed { .. }));
    let (image, stamp) = (exchange.copy_disk(VENDOR), Stamp::at(exchange.now));
    let pay = |exchange: &mut Exchange, number| {
        exchange.certify_as_ann(Order { paid_for: PaidFor::Sale(number), ..anns_order(0) }, stamp)
    };
    let early = paid_ahead.map(|number| pay(&mut exchange, number));
    early.iter().for_each(|certificate| show(&mut exchange, certificate));
    exchange.wait_s((stamp.time() + Duration::from_secs(900)).since(exchange.now).as_secs());

    exchange.restart_from(handset(VENDOR), image.clone());
    let sale = open(&mut exchange);
    let certificate = early.unwrap_or_else(|| pay(&mut exchange, sale.number));
    show(&mut exchange, &certificate);
    exchange.heal();
    exchange.wait_s(6 * 3600);
    assert!(exchange.is_balance_checked(handset(VENDOR), VENDOR));
    assert_eq!((exchange.balance(VENDOR), verdicts(&mut exchange, [&sale])), (450, [None]));
    let records = exchange.witnesses(ANN).map(|it| certificates(&exchange.disks[&it]).unwrap());
    (sale.clone(), (image, sale.number, sale.opening.origin, certificate, records))
}

/// To say *paid* would be wrong in one history, and *unpaid* in the other.
#[test]
fn an_unchecked_till_cannot_tell_a_late_date_from_a_forgotten_payment() {
    let by_radio = |exchange: &mut Exchange| {
        let terms = SaleTerms::new(RequestId(1), VENDOR, amount(450));
        exchange.ring_up(SaleTerms { customer: Some((ANN, Novelty::New)), ..terms })
    };
    let by_code = |exchange: &mut Exchange| {
        (0..3).for_each(|_| _ = sell(exchange));
        exchange.wait_s(3600);
        sell(exchange)
    };
    for open in [by_radio, by_code] {
        let (sale, honest) = stamped_before_the_start(open, None);
        assert!(honest == stamped_before_the_start(open, Some(sale.number)).1);
    }
}

#[test]
fn a_sale_that_was_open_on_a_disk_from_a_week_ago_is_shown_as_paid() {
    let mut exchange = Exchange::new();
    let sale = sell_under_lease(&mut exchange);
    let mut image = Writes::default();
    SALES.put(&mut image, &sale.id, &sale);
    let mut disk = exchange.copy_disk(VENDOR);
    disk.extend(image.0.into_iter().map(|(key, value)| (key, value.unwrap())));
    buy(&mut exchange, handset(ANN), sale.number.0);
    trade(&mut exchange, ANN, VENDOR);
    exchange.wait_s(2 * WEEK_S);
    exchange.restart_from(handset(VENDOR), disk);
    exchange.settle();
    assert_eq!((exchange.balance(VENDOR), verdicts(&mut exchange, [&sale])), (750, [Some(true)]));
}

/// A bill for 10.00, at a till that is restored a fortnight later to before Ann's 4.50. No link comes back with that.
fn part_paid_bill_from_a_backup() -> Till {
    let mut exchange = Exchange::new();
    let sale = exchange.ring_up(SaleTerms::new(RequestId(1), VENDOR, amount(1000)));
    let mut image = Writes::default();
    SALES.put(&mut image, &sale.id, &sale);
    let mut disk = exchange.copy_disk(VENDOR);
    disk.extend(image.0.into_iter().map(|(key, value)| (key, value.unwrap())));
    buy(&mut exchange, handset(ANN), sale.number.0);
    exchange.wait_s(2 * WEEK_S);
    exchange.restart_from(handset(VENDOR), noticed(disk));
    exchange.settle();
    let charter = exchange.charter.clone();
    Till::of(exchange.wallet(VENDOR), VENDOR, vec![sale], &charter)
}

#[test]
fn and_one_that_was_paid_in_part_is_known_to_be_unpaid() {
    let till = part_paid_bill_from_a_backup();
    assert_eq!((till.paid.len(), till.unpaid[0].may_be_paid), (1, false));
}

#[test]
fn and_its_part_keeps_its_own_date() {
    let part = &part_paid_bill_from_a_backup().paid[0];
    assert_eq!(
        (part.for_sale.is_some(), part.is_recovered, part.made_on),
        (true, true, Some(part.stamped_on))
    );
}

#[test]
fn a_request_has_one_number_on_every_disk_and_its_repeat_is_paid_by_the_payment_of_its_first_try() {
    for is_back_before_repeat in [false, true] {
        let mut exchange = Exchange::new();
        let request = |novelty| SaleTerms {
            customer: Some((ANN, novelty)),
            note: "cheese".into(),
            ..SaleTerms::new(RequestId(4242), VENDOR, amount(450))
        };
        sell_under_lease(&mut exchange);
        let first_try = exchange.ring_up(request(Novelty::New));
        // Customers hold numbers that were worked out in this way.
        assert_eq!(first_try.number, SaleNumber(757_286_115_462_572));
        let payment = buy(&mut exchange, handset(ANN), first_try.number.0);
        exchange.settle();
        assert_eq!(exchange.outcome(payment), Some(Outcome::Completed));

        exchange.restart_from(handset(VENDOR), Disk::new());
        if is_back_before_repeat {
            exchange.settle();
        }
        let repeat = exchange.ring_up(request(Novelty::MayBeRepeat));
        assert_eq!(repeat.number, first_try.number, "the repeat has another number");
        assert_eq!(verdicts(&mut exchange, [&repeat]), [is_back_before_repeat.then_some(true)]);
        exchange.settle();
        assert_eq!(verdicts(&mut exchange, [&repeat]), [Some(true)]);
    }
}

#[test]
fn a_till_that_cannot_read_its_history_takes_a_lane_of_its_own() {
    let mut exchange = Exchange::new();
    let sell_as_ann = |exchange: &mut Exchange| {
        let next = |_| {
            exchange.wait_s(60);
            exchange.open_sale(ANN).1.leased()
        };
        (0..60).find_map(next).expect("the till takes no lease").lane
    };
    assert_eq!(sell_as_ann(&mut exchange), 0);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    forget(&mut exchange, &[0, 1, 2, 3, 4], false);
    exchange.restart_from(handset(ANN), Disk::new());
    assert!(sell_as_ann(&mut exchange) > 16);
}

#[test]
fn a_till_takes_a_lease_though_its_own_payment_waits_for_a_check() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, it| answers_check(it));
    exchange.switch_on(handset(VENDOR));
    let payment = exchange.pay(VENDOR, BEN, 100);
    (0..3).for_each(|_| _ = sell(&mut exchange));
    exchange.wait_s(4000);
    let is_lease = |it: &Certificate| it.batch.orders.iter().any(|order| order.lease().is_some());
    assert!(exchange.wallet(VENDOR).last_certificates().any(is_lease), "the till takes no lease");
    assert_eq!(exchange.outcome(payment), None);
}

/// A program that counts its ids from 1 on each handset asks a regular customer for last week's cheese again.
#[test]
fn a_new_request_is_not_paid_by_the_payment_of_an_old_one_that_had_its_id() {
    let mut exchange = Exchange::new();
    let request = || SaleTerms {
        customer: Some((ANN, Novelty::New)),
        ..SaleTerms::new(RequestId(1), VENDOR, amount(450))
    };
    let last_weeks = exchange.ring_up(request());
    buy(&mut exchange, handset(ANN), last_weeks.number.0);
    exchange.settle();
    exchange.wait_s(86_400);

    exchange.restart_from(handset(VENDOR), Disk::new());
    let new = exchange.ring_up(request());
    exchange.settle();
    assert_eq!(exchange.balance(VENDOR), 450);
    assert_ne!(verdicts(&mut exchange, [&new]), [Some(true)], "one payment has paid two sales");
}
