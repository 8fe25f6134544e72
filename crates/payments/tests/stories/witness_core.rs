//! The core alone, called as a careless transport might call it.

use harrow_base::disk::{Disk, Writes};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Change, Move};
use harrow_charter::{Charter, MemberId};
use harrow_ledger::Context;
use harrow_ledger::papers::{
    Challenge, Check, ClosedBooks, DAY, HistoryQuery, Nonce, Opening, Order, Record, RunningTotals, Seats,
    Stamp, Submission, Tally, Total, Totals, Verified,
};
use harrow_ledger::wallet::Notice;
use harrow_ledger::witness::{LOG_END, WitnessCore};
use rand::SeedableRng;

use crate::cheats::order;
use crate::exchange::*;
use crate::stewards_word::{WORDS, amend, exchange};

pub const NOW: Time = Time::from_secs(10 * DAY.as_secs());

pub struct Scratch {
    dice: Dice,
    pub writes: Writes,
    notices: Vec<Notice>,
}

impl Scratch {
    pub fn new() -> Self {
        Self { dice: Dice::seed_from_u64(1), writes: Writes::default(), notices: Vec::new() }
    }
}

pub fn context<'a>(charter: &'a Charter, Scratch { dice, writes, notices }: &'a mut Scratch) -> Context<'a> {
    Context { now: NOW, date: NOW, has_date: true, charter, verifier: &Pairings, dice, writes, notices }
}

pub fn first_witness(context: &mut Context, of: MemberId, disk: &Disk, start: Start) -> WitnessCore {
    witness(context, of, 0, disk, start)
}

pub fn witness(context: &mut Context, of: MemberId, seat: usize, disk: &Disk, start: Start) -> WitnessCore {
    let (ward, relay) = (context.charter.member(of).ward, context.charter.witnesses(of)[seat]);
    WitnessCore::load(context, ward, seat, relay_secret(relay), disk, start).unwrap()
}

fn submission(order: Order, charter: &Charter) -> Verified<Submission> {
    let signed = order.sign(&secret(order.payer), charter);
    let submission = Submission::gather(&[signed], Stamp::at(NOW), charter).unwrap();
    submission.verify(charter, &Pairings).unwrap().cloned()
}

pub fn opening(charter: &Charter) -> Verified<Opening> {
    Opening::sign(ANN, 0, 1, 0, &secret(ANN), charter).verify(charter, &Pairings).unwrap().cloned()
}

fn votes(core: &mut WitnessCore, context: &mut Context, submission: &Verified<Submission>) -> bool {
    let mut tally = Tally::default();
    core.vote(context, submission.as_ref(), &mut None, &mut tally);
    tally.backers(0).contains(0)
}

/// Whether it signs a vote, a report, a page of history and a checkpoint that are for Ann's ward.
fn what_it_signs(of: MemberId, start: Start) -> [bool; 4] {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let context = &mut context(charter, scratch);
    let query = HistoryQuery::new(ANN, 0);
    let mut checkpoint = ClosedBooks::unsigned(charter.member(ANN).ward, Totals::default()).checkpoint;

    let mut core = first_witness(context, of, &Disk::new(), start);
    core.sign_checkpoint(context, &mut checkpoint);
    [
        votes(&mut core, context, &submission(order(ANN, 0, BEN, 100), charter)),
        core.promise(context, opening(charter).as_ref(), &mut None),
        core.tell_history(context, &query).is_some(),
        checkpoint.endorsement.count() > 0,
    ]
}

#[test]
fn a_waking_witness_signs_nothing() {
    assert_eq!(what_it_signs(ANN, Start::Founding), [true; 4]);
    assert_eq!(what_it_signs(ANN, Start::Restart), [false; 4]);
}

#[test]
fn a_witness_signs_nothing_for_another_ward() {
    assert_eq!(what_it_signs(VENDOR, Start::Founding), [false; 4]);
}

#[test]
fn a_waking_witness_gives_no_figure_to_a_handset_or_an_auditor() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    for (start, is_awake) in [(Start::Founding, true), (Start::Restart, false)] {
        let core = first_witness(&mut context(charter, scratch), ANN, &Disk::new(), start);
        let given = [
            core.vouch(&context(charter, scratch), &mut core.draft_voucher(VENDOR, charter)),
            core.add_view(&context(charter, scratch), &mut Check::new(ANN, Nonce(1))),
            core.net_position(ANN, charter).is_some(),
            core.own_records(0, LOG_END).is_some(),
        ];
        assert_eq!(given, [is_awake; 4]);
    }
}

