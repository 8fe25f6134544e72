//! Several relays of one ward come back with an empty or an old disk. Nobody lies, and every handset is honest.

use harrow_base::RequestId;
use harrow_base::disk::{Disk, Writes};
use harrow_charter::stewardship::Change;
use harrow_charter::{Address, MemberId};
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::Record;
use harrow_ledger::witness::{open_seats, revive_seat};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use itertools::Itertools;

use crate::clogging::move_key;
use crate::exchange::*;
use crate::stewards_word;

#[derive(Clone, Copy)]
enum Forgetting {
    Wiped,
    /// Under the first release, whose empty database the upgrade marks as a new relay's.
    WipedBeforeTheUpgrade,
    /// The same, in a ward where the lost payment is the first.
    WipedBeforeTheUpgradeOfANewWard,
    /// To a backup from just before the payment.
    Restored,
    /// The same, and the daemon notices.
    RestoredAndNoticed,
    /// To one from before an earlier payment, which the others saw them sign.
    RestoredFromLongAgo,
    /// The same, but the first starts half an hour before any is in reach, and the others are slow to get any record.
    RestoredInTurn,
}

struct Story<'a> {
    /// These seats are cut off while Ann pays Ben, and are back straight after.
    missed: &'a [usize],
    /// These then lose power together, and come back without that payment.
    forgetful: &'a [usize],
    how: Forgetting,
    /// These are out of reach from then on, for two hours.
    away: &'a [usize],
}

impl Story<'_> {
    /// Ann spends all her credit on Ben, and sees it completed. She then recovers on a blank handset, and
    /// pays Cat as much.
    fn play_out(&self) -> Exchange {
        let mut exchange = Exchange::new();
        let old_backups = exchange.disks.clone();
        if !matches!(self.how, Forgetting::WipedBeforeTheUpgradeOfANewWard) {
            exchange.pay(DAN, CAT, 1);
        }
        exchange.wait_s(60);
        let witnesses = exchange.witnesses(ANN);
        let pick = |seats: &[usize]| Vec::from_iter(seats.iter().map(|&seat| witnesses[seat]));
        let backups = exchange.disks.clone();

        let paused: Vec<_> = pick(self.missed).into_iter().map(|it| exchange.pause(it)).collect();
        let paid = exchange.pay(ANN, BEN, LIMIT);
        exchange.wait_s(120);
        assert_eq!(exchange.outcome(paid), Some(Completed));
        paused.into_iter().for_each(|it| exchange.resume(it));

        let away: Vec<_> = pick(self.away).into_iter().map(|it| exchange.pause(it)).collect();
        for witness in pick(self.forgetful) {
            let disk = match self.how {
                Forgetting::Wiped => Disk::new(),
                Forgetting::WipedBeforeTheUpgrade | Forgetting::WipedBeforeTheUpgradeOfANewWard => set_up(),
                Forgetting::Restored => backups[&witness].clone(),
                Forgetting::RestoredAndNoticed => {
                    let mut disk = backups[&witness].clone();
                    harrow_ledger::witness::doubt_seats(&mut disk).map(|_| disk).unwrap()
                }
                _ => old_backups[&witness].clone(),
            };
            exchange.restart_from(witness, disk);
        }
        if let Forgetting::RestoredInTurn = self.how {
            let late = pick(&self.forgetful[1..]);
            late.iter().for_each(|&witness| exchange.switch_off(witness));
            let first = exchange.pause(witnesses[self.forgetful[0]]);
            exchange.wait_s(1800);
            exchange.resume(first);
            late.iter().for_each(|&witness| exchange.switch_on(witness));
            exchange.lose(move |_, to, it| late.contains(&to) && matches!(it, Message::Show { .. }));
            exchange.wait_s(600);
            exchange.heal();
        }
        exchange.wait_s(60);
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.pay(ANN, CAT, LIMIT);
        exchange.wait_s(2 * 3600);
        away.into_iter().for_each(|it| exchange.resume(it));
        exchange.wait_s(4 * 3600);
        exchange
    }

    /// Returns the audit's findings, once the whole ward is awake again.
    fn play(&self) -> Vec<String> {
        let mut exchange = self.play_out();
        assert_eq!(awake(&mut exchange), 7);
        exchange.audit().findings
    }
}

