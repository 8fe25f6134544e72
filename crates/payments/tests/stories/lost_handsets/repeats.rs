//! A client repeats a request's id on a disk that does not know it.

use harrow_base::RequestId;
use harrow_base::disk::Disk;
use harrow_ledger::papers::{Deed, Mark, Order, SaleNumber, Stamp};
use harrow_payments::wallet::Outcome::{self, Completed, Released};
use harrow_payments::wallet::{Novelty, PaidFor, PayError, Purchase, Terms, Waiting};
use itertools::iproduct;

use crate::closing_the_books::{WEEK_S, trade};
use crate::dead_witnesses::kill;
use crate::exchange::*;
use crate::history::forget;
use crate::standing_orders::{ask_for, rent};

const ID: RequestId = RequestId(1 << 40);
const OTHER_ID: RequestId = RequestId(1 << 41);

fn send(exchange: &mut Exchange, id: RequestId, purchase: Purchase) {
    let payer = purchase.payer;
    exchange
        .with_wallet(payer, |wallet, turn| {
            wallet.pay_as(turn, id, purchase, Terms::Current, Novelty::MayBeRepeat)
        })
        .unwrap();
}

fn pay_cat(exchange: &mut Exchange, id: RequestId, sum: u64) {
    send(exchange, id, purchase(ANN, CAT, sum, PaidFor::Anything));
}

/// A payment that is keyed in before the disk has caught up is held for any earlier one to its payee.
fn confirm_if_held(exchange: &mut Exchange, id: RequestId) {
    exchange.with_wallet(ANN, |wallet, turn| wallet.confirm(turn, id)).unwrap();
    exchange.settle();
}

/// By Ann's present disk.
fn listed(exchange: &mut Exchange, id: RequestId) -> Option<Outcome> {
    exchange.payments(ANN).iter().find(|it| it.request == id).unwrap().outcome
}

/// After the first try, with or without more trade, Ann goes back to an old disk or a blank one. The next try comes at once,
/// or after that has caught up, or after it has listed its past.
fn after_each_loss(first_try: impl Fn(&mut Exchange), next_try: impl Fn(&mut Exchange)) {
    for (is_buried, is_blank, wait_s) in iproduct!([false, true], [false, true], [0, 200, 4 * 3600]) {
        println!("buried: {is_buried}, blank: {is_blank}, after {wait_s} s");
        let mut exchange = Exchange::in_use();
        let backup = if is_blank { Disk::new() } else { exchange.copy_disk(ANN) };
        if is_buried {
            trade(&mut exchange, ANN, BEN);
        }
        first_try(&mut exchange);
        exchange.settle();
        if is_buried {
            trade(&mut exchange, ANN, BEN);
            exchange.wait_s(WEEK_S);
        }
        exchange.restart_from(handset(ANN), backup);
        if wait_s > 0 {
            exchange.wait_s(wait_s);
        }
        next_try(&mut exchange);
    }
}

#[test]
fn a_repeated_id_is_paid_once_and_a_new_one_for_the_same_purchase_is_paid_unasked() {
    after_each_loss(
        |exchange| pay_cat(exchange, ID, 100),
        |exchange| {
            [ID, OTHER_ID].into_iter().for_each(|id| pay_cat(exchange, id, 100));
            exchange.settle();
            assert_eq!([ID, OTHER_ID].map(|id| listed(exchange, id)), [Some(Completed); 2]);
            assert_eq!(exchange.balance(CAT), 200);
            let past = exchange.wallet(ANN).past_payments(ANN);
            assert!(past.iter().all(|(order, _)| order.amount() != 100), "the statement has it twice");
        },
    );
}

#[test]
fn a_repeat_is_neither_refused_for_the_funds_that_it_has_spent_nor_released() {
    let sum = |exchange: &Exchange| exchange.charter.credit_limit(ANN).hundredths() / 2 + 1;
    after_each_loss(
        |exchange| pay_cat(exchange, ID, sum(exchange)),
        |exchange| {
            pay_cat(exchange, ID, sum(exchange));
            exchange.release(ANN, ID);
            exchange.switch_on(handset(ANN));
            exchange.settle();
            assert_eq!(
                (listed(exchange, ID), exchange.balance(CAT)),
                (Some(Completed), sum(exchange).into())
            );
        },
    );
}

