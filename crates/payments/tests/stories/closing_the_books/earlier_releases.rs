//! Books that an earlier release closed.

use harrow_base::disk::Disk;
use harrow_ledger::papers::{Checkpoint, ClosedBooks, Height, Stamp};
use harrow_payments::wallet::Outcome::Completed;

use super::{WEEK_S, a_week_after_trade, closed, pay_and_back_up, trade};
use crate::checkpoints::put_dated_closing;
use crate::exchange::*;

/// Five have signed its bytes as they were.
#[test]
fn a_closing_from_before_takeovers_were_kept_still_verifies() {
    let (accounts, paid) = (vec![(ANN, 29u32, 290i128, None::<()>)], vec![(BEN, 290i128)]);
    let ward = |member| charter().member(member).ward;
    let bytes = postcard::to_allocvec(&(accounts, paid, vec![(CAT, ward(VENDOR), 7i128)])).unwrap();
    let closing = Checkpoint::of(ward(ANN), Height::Midnight(Stamp(0)), &bytes);
    let old = ClosedBooks::try_from((closing, bytes.clone())).unwrap();
    assert_eq!((old.bytes(), old.totals().account(ANN).next), (&bytes[..], 29));
    assert_eq!((old.totals().paid[&BEN].sum, old.totals().proven[&(CAT, ward(VENDOR))]), (290, 7));
}

/// The witnesses have an earlier release's closing, and no history.
fn forget_takeovers(exchange: &mut Exchange) {
    let totals = closed(exchange, exchange.witnesses(ANN)[0]).unwrap().totals().clone();
    put_dated_closing(exchange, &exchange.witnesses(ANN), Stamp::horizon(exchange.now), &totals);
    crate::history::forget(exchange, &[0, 1, 2, 3, 4, 5, 6], true);
}

#[test]
fn a_blank_handsets_payment_outlives_a_restart_though_the_first_release_closed_the_books() {
    let mut exchange = a_week_after_trade();
    exchange.is_held_wanted = Some(true);
    forget_takeovers(&mut exchange);
    exchange.restart_from(handset(ANN), Disk::new());
    let (requests, disk) = pay_and_back_up(&mut exchange, 1);
    exchange.restart_from(handset(ANN), disk);
    exchange.wait_s(4 * 3600);
    assert_eq!(exchange.outcome(requests[0]), Some(Completed), "it is not paid");
    exchange.assert_asked_about(&[]);
}

/// Its mark may have the top bit, and the handset's clock makes it young.
#[test]
fn an_earlier_versions_request_is_not_paid_again_though_the_closed_books_lack_its_mark() {
    let mut exchange = Exchange::new();
    exchange.restart_from(handset(ANN), Disk::new());
    let (_, mut backup) = pay_and_back_up(&mut exchange, 1);
    let backed_up_at = exchange.now;
    crate::history::as_keyed_in_before_claims(&mut backup);
    exchange.settle();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    forget_takeovers(&mut exchange);
    exchange.clock_lags.insert(handset(ANN), exchange.now.since(backed_up_at));
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(4 * 3600);
    assert_eq!([ANN, CAT].map(|member| exchange.balance(member)), [-800, 500]);
}