fn awake(exchange: &mut Exchange) -> usize {
    exchange.witnesses(ANN).into_iter().filter(|&witness| exchange.is_awake(witness)).count()
}

/// As the daemon takes it in.
pub fn copy_for_revival(exchange: &Exchange, survivor: Address) -> Disk {
    let (mut mark, mut disk) = (Writes::default(), exchange.disks[&survivor].clone());
    revive_seat(exchange.charter.member(ANN).ward, &mut mark);
    mark.apply_to(&mut disk);
    disk
}

const NONE: Vec<String> = Vec::new();

#[test]
fn two_relays_that_forget_together_get_a_payment_back() {
    for how in [Forgetting::Wiped, Forgetting::Restored] {
        assert_eq!(Story { missed: &[3, 4], forgetful: &[0, 1], how, away: &[5, 6] }.play(), NONE);
    }
}

#[test]
fn three_relays_that_were_wiped_before_the_upgrade_find_that_out_from_their_own_earlier_votes() {
    let how = Forgetting::WipedBeforeTheUpgrade;
    assert_eq!(Story { missed: &[3, 4], forgetful: &[0, 1, 2], how, away: &[5, 6] }.play(), NONE);
}

#[test]
fn and_though_no_peer_holds_an_earlier_vote_of_theirs() {
    let how = Forgetting::WipedBeforeTheUpgradeOfANewWard;
    let findings = Story { missed: &[3, 4], forgetful: &[0, 1, 2], how, away: &[5, 6] }.play();
    assert_eq!(findings, NONE, "a number is spent twice");
}

/// Those that are left cannot know that they missed nothing, since the five could have signed alone.
#[test]
fn five_or_more_wiped_relays_never_wake() {
    for (wiped, missed) in [(5, &[][..]), (5, &[5, 6]), (6, &[6]), (7, &[])] {
        let forgetful = &Vec::from_iter(0..wiped);
        let mut exchange = Story { missed, forgetful, how: Forgetting::Wiped, away: &[] }.play_out();
        assert_eq!((awake(&mut exchange), exchange.takings(CAT).len()), (7 - wiped, 1), "{wiped} wiped");
        let (audit, is_known) = (exchange.audit(), wiped + missed.len() < 7);
        assert_eq!((audit.findings, audit.balances[&BEN] > 0), (NONE, is_known), "{wiped} wiped");
    }
}

/// As `docs/relay-setup.md` advises. The survivor whose disk is copied had missed the payment, and any seats that are
/// neither wiped nor survivors are dead.
#[test]
fn a_halted_ward_returns_once_its_keepers_have_given_four_relays_a_survivors_disk() {
    for (wiped, survivors) in [(5, 2), (3, 2), (4, 1)] {
        let mut exchange = Exchange::new();
        let witnesses = exchange.witnesses(ANN);
        let copied = witnesses[wiped + survivors - 1];
        let away = (survivors > 1).then(|| exchange.pause(copied));
        exchange.pay(ANN, BEN, LIMIT);
        exchange.wait_s(120);
        witnesses[wiped + survivors..].iter().for_each(|&witness| exchange.switch_off(witness));
        witnesses[..wiped].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
        away.into_iter().for_each(|it| exchange.resume(it));

        exchange.switch_on(copied);
        exchange.wait_s(1800);
        assert!(!exchange.is_awake(witnesses[0]));
        let disk = copy_for_revival(&exchange, copied);
        witnesses[..4 - survivors].iter().for_each(|&witness| exchange.restart_from(witness, disk.clone()));
        if wiped + survivors < 6 {
            [copied, witnesses[0], witnesses[1]].into_iter().for_each(|it| exchange.vouch_for_disk(it));
        }
        let request = exchange.pay(BEN, CAT, 2 * LIMIT);
        exchange.settle();
        assert_eq!(exchange.outcome(request), Some(Completed), "{wiped} wiped");
    }
}