#[test]
fn a_repeat_of_a_payment_that_was_released_is_not_paid() {
    let first_try = |exchange: &mut Exchange| {
        exchange.mute(handset(ANN));
        pay_cat(exchange, ID, 100);
        exchange.wait_s(1);
        exchange.release(ANN, ID);
    };
    after_each_loss(first_try, |exchange| {
        pay_cat(exchange, ID, 100);
        exchange.settle();
        assert_eq!((listed(exchange, ID), exchange.balance(CAT)), (Some(Released), 0));
    });
}

#[test]
fn the_member_is_asked_if_the_same_was_paid_by_an_order_that_names_no_id() {
    after_each_loss(
        |exchange| _ = exchange.pay(ANN, CAT, 100),
        |exchange| {
            pay_cat(exchange, ID, 100);
            pay_cat(exchange, OTHER_ID, 1);
            exchange.settle();
            confirm_if_held(exchange, OTHER_ID);
            assert_eq!(exchange.balance(CAT), 101);
            exchange.answer(handset(ANN), &[ID], &[]);
            assert_eq!(exchange.balance(CAT), 201);
        },
    );
}

#[test]
fn and_if_the_witnesses_that_hold_the_history_are_out_of_reach() {
    for wait_s in [0, 4 * 3600] {
        let mut exchange = Exchange::new();
        pay_cat(&mut exchange, ID, 100);
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        forget(&mut exchange, &[0, 1, 2], false);
        kill(&mut exchange, &[5, 6]);
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.wait_s(wait_s);
        pay_cat(&mut exchange, ID, 100);
        exchange.wait_s(900);
        assert_eq!((exchange.held_on(handset(ANN)), exchange.balance(CAT)), (vec![ID], 100));
    }
}

#[test]
fn a_repeated_refund_is_shown_as_made_and_is_made_once() {
    for wait_s in [0, 3600] {
        let mut exchange = Exchange::in_use();
        exchange.pay(BEN, ANN, 900);
        exchange.wait_s(300);
        let (backup, refund) = (exchange.copy_disk(ANN), purchase(ANN, BEN, 200, PaidFor::Refund(0)));
        send(&mut exchange, ID, refund.clone());
        exchange.settle();
        exchange.restart_from(handset(ANN), backup);
        exchange.wait_s(wait_s);
        send(&mut exchange, ID, refund);
        exchange.settle();
        assert_eq!((listed(&mut exchange, ID), exchange.balance(BEN)), (Some(Completed), -700));
    }
}

#[test]
fn a_repeat_of_a_payment_that_was_refused_is_not_paid_once_there_are_funds() {
    let first_try = |exchange: &mut Exchange| {
        let purchase = purchase(ANN, CAT, LIMIT + 100, PaidFor::Anything);
        exchange.with_wallet(ANN, |wallet, turn| wallet.announce(turn, &purchase));
        exchange.wait_s(0);
        send(exchange, ID, purchase);
        exchange.settle();
        assert_eq!(listed(exchange, ID), Some(Outcome::Refused));
        exchange.pay(DAN, ANN, 900);
    };
    after_each_loss(first_try, |exchange| {
        pay_cat(exchange, ID, LIMIT + 100);
        exchange.settle();
        assert_eq!((listed(exchange, ID), exchange.balance(CAT)), (Some(Outcome::Refused), 0), "it was paid");
    });
}

#[test]
fn no_mark_that_an_earlier_release_drew_passes_for_another_requests() {
    for (top_bits, wait_s) in iproduct!(0..4, [0, 4 * 3600]) {
        let mut exchange = Exchange::new();
        exchange.switch_off(handset(ANN));
        let order = Order::plain(ANN, 0, Deed::Pay { payee: CAT, amount: amount(100) });
        let mark = Some(Mark::new(top_bits << 30 | 77));
        exchange.certify_as_ann(Order { mark, ..order }, Stamp::at(exchange.now));
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.wait_s(wait_s);
        pay_cat(&mut exchange, ID, 100);
        exchange.settle();
        assert_eq!((exchange.held_on(handset(ANN)), exchange.balance(CAT)), (vec![ID], 100), "{top_bits}");
    }
}

fn repeat_a_week_later(wait_s: u64) {
    let mut exchange = Exchange::in_use();
    let (backup, made_at) = (exchange.copy_disk(ANN), exchange.now);
    pay_cat(&mut exchange, ID, 100);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(wait_s);
    pay_cat(&mut exchange, ID, 100);
    exchange.settle();
    let repeat = exchange.payments(ANN).into_iter().find(|it| it.request == ID).unwrap();
    assert!(repeat.keyed_at.since(made_at).as_secs() < 86_400, "it has moved to another day");
}

