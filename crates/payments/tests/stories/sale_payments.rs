//! A sale shows every payment that was made for it, and no order that has come to nothing.

use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Batch, Deed, Lease, Leased, Mark, Order, Reason, SaleNumber, Wire};
use harrow_ledger::rules::Round;
use harrow_payments::message::Message;
use harrow_payments::wallet::{Outcome, PaidFor};

use crate::exchange::*;

fn buy(exchange: &mut Exchange, customer: MemberId, sum: u64, sale: SaleNumber) -> harrow_base::RequestId {
    let request = exchange.key_in(handset(customer), purchase(customer, VENDOR, sum, PaidFor::Sale(sale)));
    exchange.wait_s(120);
    request.unwrap()
}

#[test]
fn a_sale_is_paid_by_the_payment_that_makes_up_its_price_and_shows_all_the_others() {
    for (sums, settles) in [
        (vec![650, 650], vec![true, false]),
        (vec![700], vec![true]),
        (vec![649], vec![false]),
        (vec![400, 250], vec![false, true]),
    ] {
        let mut exchange = Exchange::new();
        let sale = exchange.open_sale(VENDOR);
        for (customer, &sum) in [ANN, BEN].into_iter().zip(&sums) {
            buy(&mut exchange, customer, sum, sale.1);
        }
        let till = exchange.till_with(VENDOR, sale, 650);
        assert_eq!(Vec::from_iter(till.paid.iter().map(|it| it.sale.is_some())), settles, "{sums:?}");
        assert!(till.paid.iter().all(|it| it.for_sale == Some(sale.1)), "{sums:?}");
        assert_eq!(till.unpaid.is_empty(), settles.contains(&true), "{sums:?}");
    }
}

#[test]
fn an_order_that_was_released_is_no_longer_in_hand() {
    for is_till_off in [false, true] {
        let mut exchange = Exchange::new();
        let sale = exchange.open_sale(VENDOR);
        let order_from = |exchange: &mut Exchange| exchange.till_with(VENDOR, sale, 450).unpaid[0].order_from;
        exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
        let request = buy(&mut exchange, ANN, 450, sale.1);
        assert_eq!(order_from(&mut exchange), Some(ANN));

        exchange.release(ANN, request);
        exchange.lose(move |_, to, _| is_till_off && to == handset(VENDOR));
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(request), Some(Outcome::Released));
        if is_till_off {
            exchange.heal();
            exchange.wait_s(1800);
        }
        assert_eq!(order_from(&mut exchange), None);
    }
}

#[test]
fn nor_is_one_that_was_chained_behind_it() {
    let mut exchange = Exchange::new();
    let sales = [VENDOR, BEN].map(|seller| (seller, exchange.open_sale(seller).1));
    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    let requests = sales.map(|(seller, sale)| {
        exchange.key_in(handset(ANN), purchase(ANN, seller, 450, PaidFor::Sale(sale))).unwrap()
    });
    exchange.wait_s(600);
    assert_eq!(exchange.wallet(BEN).linked_orders(BEN).len(), 1);
    requests.into_iter().for_each(|request| exchange.release(ANN, request));
    exchange.lose(|_, _, message| matches!(message, Message::Cry { .. }));
    exchange.wait_s(3600);
    assert_eq!(exchange.wallet(BEN).linked_orders(BEN), []);
}

#[test]
fn a_till_that_was_told_of_no_order_is_shown_no_void() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    exchange.pay(ANN, BEN, 1);
    let [refused, released] = [5_000_000, 450].map(|sum| buy(&mut exchange, ANN, sum, sale.1));
    exchange.release(ANN, released);
    exchange.settle();
    assert_eq!(
        [refused, released].map(|it| exchange.outcome(it)),
        [Outcome::Refused, Outcome::Released].map(Some)
    );
    let shown = exchange
        .said
        .iter()
        .filter(|(_, to, it)| *to == handset(VENDOR) && matches!(it, Message::Show { .. }));
    assert_eq!(shown.count(), 0);
}

