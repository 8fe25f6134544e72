//! A payee loses the only certificate of a payment, and the ward finishes it with no word from the payer.

use harrow_base::RequestId;
use harrow_charter::signature::Signature;
use harrow_ledger::audit::open_votes;
use harrow_ledger::papers::{Deed, Grounds, Opening, Order, Record, Reports, Submission};
use harrow_ledger::rules::{Report, Round};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::{Completed, Released};
use itertools::iproduct;
use rayon::prelude::*;

use crate::bypasses::{anns_key, ballot, first_ballot};
use crate::cheats::{order, signed_by, submission};
use crate::clogging::move_key;
use crate::dead_witnesses::{clear_only_for, half_pay, kill, replace, submit_only_to};
use crate::exchange::*;
use crate::forged_papers::{prevotes_of, take_step};
use crate::stewards_word::{amend, exchange, freeze};

const HOUR_S: u64 = 3600;

/// Ben is shown the votes of the first five seats, and his handset is lost.
fn complete_and_lose(exchange: &mut Exchange, order: Order) {
    exchange.lose(|from, _, _| from != GUEST);
    let record = Record::Certificate(signed_by(exchange, order, 5));
    exchange.say(GUEST, handset(BEN), Message::Show { record });
    exchange.wait_s(60);
    assert_eq!(exchange.balance(BEN), 300);
    exchange.switch_off(handset(BEN));
}

/// The fifth voter dies with the ward's only copy.
fn lose_certificate() -> (Exchange, RequestId) {
    let mut exchange = exchange();
    let request = half_pay(&mut exchange, &[0, 1, 2, 3]);
    let (_, order) = open_votes(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap()[0];
    complete_and_lose(&mut exchange, order);
    kill(&mut exchange, &[4]);
    (exchange, request)
}

/// His balance on a blank handset, and whether it is checked.
fn recover_ben(exchange: &mut Exchange) -> (i128, bool) {
    exchange.restart_from(handset(BEN), Default::default());
    exchange.wait_s(12 * HOUR_S);
    assert_eq!(exchange.audit().findings, [""; 0]);
    (exchange.balance(BEN), exchange.is_balance_checked(handset(BEN), BEN))
}

/// Ann's opening reaches one seat.
fn open_only_at(exchange: &mut Exchange, round: Round, seat: usize) {
    let opening = Opening::sign(ANN, 0, round, 7, &anns_key(exchange), &exchange.charter);
    exchange.lose(|from, _, _| from != GUEST);
    exchange.say(GUEST, exchange.witnesses(ANN)[seat], Message::Open { opening });
}

/// The last that is heard of Ann.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Payer {
    Leaves,
    Cancels,
    Recovers,
    OnlyClaims,
    ClaimsALateRoundAtOneSeat,
    OpensALateRoundAtOneSeat,
}

impl Payer {
    fn act(self, exchange: &mut Exchange, request: RequestId) {
        match self {
            Self::Leaves => exchange.switch_off(handset(ANN)),
            Self::Cancels => {
                exchange.lose(|_, to, _| to == handset(ANN));
                exchange.release(ANN, request);
            }
            Self::Recovers | Self::OnlyClaims => {
                let opens = matches!(self, Self::Recovers);
                exchange.lose(move |_, _, it| {
                    matches!(it, Message::Reported { .. }) || !opens && matches!(it, Message::Open { .. })
                });
                exchange.restart_from(handset(ANN), Default::default());
            }
            Self::ClaimsALateRoundAtOneSeat => {
                exchange.switch_off(handset(ANN));
                let claim =
                    submission(exchange, Order { deed: Deed::Claim, round: 9, ..order(ANN, 0, BEN, 0) }, ANN);
                submit_only_to(exchange, &claim, &[6]);
            }
            Self::OpensALateRoundAtOneSeat => {
                exchange.switch_off(handset(ANN));
                open_only_at(exchange, 9, 6);
            }
        }
        exchange.wait_s(600);
        exchange.switch_off(handset(ANN));
        exchange.heal();
    }
}

