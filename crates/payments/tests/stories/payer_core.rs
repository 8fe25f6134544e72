//! A device's rules alone, called as a careless transport might call them.

use harrow_base::disk::Disk;
use harrow_base::{RequestId, Start};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Change, Move};
use harrow_ledger::Context;
use harrow_ledger::balance::TakingsEvidence;
use harrow_ledger::papers::{
    Batch, Certificate, Check, Clearance, Credited, Grounds, HistoryQuery, Objections, Order, Reports, Stamp,
    Tally, Total, View,
};
use harrow_ledger::rules::Objection;
use harrow_ledger::wallet::{Doubt, Need, Payer, Stage, Takings, TakingsBounds, Views};
use harrow_payments::wallet::PaidFor;

use crate::cheats::order;
use crate::closing_the_books::{WEEK_S, trade};
use crate::exchange::*;
use crate::history::forget;
use crate::stewards_word::{WORDS, amend, exchange};
use crate::witness_core::{NOW, Scratch, context, first_witness, opening, witness};

const REQUEST: RequestId = RequestId(1);
const NO_TAKINGS: TakingsBounds = TakingsBounds { at_least: 0, at_most: Some(0) };

fn restarted(cx: &mut Context, disk: &Disk) -> Payer {
    Payer::load(cx, ANN, secret(ANN), false, disk, Start::Restart).unwrap()
}

/// All that has been written so far.
fn disk_of(cx: &mut Context) -> Disk {
    let mut disk = Disk::new();
    std::mem::take(cx.writes).apply_to(&mut disk);
    disk
}

fn key_in(payer: &mut Payer, cx: &mut Context) {
    payer.key_in(cx, REQUEST, purchase(ANN, CAT, 500, PaidFor::Anything), NO_TAKINGS);
}

/// Ann's first handset, which has signed its first payment.
fn with_an_order(cx: &mut Context) -> Payer {
    let mut payer = Payer::load(cx, ANN, secret(ANN), false, &Disk::new(), Start::Founding).unwrap();
    key_in(&mut payer, cx);
    payer.sign_request(cx, NO_TAKINGS).unwrap();
    payer
}

/// Three witnesses with this disk answer the query. Says whether the device believes them.
fn tell(payer: &mut Payer, cx: &mut Context, disk: &Disk, query: &HistoryQuery) -> bool {
    (0..3).any(|seat| {
        let (answer, tag) = witness(cx, ANN, seat, disk, Start::Founding).tell_history(cx, query).unwrap();
        payer.hear_history(cx, &answer, tag).is_some()
    })
}

#[test]
fn a_restarted_device_signs_nothing_before_its_claim_is_certified() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let cx = &mut context(charter, scratch);
    harrow_ledger::wallet::open_account(ANN, cx.writes);
    let disk = disk_of(cx);
    let mut payer = restarted(cx, &disk);
    key_in(&mut payer, cx);
    assert_eq!(payer.sign_request(cx, NO_TAKINGS), None);
    payer.claim(cx);
    assert!(payer.in_hand().unwrap().is_claim() && payer.sign_request(cx, NO_TAKINGS).is_none());
}

#[test]
fn a_blank_disk_has_not_caught_up_merely_because_a_request_is_saved_on_it() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let cx = &mut context(charter, scratch);
    key_in(&mut restarted(cx, &Disk::new()), cx);
    let blank = disk_of(cx);
    with_an_order(cx);
    let first = disk_of(cx);
    assert_eq!([blank, first].map(|it| restarted(cx, &it).is_taking_over()), [true, false]);
}

#[test]
fn an_order_is_saved_as_it_is_chosen() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let cx = &mut context(charter, scratch);
    let (order, disk) = (with_an_order(cx).in_hand().unwrap(), disk_of(cx));
    assert_eq!(restarted(cx, &disk).poll_need(), Some(Need::Certify(order)));
}