#[test]
fn giving_up_on_every_peer_does_not_wake_a_witness() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let context = &mut context(charter, scratch);
    let mut core = first_witness(context, ANN, &Disk::new(), Start::Restart);
    for wait in [Duration::ZERO, DAY * 1000] {
        context.now = NOW + wait;
        assert!(!core.finish_comparing(context, Seats::default().others()) && !core.is_awake());
    }
}

#[test]
fn the_writes_of_a_vote_hold_the_lock_that_turns_down_a_rival() {
    let (charter, mut disk) = (&charter(), Disk::new());
    let voted = [BEN, CAT, BEN].map(|payee| {
        let mut scratch = Scratch::new();
        let context = &mut context(charter, &mut scratch);
        let mut core = first_witness(context, ANN, &disk, Start::Founding);
        let has_voted = votes(&mut core, context, &submission(order(ANN, 0, payee, 100), charter));
        scratch.writes.apply_to(&mut disk);
        has_voted
    });
    assert_eq!(voted, [true, false, true]);
}

#[test]
fn a_paper_that_was_verified_before_its_key_was_moved_gets_no_signature() {
    let mut exchange = exchange();
    let (submission, opening) =
        (submission(order(ANN, 0, BEN, 100), &exchange.charter), opening(&exchange.charter));
    let proof = Move::sign(ANN, 1, &WORDS, &exchange.charter);
    amend(&mut exchange, Change::Move(proof), &[]);

    let scratch = &mut Scratch::new();
    let context = &mut context(&exchange.charter, scratch);
    let mut core = first_witness(context, ANN, &Disk::new(), Start::Founding);
    assert!(!votes(&mut core, context, &submission));
    assert!(!core.promise(context, opening.as_ref(), &mut None));
}

/// That of a witness of Ann's, after she has paid 700 to the other ward's vendor.
fn disk_after_a_payment() -> Disk {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 700);
    exchange.settle();
    exchange.disks[&exchange.witnesses(ANN)[0]].clone()
}

#[test]
fn a_witness_vouches_for_no_more_than_its_certificates() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let context = &mut context(charter, scratch);
    let core = first_witness(context, ANN, &disk_after_a_payment(), Start::Founding);
    let mut voucher = core.draft_voucher(VENDOR, charter);
    voucher.body.lines[0].1 += 1;
    assert!(core.vouch(context, &mut voucher));
    assert_eq!(voucher.body.sum_for(VENDOR), 700);
}

#[test]
fn a_witness_signs_no_totals_that_leave_a_payment_out() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let context = &mut context(charter, scratch);
    let core = first_witness(context, ANN, &disk_after_a_payment(), Start::Founding);
    let changes: [fn(&mut RunningTotals); 3] =
        [|_| (), |it| it.lines[0].1 = Total::ZERO, |it| it.ceiling.as_mut().unwrap().certified = Total::ZERO];
    let signed = changes.map(|change| {
        let question = (charter.member(VENDOR).ward, Total::ZERO, 0);
        let mut totals = core.draft_totals(question, Some(Challenge::default()), charter).unwrap();
        change(&mut totals.body);
        core.sign_totals(context, &mut totals)
    });
    assert_eq!(signed, [true, false, false]);
}

#[test]
fn totals_are_fresh_only_under_the_witnesss_own_challenge() {
    let (charter, scratch) = (&charter(), &mut Scratch::new());
    let context = &mut context(charter, scratch);
    let (mut core, mut own) =
        (first_witness(context, VENDOR, &Disk::new(), Start::Restart), Challenge::default());
    core.add_to_challenge(context, &mut own, &[]);
    let signers = [0, 1, 2, 3, 4].map(|seat| witness(context, ANN, seat, &Disk::new(), Start::Founding));
    for (challenge, complete_at) in [(Challenge::default(), None), (own, Some(NOW))] {
        let mut totals =
            signers[0].draft_totals((core.ward(), Total::ZERO, 0), Some(challenge), charter).unwrap();
        assert!(signers.iter().all(|it| it.sign_totals(context, &mut totals)));
        core.learn(context, Record::Totals(totals).verify(charter, &Pairings).unwrap());
        assert_eq!(core.complete_at(signers[0].ward()), complete_at);
    }
}