type Mishap = (&'static str, fn(&mut Exchange));

const CURBS: [Mishap; 3] =
    [("no curb", |_| {}), ("frozen", |it| amend(it, freeze(true), &[])), ("moved", |it| move_key(it, 1..=1))];

fn wipe(exchange: &mut Exchange, seat: usize) {
    exchange.restart_from(exchange.witnesses(ANN)[seat], Default::default());
}

/// Each begins with the fifth voter dead.
const FAULTS: [Mishap; 6] = [
    ("dead", |_| {}),
    ("two dead", |it| kill(it, &[3])),
    ("wiped", |it| wipe(it, 4)),
    ("replaced", |it| replace(it, 4)),
    ("wiped and dead", |it| {
        kill(it, &[3]);
        wipe(it, 4);
    }),
    ("dead and lying", |it| it.start_lying(it.witnesses(ANN)[3])),
];

#[test]
fn a_completed_payment_is_credited_whatever_becomes_of_its_payer_and_of_two_voters() {
    use Payer::*;
    let payers = [Leaves, Cancels, Recovers, OnlyClaims, ClaimsALateRoundAtOneSeat, OpensALateRoundAtOneSeat];
    let cases = Vec::from_iter(iproduct!(payers, CURBS, FAULTS));
    let failures = cases.into_par_iter().filter_map(|(payer, curb, fault)| {
        let (mut exchange, request) = lose_certificate();
        payer.act(&mut exchange, request);
        curb.1(&mut exchange);
        fault.1(&mut exchange);
        let shown = recover_ben(&mut exchange);
        (shown != (300, true)).then_some((payer, curb.0, fault.0, shown))
    });
    assert_eq!(failures.collect::<Vec<_>>(), []);
}

#[test]
fn a_payer_who_tried_to_cancel_finds_the_payment_completed() {
    let (mut exchange, request) = lose_certificate();
    Payer::Cancels.act(&mut exchange, request);
    assert_eq!(recover_ben(&mut exchange), (300, true));
    exchange.switch_on(handset(ANN));
    exchange.wait_s(12 * HOUR_S);
    assert_eq!((exchange.balance(ANN), exchange.outcome(request)), (-300, Some(Completed)));
}

#[test]
fn a_cheats_payment_is_credited_once_its_lost_voters_are_replaced_or_wiped() {
    let repairs: [fn(&mut Exchange, usize); 2] = [replace, wipe];
    for (repair, lost) in iproduct!(repairs, [&[4][..], &[3, 4]]) {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        let (paid, rival) = (order(ANN, 0, BEN, 300), order(ANN, 0, DAN, 200));
        for (order, seats) in [(paid, &[0, 1, 2, 3, 4][..]), (rival, &[5, 6])] {
            let submission = submission(&exchange, order, ANN);
            submit_only_to(&mut exchange, &submission, seats);
        }
        complete_and_lose(&mut exchange, paid);
        kill(&mut exchange, lost);
        exchange.heal();
        move_key(&mut exchange, 1..=1);
        exchange.wait_s(3 * HOUR_S);
        lost[1..].iter().for_each(|&seat| wipe(&mut exchange, seat));
        repair(&mut exchange, lost[0]);
        assert_eq!(recover_ben(&mut exchange), (300, true), "{lost:?}");
    }
}

#[test]
fn a_ballot_is_finished_though_its_last_two_seats_have_prevoted_for_a_rival() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    let [paid, rival] = [BEN, DAN].map(|payee| first_ballot(&exchange, order(ANN, 0, payee, 300)));
    submit_only_to(&mut exchange, &rival, &[5, 6]);
    clear_only_for(&mut exchange, &paid, [0, 1, 2, 3, 4], &[0, 1, 2]);
    kill(&mut exchange, &[3, 4]);
    exchange.heal();
    assert_eq!(recover_ben(&mut exchange), (300, true));
}

#[test]
fn a_freeze_or_a_move_stops_a_thiefs_order_with_two_votes_and_not_one_with_three() {
    for ((name, curb), voters) in iproduct!(&CURBS[1..], [2, 3]) {
        let mut exchange = exchange();
        half_pay(&mut exchange, &[0, 1, 2][..voters]);
        exchange.switch_off(handset(ANN));
        exchange.heal();
        curb(&mut exchange);
        exchange.wait_s(24 * HOUR_S);
        assert_eq!(exchange.audit().balances[&BEN], if voters == 3 { 300 } else { 0 }, "{name}");
    }
}

#[test]
fn a_payment_with_two_votes_can_still_be_released_a_day_later() {
    let mut exchange = exchange();
    let request = half_pay(&mut exchange, &[0, 1]);
    exchange.switch_off(handset(BEN));
    exchange.lose(|from, _, _| from == handset(ANN));
    exchange.release(ANN, request);
    exchange.wait_s(24 * HOUR_S);
    exchange.heal();
    exchange.wait_s(12 * HOUR_S);
    assert_eq!((exchange.outcome(request), exchange.audit().balances[&BEN]), (Some(Released), 0));
}

/// Seven reports on round 1, of which so many show the order.
fn unsigned_ballot(exchange: &Exchange, order: Order, voters: usize) -> Submission {
    let mut reports = Reports::none(ANN, 0);
    for (seat, &relay) in exchange.charter.witnesses(ANN).iter().enumerate() {
        let report = Report { promised: 1, vote: (seat < voters).then_some((0, order)), opener: 0 };
        reports.sign(seat, report, &relay_secret(relay), &exchange.charter);
    }
    Submission {
        signature: Signature::NONE,
        ..ballot(exchange, 1, order, Grounds { reports, clearance: None })
    }
}

#[test]
fn two_liars_cannot_have_the_ward_pay_what_no_key_signed() {
    for voters in [2, 3] {
        let mut exchange = exchange();
        exchange.switch_off(handset(ANN));
        let submission = unsigned_ballot(&exchange, order(ANN, 0, BEN, 300), voters);
        exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Submit { submission });
        exchange.wait_s(3 * HOUR_S);
        assert_eq!(exchange.audit().balances[&BEN], if voters == 3 { 300 } else { 0 });
    }
}

#[test]
fn a_retired_keys_clearance_does_not_pass_for_the_wards_own_ballot() {
    let mut exchange = exchange();
    exchange.switch_off(handset(ANN));
    let stolen = first_ballot(&exchange, order(ANN, 0, BEN, 300));
    submit_only_to(&mut exchange, &stolen, &[0, 1, 2, 3, 4]);
    exchange.heal();
    move_key(&mut exchange, 1..=1);
    let prevotes = prevotes_of(&exchange, &stolen.batch, &[0, 1, 2, 3, 4]);
    let stripped = Submission { signature: Signature::NONE, prevotes: Some(prevotes.clone()), ..stolen };
    take_step(&mut exchange, &stripped, prevotes, 0);
    assert_eq!(open_votes(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap(), []);
}