#[test]
fn a_device_that_has_opened_a_later_round_believes_no_forged_report_and_never_goes_back() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let cx = &mut context(charter, scratch);
    let mut payer = with_an_order(cx);
    let batch = Batch {
        ward: charter.member(ANN).ward,
        stamp: Stamp::at(NOW),
        round: 0,
        orders: Vec::from_iter(payer.in_hand()),
    };
    let (mut tally, locked) = (Tally::default(), [(0, Objection::Locked)].into());
    tally.sign(&batch, 0, locked, &relay_secret(charter.witnesses(ANN)[0]), charter);
    payer.hear_objections(Certificate { batch, tally }.verify(charter, &Pairings).unwrap(), charter);

    let (opening, mut reports) = (payer.open_round(cx).unwrap(), None);
    let disk = disk_of(cx);
    for seat in 0..5 {
        let opening = opening.verify(charter, &Pairings).unwrap();
        assert!(witness(cx, ANN, seat, &Disk::new(), Start::Founding).promise(cx, opening, &mut reports));
    }
    let reports = reports.unwrap();
    let forged = Reports { by_seat: reports.by_seat.clone(), ..Reports::none(ANN, 0) };
    assert!(payer.hear_reports(cx, &forged).is_none() && payer.hear_reports(cx, &reports).is_some());
    assert_eq!(restarted(cx, &disk).poll_need(), Some(Need::Unlock));
}

#[test]
fn prevotes_that_nobody_signed_are_no_grounds_for_a_ballot() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let (cx, mut reports, order) = (&mut context(charter, scratch), None, order(ANN, 0, BEN, 100));
    first_witness(cx, ANN, &Disk::new(), Start::Founding).promise(
        cx,
        opening(charter).as_ref(),
        &mut reports,
    );
    let mut grounds = Grounds { reports: reports.unwrap(), clearance: None };
    assert!(grounds.are_genuine(&order, charter, &Pairings));

    let batch =
        Batch { ward: charter.member(ANN).ward, stamp: Stamp::at(NOW), round: 1, orders: vec![order] };
    let prevotes =
        Tally { votes: (0..5).map(|seat| (seat, Objections::new())).collect(), ..Tally::default() };
    assert!(grounds.clearance.insert(Clearance { batch, prevotes }).clears(&order));
    assert!(!grounds.are_genuine(&order, charter, &Pairings));
}

#[test]
fn an_answer_counts_only_for_the_query_that_names_every_pending_request() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let cx = &mut context(charter, scratch);
    let mut payer = restarted(cx, &Disk::new());
    let early = payer.catch_up().query().clone();
    key_in(&mut payer, cx);
    let late = payer.catch_up().query().clone();
    assert_eq!([early, late].map(|query| tell(&mut payer, cx, &Disk::new(), &query)), [false, true]);
}

#[test]
fn a_request_from_before_the_start_lapses_over_lost_history_and_is_still_sought() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    forget(&mut exchange, &[0], false);
    let forgetful = &exchange.disks[&exchange.witnesses(ANN)[0]];

    let scratch = &mut Scratch::new();
    let cx = &mut context(&exchange.charter, scratch);
    key_in(&mut restarted(cx, &Disk::new()), cx);
    let disk = disk_of(cx);
    let mut payer = restarted(cx, &disk);
    let has_caught_up = (0..5).chain(0..3).any(|seat| {
        let core = witness(cx, ANN, seat, forgetful, Start::Founding);
        let (answer, tag) = core.tell_history(cx, payer.catch_up().query()).unwrap();
        payer.hear_history(cx, &answer, tag).is_some()
    });
    assert!(has_caught_up);
    assert_eq!(payer.payments().get(REQUEST).unwrap().stage, Stage::Lapsing);
    assert_eq!(payer.catch_up().query().ids.len(), 1);
}

#[test]
fn the_first_page_of_history_shows_a_blank_device_every_refund() {
    let mut exchange = Exchange::new();
    exchange.pay(BEN, ANN, 450);
    trade(&mut exchange, ANN, BEN);
    exchange.key_in(handset(ANN), purchase(ANN, BEN, 450, PaidFor::Refund(0))).unwrap();
    trade(&mut exchange, ANN, BEN);

    let scratch = &mut Scratch::new();
    let cx = &mut context(&exchange.charter, scratch);
    let mut payer = restarted(cx, &Disk::new());
    let query = payer.catch_up().query().clone();
    assert!(tell(&mut payer, cx, &exchange.disks[&exchange.witnesses(ANN)[0]], &query));
    assert!(payer.has_past_refund(BEN, 0));
}

#[test]
fn it_takes_five_views_to_show_that_a_till_lacks_none_of_its_own_wards_payments() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let (cx, mut views) = (&mut context(charter, scratch), Views::default());
    let (payer, mut check) = (restarted(cx, &Disk::new()), Check::new(ANN, views.ask(cx)));
    let takings = &Takings::load(ANN, &Disk::new(), charter).unwrap()[charter.member(ANN).ward.index()];
    for seat in 0..5 {
        witness(cx, ANN, seat, &Disk::new(), Start::Founding).add_view(cx, &mut check);
        assert!(views.hear(&check, payer.key(), charter));
        let finding = views.judge(takings, Doubt { at: NOW, held: 0 }, charter);
        assert_eq!(finding.unseen, (seat == 4).then_some(0));
    }
}