#[test]
fn a_repeat_keeps_the_date_of_its_first_try() {
    repeat_a_week_later(4 * 3600);
}

#[test]
fn and_so_does_one_that_comes_before_the_past_is_listed() {
    repeat_a_week_later(0);
}

#[test]
#[should_panic(expected = "she is asked again")]
fn a_programs_regular_payment_is_held_only_once_after_a_recovery() {
    let mut exchange = Exchange::in_use();
    exchange.pay(ANN, CAT, 100);
    exchange.settle();
    exchange.settle_from(ANN, Disk::new());
    pay_cat(&mut exchange, ID, 100);
    exchange.settle();
    exchange.answer(handset(ANN), &[ID], &[]);
    exchange.wait_s(WEEK_S);
    pay_cat(&mut exchange, OTHER_ID, 100);
    exchange.settle();
    assert_eq!(listed(&mut exchange, OTHER_ID), Some(Completed), "she is asked again");
}

/// A client asks for "the rest", and each disk works that out from the refunds that it knows of.
fn repeat_a_refund_of_the_rest(is_released: bool, wait_s: u64) -> Exchange {
    let mut exchange = Exchange::in_use();
    exchange.pay(BEN, ANN, 1000);
    exchange.wait_s(300);
    let backup = exchange.copy_disk(ANN);
    exchange.mute(handset(ANN));
    send(&mut exchange, ID, refund(700));
    exchange.wait_s(1);
    if is_released {
        exchange.release(ANN, ID);
    }
    exchange.settle();
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(wait_s);
    send(&mut exchange, ID, refund(1000));
    exchange.settle();
    exchange
}

fn refund(sum: u64) -> Purchase {
    purchase(ANN, BEN, sum, PaidFor::Refund(0))
}

#[test]
fn a_refund_of_the_rest_ends_as_its_first_try_did_though_an_old_disk_makes_it_another_sum() {
    for (is_released, wait_s) in iproduct!([false, true], [0, 3600]) {
        let mut exchange = repeat_a_refund_of_the_rest(is_released, wait_s);
        let expected = if is_released { (Some(Released), -1000) } else { (Some(Completed), -300) };
        assert_eq!((listed(&mut exchange, ID), exchange.balance(BEN)), expected);
        assert!(is_released || exchange.payments(ANN).pop().unwrap().purchase == refund(700));
    }
}

#[test]
fn a_released_refund_of_the_rest_shows_no_sum_when_it_is_repeated() {
    for wait_s in [0, 3600] {
        let repeat = repeat_a_refund_of_the_rest(true, wait_s).payments(ANN).pop().unwrap();
        assert_eq!((repeat.request, repeat.outcome), (ID, Some(Released)));
        assert!(!repeat.is_sum_known, "it shows another sum than its first try");
        assert!(repeat_a_refund_of_the_rest(false, wait_s).payments(ANN).pop().unwrap().is_sum_known);
    }
}

#[test]
fn a_sale_that_a_lost_disk_has_paid_is_not_paid_again_unasked() {
    let buy = |exchange: &mut Exchange, number| {
        exchange.key_in(handset(ANN), purchase(ANN, CAT, 100, PaidFor::Sale(number))).unwrap()
    };
    let mut tagged = (0..).map(SaleNumber::drawn);
    let [paid, unpaid] = [(); 2].map(|()| tagged.next().unwrap());
    after_each_loss(
        |exchange| _ = buy(exchange, paid),
        |exchange| {
            let [again, other] = [paid, unpaid].map(|number| buy(exchange, number));
            exchange.settle();
            confirm_if_held(exchange, other);
            assert_eq!(exchange.balance(CAT), 200, "the sale was paid twice");
            exchange.answer(handset(ANN), &[again], &[]);
            assert_eq!(exchange.balance(CAT), 300);
        },
    );
}

#[test]
fn nor_if_the_client_then_repeats_the_payment_that_paid_it() {
    let sale = SaleNumber::drawn(0);
    let buy = || purchase(ANN, CAT, 100, PaidFor::Sale(sale));
    after_each_loss(
        |exchange| send(exchange, ID, buy()),
        |exchange| {
            let again = exchange.key_in(handset(ANN), buy()).unwrap();
            send(exchange, OTHER_ID, buy());
            send(exchange, ID, buy());
            exchange.settle();
            assert_eq!((listed(exchange, ID), exchange.balance(CAT)), (Some(Completed), 100));
            assert_eq!(exchange.held_on(handset(ANN)), [again, OTHER_ID]);
        },
    );
}