/// The two survivors miss all that happens here, and the keepers go on from one of their disks. Ann then pays again.
fn pay_after_the_survivors_have_missed(missed: impl Fn(&mut Exchange)) -> (Exchange, RequestId) {
    let mut exchange = stewards_word::exchange();
    let witnesses = exchange.witnesses(ANN);
    pay_each(&mut exchange, &[CAT]);
    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    missed(&mut exchange);
    witnesses[..5].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
    let disk = copy_for_revival(&exchange, witnesses[6]);
    witnesses[3..].iter().for_each(|&witness| exchange.restart_from(witness, disk.clone()));
    exchange.wait_s(3600);
    let request = exchange.pay(ANN, BEN, 7);
    exchange.wait_s(4 * 3600);
    (exchange, request)
}

fn pay_each(exchange: &mut Exchange, payees: &[MemberId]) {
    for &payee in payees {
        exchange.pay(ANN, payee, 100);
        exchange.wait_s(120);
    }
}

#[test]
fn such_a_ward_gets_the_payments_that_its_survivors_missed_back_from_their_payees() {
    for payees in [&[BEN, BEN, BEN][..], &[VENDOR, BEN, DAN, CAT, DAN, BEN, CAT, DAN]] {
        let (mut exchange, request) = pay_after_the_survivors_have_missed(|it| pay_each(it, payees));
        assert_eq!(exchange.outcome(request), Some(Completed));
        exchange.settle();
    }
}

/// A few payers' own tries keep the relays queueing.
#[test]
fn and_does_so_among_queueing_relays_which_a_stuck_payer_spares() {
    let (exchange, request) = pay_after_the_survivors_have_missed(|exchange| {
        pay_each(exchange, &[DAN, BEN, CAT, BEN]);
        exchange.scarcity_at_home = 0.9;
    });
    assert_eq!(exchange.outcome(request), Some(Completed));

    let (mut exchange, _) = pay_after_a_payee_has_lost_its_certificate_too();
    exchange.scarcity_at_home = 0.9;
    exchange.said.clear();
    exchange.wait_s(12 * 3600);
    let tries = exchange
        .said
        .iter()
        .filter(|(from, _, it)| *from == handset(ANN) && matches!(it, Message::Submit { .. }));
    assert!((4..=12).contains(&tries.count()));
}

/// The first waits for word of a higher limit, and lets the second go before it.
#[test]
fn and_those_that_were_paid_out_of_turn() {
    let (exchange, request) = pay_after_the_survivors_have_missed(|exchange| {
        let raise = Change::Limit { member: ANN, limit: amount(2 * LIMIT) };
        stewards_word::amend(exchange, raise, &[handset(ANN)]);
        let requests = [exchange.pay(ANN, CAT, LIMIT + 100), exchange.pay(ANN, BEN, 2)];
        exchange.wait_s(1200);
        assert_eq!(requests.map(|it| exchange.outcome(it)), [None, Some(Completed)]);
        exchange.adopt(exchange.charter.clone(), &[]);
        exchange.wait_s(600);
        pay_each(exchange, &[BEN]);
    });
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Her own handset has kept no more than the last 16 certificates, and knows no payee of the others.
#[test]
fn and_two_dozen_that_a_guest_made() {
    let (exchange, request) = pay_after_the_survivors_have_missed(|exchange| {
        exchange.switch_on(GUEST);
        (0..24).for_each(|_| _ = exchange.pay_from(GUEST, ANN, VENDOR, 5));
        exchange.wait_s(3600);
        exchange.switch_off(GUEST);
        pay_each(exchange, &[BEN, BEN]);
    });
    assert_eq!(exchange.outcome(request), Some(Completed), "she cannot pay");
}

/// While the survivor is stopped for copying, Ann shows the wiped relays a certificate that it had missed.
/// The copies find their seats' votes in that.
#[test]
fn a_ward_is_revived_though_a_missed_certificate_turns_up_meanwhile() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    pay_each(&mut exchange, &[BEN, BEN]);
    let record = Record::Certificate(certificates(&exchange.disks[&witnesses[0]]).unwrap().pop().unwrap());
    witnesses[..5].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
    exchange.say(handset(ANN), witnesses[0], Message::Show { record });
    exchange.wait_s(60);
    let disk = copy_for_revival(&exchange, witnesses[6]);
    witnesses[3..].iter().for_each(|&witness| exchange.restart_from(witness, disk.clone()));
    exchange.wait_s(3600);
    assert_eq!(awake(&mut exchange), 7);
}