/// The till holds 500 that one seat has only voted for, and lacks 500 that all have certified.
#[test]
fn an_open_taking_that_the_till_holds_hides_no_certified_one_that_it_lacks() {
    let mut exchange = Exchange::new();
    exchange.pay(BEN, ANN, 500);
    exchange.wait_s(60);
    let (charter, scratch) = (&exchange.charter, &mut Scratch::new());
    let (mut views, ward) = (Views::default(), charter.member(ANN).ward.index());
    let mut check = Check::new(ANN, views.ask(&mut context(charter, scratch)));
    let [held, missed] = [BEN, CAT].map(|payer| Total::of(payer, 0, amount(500)));
    for (seat, &relay) in charter.witnesses(ANN).iter().enumerate().take(5) {
        let mut credited = vec![Credited::default(); 2];
        credited[ward] =
            Credited { certified: missed, open: Some(if seat == 0 { held } else { Total::ZERO }) };
        let view = View { next: 0, is_open: false, edition: 0, credited };
        check.add(seat, (view, Some(0)), &relay_secret(relay), charter);
    }
    assert!(views.hear(&check, &secret(ANN), charter));
    let takings = &Takings::load(ANN, &exchange.copy_disk(ANN), charter).unwrap()[ward];
    assert_eq!(views.judge(takings, Doubt { at: NOW, held: 500 }, charter).unseen, Some(500));
}

/// A blank till is told of 300, is paid 100, and is then told of 550 by witnesses that have yet to count the 100.
#[test]
fn a_floor_that_a_later_check_raises_is_not_taken_to_include_a_new_taking() {
    let mut exchange = Exchange::new();
    exchange.pay(BEN, ANN, 100);
    exchange.wait_s(60);
    let (charter, scratch) = (&exchange.charter, &mut Scratch::new());
    let (cx, ward) = (&mut context(charter, scratch), charter.member(ANN).ward.index());
    let [blank, paid] = [Disk::new(), exchange.copy_disk(ANN)]
        .map(|it| Takings::load(ANN, &it, charter).unwrap().remove(ward));
    let (mut views, mut evidence) = (Views::default(), TakingsEvidence::new(NOW, &blank, false));
    let mut hear = |mut takings: Takings, certified| {
        let (mut check, mut credited) = (Check::new(ANN, views.ask(cx)), vec![Credited::default(); 2]);
        credited[ward] = Credited { certified, open: Some(Total::ZERO) };
        let view = View { next: 0, is_open: false, edition: 0, credited };
        for (seat, &relay) in charter.witnesses(ANN).iter().enumerate() {
            check.add(seat, (view.clone(), Some(0)), &relay_secret(relay), charter);
        }
        assert!(views.hear(&check, &secret(ANN), charter));
        evidence.judge(cx, &mut takings, &views);
        (takings.at_least(), evidence.exact_at(&takings).is_some())
    };
    let forgotten = Total::of(CAT, 0, amount(300));
    assert_eq!(hear(blank, forgotten), (300, true));
    assert_eq!(hear(paid, forgotten + Total::of(CAT, 1, amount(250))), (550, false));
}

/// Only an account that has moved to a new key can have had a bypass, after which the history may give an order the wrong epoch.
#[test]
fn after_a_move_a_request_lapses_if_its_number_payee_and_sum_are_certified_in_another_epoch() {
    let mut exchange = exchange();
    let (founding, scratch) = (&exchange.charter.clone(), &mut Scratch::new());
    let mut payer = with_an_order(&mut context(founding, scratch));
    amend(&mut exchange, Change::Move(Move::sign(ANN, 1, &WORDS, founding)), &[]);

    let (charter, mut tally) = (&exchange.charter, Tally::default());
    let orders = vec![Order { round: 1, ..order(ANN, 0, CAT, 500) }];
    let batch = Batch { ward: charter.member(ANN).ward, stamp: Stamp::at(NOW), round: 0, orders };
    for (seat, &relay) in charter.witnesses(ANN).iter().enumerate() {
        tally.sign(&batch, seat, Objections::new(), &relay_secret(relay), charter);
    }
    let certificate = Certificate { batch, tally };
    payer.settle(&mut context(charter, scratch), certificate.verify(charter, &Pairings).unwrap()).unwrap();
    assert_eq!(payer.payments().get(REQUEST).unwrap().stage, Stage::Lapsing);
}