#[test]
fn in_a_crowd_a_sale_is_paid_whether_or_not_its_till_is_checked() {
    for is_checked in [true, false] {
        let mut exchange = Exchange::with_market(150);
        exchange.pay(VENDOR, BEN, 0);
        exchange.wait_s(60);
        exchange.market = Some(0.0);
        if !is_checked {
            exchange.switch_on(handset(VENDOR));
        }
        exchange.wait_s(600);
        let sale = exchange.open_sale(VENDOR);
        buy(&mut exchange, ANN, 450, sale.1);
        assert_eq!(exchange.verdict_on(VENDOR, sale, 450), Some(true));
        assert!(exchange.is_sale_proven(VENDOR, sale, 450));
    }
}

#[test]
fn a_leased_number_takes_two_bits_of_a_batch_on_the_air_and_a_drawn_one_fifty() {
    let charter = charter();
    let batch_for = |subjects: [PaidFor; 8]| {
        let deed = Deed::Pay { payee: VENDOR, amount: amount(450) };
        let payers = &charter.ward(charter.member(ANN).ward).members;
        let order = |(place, paid_for): (usize, _)| Order {
            paid_for,
            ..Order::plain(payers[place / 4], place as u32, deed)
        };
        let orders = subjects.into_iter().enumerate().map(order).collect();
        let batch = Batch { ward: charter.member(ANN).ward, stamp: Default::default(), round: 0, orders };
        let bytes = batch.to_bytes(&charter);
        assert_eq!(Batch::from_bytes(&bytes, &charter), Ok(batch));
        bytes.len()
    };
    let sale = |number| PaidFor::Sale(SaleNumber(number));
    let leased = |hour, price, ordinal, lane| {
        PaidFor::Sale(
            Leased { hour, class: Leased::class_of(amount(price)), ordinal, lane }.number().unwrap(),
        )
    };
    let [none, refund, drawn] =
        [PaidFor::Anything, PaidFor::Refund(3), PaidFor::Sale(SaleNumber::drawn(u64::MAX))];
    let bytes_for_eight = |subjects| batch_for(subjects) - batch_for([none; 8]);
    assert_eq!(bytes_for_eight([0, 1, 0, 0, 2, 0, 0, 0].map(|ordinal| leased(0, 450, ordinal, 0))), 2);
    assert_eq!(bytes_for_eight([drawn; 8]), 51);
    let [odd, tipped] = [leased(900_000, 450, 511, 8000), leased(1, 400, 0, 1)];
    batch_for([sale(32_768), none, sale(7), refund, drawn, odd, tipped, leased(0, 450, 3, 0)]);
}

#[test]
fn every_kind_of_entry_crosses_the_air_beside_every_other() {
    let charter = charter();
    let plain = Order::plain(ANN, 5, Deed::Pay { payee: VENDOR, amount: amount(450) });
    let (own, guests) = (Mark::new(9), Mark { is_guest: true, ..Mark::new(9) });
    let mut kinds = vec![];
    for (all_receipted, round) in [(true, 0), (false, 0), (true, 1), (false, Round::MAX)] {
        for mark in [None, Some(own), Some(guests)] {
            let order = Order { all_receipted, round, mark, ..plain };
            kinds.extend(
                [
                    plain.deed,
                    Deed::Claim,
                    Deed::Void(Reason::Fence),
                    Deed::Lease(Lease { from: 500_000, lane: 2 }),
                ]
                .map(|deed| Order { deed, ..order }),
            );
            let subjects =
                [40_000, 1 << 16, (1 << 49) - 1, (3 << 48) - 1].map(|it| PaidFor::Sale(SaleNumber(it)));
            kinds.push(Order { paid_for: PaidFor::Refund(3), ..order });
            kinds.extend(subjects.map(|paid_for| Order { paid_for, ..order }));
        }
    }
    for (&first, &second) in kinds.iter().flat_map(|first| kinds.iter().map(move |second| (first, second))) {
        let orders = vec![first, Order { seq: 6, ..second }];
        let batch = Batch { ward: charter.member(ANN).ward, stamp: Default::default(), round: 0, orders };
        assert_eq!(Batch::from_bytes(&batch.to_bytes(&charter), &charter), Ok(batch));
    }
}