/// Ann's handset puts up a fence after her guest has paid.
#[test]
fn and_a_void_or_a_guests_payment_from_the_payers_handset() {
    let (mut exchange, request) = pay_after_the_survivors_have_missed(|exchange| {
        pay_each(exchange, &[DAN]);
        exchange.switch_on(GUEST);
        exchange.pay_from(GUEST, ANN, VENDOR, 5);
        exchange.wait_s(3600);
        exchange.switch_off(GUEST);
        pay_each(exchange, &[BEN, CAT]);
        exchange.switch_on(handset(ANN));
    });
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.settle();
}

fn pay_after_a_payee_has_lost_its_certificate_too() -> (Exchange, RequestId) {
    pay_after_the_survivors_have_missed(|exchange| {
        pay_each(exchange, &[DAN, BEN, CAT, BEN]);
        exchange.restart_from(handset(DAN), Disk::new());
    })
}

/// Ann's handset cannot tell that from a payee who is away, whose payment a second order at that number would undo.
#[test]
#[should_panic(expected = "Ann cannot pay")]
fn and_goes_on_past_a_payment_that_nobody_holds() {
    let (exchange, request) = pay_after_a_payee_has_lost_its_certificate_too();
    assert_eq!(exchange.outcome(request), Some(Completed), "Ann cannot pay");
}

#[test]
fn her_handset_says_why_she_waits_for_as_long_as_she_does() {
    let is_told = |it: &mut Exchange| it.wallet(ANN).awaiting_lost_records().eq([ANN]);
    let (mut exchange, _) = pay_after_a_payee_has_lost_its_certificate_too();
    assert!(is_told(&mut exchange));
    exchange.switch_on(handset(ANN));
    exchange.wait_s(3600);
    assert!(is_told(&mut exchange), "after a restart");
    let (mut exchange, _) = pay_after_the_survivors_have_missed(|it| pay_each(it, &[DAN, BEN, CAT, BEN]));
    assert!(!is_told(&mut exchange));
}

/// As `docs/relay-setup.md` advises. Only the payment that nobody holds is lost.
#[test]
fn a_blank_handset_goes_on_past_it_under_a_new_key() {
    let (mut exchange, _) = pay_after_a_payee_has_lost_its_certificate_too();
    move_key(&mut exchange, 1..=1);
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.is_held_wanted = Some(true);
    let requests = [8, 9].map(|sum| exchange.pay(ANN, BEN, sum));
    exchange.wait_s(4 * 3600);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Completed); 2]);
    assert_eq!([ANN, BEN, CAT].map(|it| exchange.balance(it)), [-417, 217, 200]);
}