#[test]
fn a_repeat_of_a_payment_that_was_made_in_a_crowd_ends_as_that_did() {
    let first_try = |exchange: &mut Exchange| {
        exchange.market = Some(0.0);
        pay_cat(exchange, ID, 100);
        exchange.wait_s(600);
        exchange.market = None;
    };
    after_each_loss(first_try, |exchange| {
        pay_cat(exchange, ID, 100);
        exchange.settle();
        assert_eq!((listed(exchange, ID), exchange.balance(CAT)), (Some(Completed), 100));
    });
}

#[test]
fn a_replacement_whose_only_payment_is_a_repeat_still_has_the_lost_handset_hold_the_rest() {
    let mut exchange = Exchange::in_use();
    exchange.mute(handset(ANN));
    pay_cat(&mut exchange, ID, 100);
    let other = exchange.pay(ANN, BEN, 800);
    exchange.wait_s(1);
    let lost = exchange.copy_disk(ANN);
    exchange.restart_from(handset(ANN), Disk::new());
    pay_cat(&mut exchange, ID, 100);
    exchange.settle();
    assert!(exchange.is_balance_checked(handset(ANN), ANN));
    exchange.settle_from(ANN, lost);
    assert_eq!((exchange.held_on(handset(ANN)), exchange.balance(CAT)), (vec![other], 100));
}

/// The taking was of 1000.
fn restored_from_before_a_refund_of(sum: u64) -> Exchange {
    let mut exchange = Exchange::in_use();
    exchange.pay(BEN, ANN, 1000);
    exchange.wait_s(300);
    let backup = noticed(exchange.copy_disk(ANN));
    send(&mut exchange, ID, refund(sum));
    exchange.settle();
    exchange.restart_from(handset(ANN), backup);
    exchange
}

#[test]
fn refunds_do_not_pass_the_taking_once_a_repeat_has_turned_out_to_have_given_it_all() {
    for wait_s in [0, 3600] {
        let mut exchange = restored_from_before_a_refund_of(1000);
        send(&mut exchange, OTHER_ID, refund(300));
        if wait_s > 0 {
            exchange.wait_s(wait_s);
        }
        send(&mut exchange, ID, refund(700));
        exchange.settle();
        let answer = exchange.with_wallet(ANN, |wallet, turn| wallet.confirm(turn, OTHER_ID));
        exchange.settle();
        assert_eq!((exchange.balance(BEN), answer), (0, Err(PayError::MayBeRefunded)), "{wait_s} s");
    }
}

#[test]
fn nor_do_two_that_would_each_fit_beside_its_first_try() {
    const THIRD_ID: RequestId = RequestId(1 << 42);
    for wait_s in [None, Some(3600)] {
        let mut exchange = restored_from_before_a_refund_of(600);
        [OTHER_ID, THIRD_ID].into_iter().for_each(|id| send(&mut exchange, id, refund(300)));
        wait_s.into_iter().for_each(|it| exchange.wait_s(it));
        send(&mut exchange, ID, refund(400));
        exchange.settle();
        exchange.with_wallet(ANN, |wallet, turn| _ = [OTHER_ID, THIRD_ID].map(|id| wallet.confirm(turn, id)));
        exchange.settle();
        assert_eq!(exchange.balance(BEN), -100, "{wait_s:?}");
    }
}

#[test]
fn a_blank_handset_lists_each_earlier_payment_at_its_own_time() {
    let mut exchange = Exchange::in_use();
    let made_at = exchange.payments(ANN)[0].keyed_at;
    exchange.wait_s(5 * 3600);
    exchange.settle_from(ANN, Disk::new());
    assert!(exchange.wallet(ANN).past_payments(ANN)[0].1.abs_diff(made_at) <= Stamp::UNIT);
}

#[test]
fn a_released_refunds_repeat_is_answered_though_the_taking_has_been_refunded_since() {
    let mut exchange = Exchange::in_use();
    exchange.pay(BEN, ANN, 1000);
    exchange.wait_s(300);
    let backup = noticed(exchange.copy_disk(ANN));
    exchange.switch_on(handset(ANN));
    send(&mut exchange, ID, refund(600));
    exchange.release(ANN, ID);
    exchange.settle();
    assert_eq!(listed(&mut exchange, ID), Some(Released));
    pay_cat(&mut exchange, RequestId(1 << 42), 1);
    exchange.settle();
    exchange.settle_from(ANN, backup);
    send(&mut exchange, OTHER_ID, refund(1000));
    exchange.settle();
    send(&mut exchange, ID, refund(600));
    exchange.settle();
    assert_eq!((listed(&mut exchange, ID), exchange.balance(BEN)), (Some(Released), 0));
}