/// The ward holds her later payments, so it knows that the number was used.
#[test]
fn under_the_same_key_it_waits_for_a_payee_who_is_away() {
    let (mut exchange, _) = pay_after_the_survivors_have_missed(|exchange| {
        pay_each(exchange, &[DAN, BEN, CAT, BEN]);
        exchange.switch_off(handset(DAN));
    });
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, BEN, 8);
    exchange.wait_s(48 * 3600);
    assert_eq!(exchange.outcome(request), None);
    exchange.switch_on(handset(DAN));
    exchange.wait_s(24 * 3600);
    // It then finds that her other handset has paid Ben too, and asks her.
    exchange.answer(handset(ANN), &[request], &[]);
    assert_eq!((exchange.outcome(request), exchange.audit().balances[&DAN]), (Some(Completed), 100));
}

/// Nothing that is left of Ann's, or of her ward's, shows that she has paid Dan.
#[test]
#[should_panic(expected = "Dan's payment is lost")]
fn and_though_her_handset_was_lost_with_the_five_disks() {
    let (exchange, _) = pay_after_the_survivors_have_missed(|exchange| {
        pay_each(exchange, &[DAN]);
        exchange.switch_off(handset(DAN));
        exchange.restart_from(handset(ANN), Disk::new());
    });
    let balances = exchange.audit().balances;
    assert!(balances[&BEN] == 0 || balances[&DAN] == 100, "Dan's payment is lost");
}

/// A relay may sit in two wards, and be given the disk of a survivor that sits in only one of them.
#[test]
fn a_disk_from_another_ward_is_no_better_than_an_empty_one() {
    let mut exchange = Exchange::new();
    let (own, other) = (exchange.witnesses(ANN), exchange.witnesses(VENDOR)[0]);
    exchange.restart_from(other, set_up());
    own[..3].iter().for_each(|&witness| exchange.restart_from(witness, exchange.disks[&other].clone()));
    own[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.wait_s(3600);
    assert!(!exchange.is_awake(own[0]));
}

/// Two seats miss a payment, and its signers are wiped one after another. So long after each, the next goes.
#[test]
fn a_payment_outlives_the_wiping_of_every_relay_in_turn() {
    for (gap_s, away) in [(60, 0), (60, 1), (60, 2), (1200, 2)] {
        let mut exchange = Exchange::new();
        let witnesses = exchange.witnesses(ANN);
        let missed = [5, 6].map(|seat| exchange.pause(witnesses[seat]));
        exchange.pay(ANN, BEN, LIMIT);
        exchange.wait_s(120);
        missed.into_iter().for_each(|it| exchange.resume(it));
        for seat in 0..7 {
            let next =
                (1..=away).map(|step| exchange.pause(witnesses[(seat + step) % 7])).collect::<Vec<_>>();
            exchange.restart_from(witnesses[seat], Disk::new());
            exchange.wait_s(gap_s);
            next.into_iter().for_each(|it| exchange.resume(it));
        }
        exchange.settle();
        assert!(witnesses.iter().all(|it| certificates(&exchange.disks[it]).unwrap().len() == 1));
    }
}

#[test]
fn four_wiped_relays_wait_for_the_one_that_holds_a_payment() {
    let story = Story { missed: &[4, 5], forgetful: &[0, 1, 2, 3], how: Forgetting::Wiped, away: &[6] };
    assert_eq!(story.play(), NONE);
}

#[test]
fn restored_relays_that_find_their_own_votes_forgotten_wait_for_the_two_that_hold_a_payment() {
    for how in [Forgetting::RestoredFromLongAgo, Forgetting::RestoredInTurn] {
        assert_eq!(Story { missed: &[3, 4], forgetful: &[0, 1, 2], how, away: &[5, 6] }.play(), NONE);
    }
}

#[test]
fn three_restored_relays_whose_age_nothing_shows_wait_for_the_two_that_hold_a_payment() {
    let story = Story { missed: &[3, 4], forgetful: &[0, 1, 2], how: Forgetting::Restored, away: &[5, 6] };
    assert_eq!(story.play(), NONE);
}

#[test]
fn and_spend_nothing_twice_whichever_of_the_other_four_missed_it_or_are_away() {
    for (forgetful, others) in [([0, 1, 2], 3..7), ([4, 5, 6], 0..4)] {
        for (missed, away) in others.clone().combinations(2).cartesian_product(others.powerset()) {
            let story =
                Story { missed: &missed, forgetful: &forgetful, how: Forgetting::Restored, away: &away };
            assert_eq!(story.play(), NONE, "{missed:?} missed it, and {away:?} were away");
        }
    }
}

#[test]
fn they_do_if_their_daemons_notice_the_rollback() {
    let how = Forgetting::RestoredAndNoticed;
    assert_eq!(Story { missed: &[3, 4], forgetful: &[0, 1, 2], how, away: &[5, 6] }.play(), NONE);
}

/// Five have woken without the payment, on their keepers' false word. Either of its handsets still holds the certificate,
/// and is the next to pay. They may have forgotten more, as they have Dan's.
#[test]
fn witnesses_that_are_awake_stop_voting_when_they_meet_a_vote_that_they_have_forgotten() {
    for (payer, hundredths) in [(ANN, 1), (BEN, LIMIT + 100)] {
        let mut exchange = Exchange::new();
        let (witnesses, backups) = (exchange.witnesses(ANN), exchange.disks.clone());
        for (payer, payee) in [(ANN, BEN), (DAN, VENDOR)] {
            exchange.pay(payer, payee, 100);
            exchange.wait_s(120);
        }
        witnesses.iter().for_each(|&witness| exchange.switch_off(witness));
        witnesses[..5].iter().for_each(|witness| exchange.restart_from(*witness, backups[witness].clone()));
        witnesses[..3].iter().for_each(|&witness| exchange.vouch_for_disk(witness));
        exchange.wait_s(3600);
        assert!(exchange.is_awake(witnesses[4]));
        let request = exchange.pay(payer, CAT, hundredths);
        exchange.wait_s(3600);
        let held = certificates(&exchange.disks[&witnesses[0]]).unwrap();
        assert!(held.iter().any(|it| it.order_of(ANN, 0).is_some()));
        assert!(!exchange.is_awake(witnesses[0]), "it goes on voting");

        exchange.restart_from(handset(DAN), Disk::new());
        exchange.pay(DAN, CAT, 7);
        exchange.wait_s(3600);
        assert_eq!(exchange.audit().findings, NONE);

        witnesses[5..].iter().for_each(|&witness| exchange.switch_on(witness));
        exchange.settle();
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
}

/// All seven have lost Ann's payment to Ben, as when keepers go on from a survivor that missed it. Ben still holds it.
#[test]
fn a_payee_gives_no_receipt_for_a_second_order_at_a_number_that_it_holds() {
    let mut exchange = Exchange::new();
    let (witnesses, backups) = (exchange.witnesses(ANN), exchange.disks.clone());
    exchange.pay(ANN, BEN, 100);
    exchange.settle();
    witnesses.iter().for_each(|&witness| exchange.switch_off(witness));
    witnesses.iter().for_each(|witness| exchange.restart_from(*witness, backups[witness].clone()));
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, BEN, 7);
    exchange.wait_s(3600);
    let is_held = exchange.takings(BEN).iter().any(|it| it.amount == amount(7));
    assert!(is_held || exchange.outcome(request) != Some(Completed), "Ben lacks a completed payment");
}

/// All seven lose power, and so many restart on these disks. Ann then pays.
fn pay_after_a_power_cut(
    exchange: &mut Exchange,
    alive: usize,
    disk: impl Fn(&Exchange, usize) -> Disk,
) -> RequestId {
    let witnesses = exchange.witnesses(ANN);
    witnesses.iter().for_each(|&witness| exchange.switch_off(witness));
    (0..alive).for_each(|seat| exchange.restart_from(witnesses[seat], disk(exchange, seat)));
    exchange.pay(ANN, BEN, 100)
}

fn own_disk(exchange: &Exchange, seat: usize) -> Disk {
    exchange.disks[&exchange.witnesses(ANN)[seat]].clone()
}

fn returns_with_two_dead_once_three_are_vouched_for(
    mut exchange: Exchange,
    disk: impl Fn(&Exchange, usize) -> Disk,
) {
    let (witnesses, request) = (exchange.witnesses(ANN), pay_after_a_power_cut(&mut exchange, 5, disk));
    for &vouched in &witnesses[2..5] {
        exchange.wait_s(6 * 3600);
        assert!(witnesses[..5].iter().all(|&it| !exchange.is_awake(it)), "the two may hold a payment");
        exchange.vouch_for_disk(vouched);
    }
    exchange.wait_s(1800);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

fn pay_after_a_power_cut_that_wipes(alive: usize, wiped: usize) -> (Exchange, RequestId) {
    let mut exchange = Exchange::in_use();
    let disk = |it: &Exchange, seat| if seat < wiped { Disk::new() } else { own_disk(it, seat) };
    let request = pay_after_a_power_cut(&mut exchange, alive, disk);
    (exchange, request)
}

fn assert_it_returns_by_itself((alive, wiped): (usize, usize)) {
    let (mut exchange, request) = pay_after_a_power_cut_that_wipes(alive, wiped);
    exchange.wait_s(900);
    assert_eq!(exchange.outcome(request), Some(Completed), "it waits with {wiped} wiped");
}

#[test]
fn a_ward_returns_by_itself_after_all_seven_lose_power_with_one_dead_or_up_to_four_wiped() {
    [(6, 0), (7, 1), (7, 2), (7, 3), (7, 4)].into_iter().for_each(assert_it_returns_by_itself);
}

/// The dead one and a wiped one may have signed with three that were put back.
#[test]
#[should_panic(expected = "it waits with 1 wiped")]
fn and_with_one_dead_and_up_to_two_wiped() {
    [(6, 1), (6, 2)].into_iter().for_each(assert_it_returns_by_itself);
}

/// The two may have signed with three that were put back.
#[test]
#[should_panic(expected = "it waits with 0 wiped")]
fn and_with_two_dead_and_none_wiped() {
    assert_it_returns_by_itself((5, 0));
}

#[test]
fn it_then_returns_by_itself_as_soon_as_the_seventh_does() {
    for wiped in 1..=2 {
        let (mut exchange, request) = pay_after_a_power_cut_that_wipes(6, wiped);
        exchange.wait_s(900);
        exchange.switch_on(exchange.witnesses(ANN)[6]);
        exchange.wait_s(900);
        assert_eq!(exchange.outcome(request), Some(Completed), "{wiped} wiped");
    }
}

#[test]
fn with_one_dead_and_up_to_two_wiped_it_returns_on_its_keepers_word() {
    for wiped in 1..=2 {
        let (mut exchange, request) = pay_after_a_power_cut_that_wipes(6, wiped);
        exchange.wait_s(3600);
        assert_eq!(exchange.outcome(request), None);
        exchange.witnesses(ANN)[2..5].iter().for_each(|&it| exchange.vouch_for_disk(it));
        exchange.wait_s(1800);
        assert_eq!(exchange.outcome(request), Some(Completed), "{wiped} wiped");
    }
}

#[test]
fn with_two_dead_and_perhaps_one_wiped_it_returns_on_its_keepers_word() {
    for wiped in [0, 1] {
        let disk = |it: &Exchange, seat| if seat < wiped { Disk::new() } else { own_disk(it, seat) };
        returns_with_two_dead_once_three_are_vouched_for(Exchange::in_use(), disk);
    }
}

/// Three hear a sixth seat, and their word that they have woken is lost.
#[test]
fn a_witness_that_hears_only_four_waking_peers_wakes_once_three_of_them_have() {
    let mut exchange = Exchange::in_use();
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(move |from, to, it| {
        from == witnesses[5] && witnesses[..2].contains(&to) || matches!(it, Message::Awake { .. })
    });
    pay_after_a_power_cut(&mut exchange, 6, own_disk);
    exchange.wait_s(1800);
    assert!(witnesses[..5].iter().all(|&it| exchange.is_awake(it)));
}

#[test]
fn a_keepers_word_outlasts_no_restart_and_does_not_count_for_a_wiped_disk() {
    for is_wiped in [false, true] {
        let mut exchange = Exchange::in_use();
        let witnesses = exchange.witnesses(ANN);
        let disk = |it: &Exchange, seat| if is_wiped && seat == 0 { Disk::new() } else { own_disk(it, seat) };
        pay_after_a_power_cut(&mut exchange, 5, disk);
        witnesses[..3].iter().for_each(|&witness| exchange.vouch_for_disk(witness));
        if !is_wiped {
            exchange.switch_on(witnesses[0]);
        }
        exchange.wait_s(6 * 3600);
        assert!(witnesses[..5].iter().all(|&it| !exchange.is_awake(it)));
    }
}

/// A new relay's disk.
fn set_up() -> Disk {
    let (mut mark, mut disk) = (Writes::default(), Disk::new());
    open_seats(&mut mark);
    mark.apply_to(&mut disk);
    disk
}

#[test]
fn a_new_ward_begins_on_its_keepers_word_though_two_of_its_relays_never_come() {
    returns_with_two_dead_once_three_are_vouched_for(Exchange::new(), |_, _| set_up());
}

#[test]
fn wiped_relays_that_restart_with_half_of_the_log_still_count_for_nothing() {
    let mut exchange = Exchange::new();
    exchange.pay(DAN, CAT, 1);
    exchange.wait_s(60);
    let witnesses = exchange.witnesses(ANN);
    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    witnesses[..3].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
    exchange.wait_s(600);
    for &witness in &witnesses[..3] {
        assert_eq!(certificates(&exchange.disks[&witness]).unwrap().len(), 1);
        exchange.switch_on(witness);
    }
    exchange.wait_s(3 * 3600);
    assert!(witnesses[..3].iter().all(|&witness| !exchange.is_awake(witness)));
}

#[test]
fn three_wiped_relays_get_a_payment_back_from_the_two_that_hold_it() {
    let story = Story { missed: &[3, 4], forgetful: &[0, 1, 2], how: Forgetting::Wiped, away: &[] };
    assert_eq!(story.play(), NONE);
}

#[test]
fn three_restored_relays_get_a_payment_back_from_the_two_that_hold_it() {
    let story = Story { missed: &[3, 4], forgetful: &[0, 1, 2], how: Forgetting::Restored, away: &[] };
    assert_eq!(story.play(), NONE);
}

#[test]
fn three_wiped_relays_wait_for_the_two_that_hold_a_payment() {
    let story = Story { missed: &[3, 4], forgetful: &[0, 1, 2], how: Forgetting::Wiped, away: &[5, 6] };
    assert_eq!(story.play(), NONE);
}

#[test]
fn a_wiped_relay_is_not_awake_with_an_empty_log_while_a_peer_in_reach_has_the_whole() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, BEN, 100);
    exchange.wait_s(60);
    let wiped: [Address; 5] = *exchange.witnesses(ANN).first_chunk().unwrap();
    wiped.into_iter().for_each(|witness| exchange.restart_from(witness, Disk::new()));
    exchange.wait_s(60);
    for witness in wiped {
        let held = certificates(&exchange.disks[&witness]).unwrap().len();
        assert!(held == 1 || !exchange.is_awake(witness), "{witness:?} is awake with {held} certificates");
    }
}