/// The first try bore no id, as none of 0.4.0's did. So nothing says whether the two are one payment.
#[test]
fn a_released_repeat_is_not_said_to_be_unpaid_if_an_order_with_no_id_looks_like_it() {
    let first_try = |exchange: &mut Exchange| _ = exchange.pay(ANN, CAT, 100);
    after_each_loss(first_try, |exchange| {
        pay_cat(exchange, ID, 100);
        exchange.wait_s(3600);
        assert_eq!(exchange.held_on(handset(ANN)), [ID]);
        exchange.release(ANN, ID);
        exchange.settle();
        let repeat = exchange.payments(ANN).into_iter().find(|it| it.request == ID).unwrap();
        assert_eq!((repeat.outcome, repeat.waiting), (None, Some(Waiting::Lapsed)));
        assert_eq!(exchange.balance(CAT), 100);
    });
}

#[test]
fn nor_if_it_is_released_before_it_is_held() {
    let first_try = |exchange: &mut Exchange| _ = exchange.pay(ANN, CAT, 100);
    after_each_loss(first_try, |exchange| {
        pay_cat(exchange, ID, 100);
        exchange.release(ANN, ID);
        exchange.settle();
        let repeat = exchange.payments(ANN).into_iter().find(|it| it.request == ID).unwrap();
        assert_eq!((repeat.outcome, repeat.waiting), (None, Some(Waiting::Lapsed)));
    });
}

#[test]
fn but_one_of_another_sum_has_an_outcome() {
    let first_try = |exchange: &mut Exchange| _ = exchange.pay(ANN, CAT, 99);
    after_each_loss(first_try, |exchange| {
        pay_cat(exchange, ID, 100);
        exchange.release(ANN, ID);
        exchange.settle();
        let ends = [(Some(Released), 99), (Some(Completed), 199)];
        assert!(ends.contains(&(listed(exchange, ID), exchange.balance(CAT))));
    });
}

#[test]
fn a_line_of_a_sheet_is_held_if_its_sum_has_changed_and_is_found_if_only_its_note_has() {
    let pay_line = |exchange: &mut Exchange, sum, note: &str| {
        let line = Purchase { note: note.into(), ..purchase(ANN, CAT, sum, PaidFor::Anything) };
        exchange
            .with_wallet(ANN, |wallet, turn| {
                wallet.pay_as(turn, ID, line, Terms::MayBeOld, Novelty::MayHaveChanged)
            })
            .unwrap();
        exchange.settle();
    };
    for (sum, note, held) in [(110, "Wages", vec![ID]), (100, "wages", vec![])] {
        after_each_loss(
            |exchange| pay_line(exchange, 100, "Wages"),
            |exchange| {
                pay_line(exchange, sum, note);
                assert_eq!((exchange.held_on(handset(ANN)), exchange.balance(CAT)), (held.clone(), 100));
            },
        );
    }
}

#[test]
fn a_month_that_was_paid_under_a_false_date_is_not_paid_again_at_another_sum() {
    after_each_loss(
        |exchange| _ = ask_for(exchange, rent(100, 1), 1),
        |exchange| {
            exchange.settle();
            let order = ask_for(exchange, rent(110, 0), 0);
            confirm_if_held(exchange, order.terms.request(0));
            assert_eq!(exchange.balance(CAT), 210);
            ask_for(exchange, order.clone(), 1);
            assert_eq!(
                (exchange.held_on(handset(ANN)), exchange.balance(CAT)),
                (vec![order.terms.request(1)], 210)
            );
        },
    );
}

#[test]
fn a_repeat_that_is_older_than_the_witnesses_history_is_held_and_a_new_request_is_paid() {
    for wait_s in [0, 200, 4 * 3600] {
        let mut exchange = Exchange::new();
        pay_cat(&mut exchange, ID, 100);
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        forget(&mut exchange, &[0, 1, 2, 3, 4, 5, 6], false);
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.wait_s(wait_s);
        pay_cat(&mut exchange, ID, 100);
        exchange.wait_s(900);
        exchange.pay(ANN, CAT, 1);
        exchange.wait_s(900);
        assert_eq!((exchange.held_on(handset(ANN)), exchange.balance(CAT)), (vec![ID], 101), "{wait_s} s");
    }
}
