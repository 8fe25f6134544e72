//! What a member can spend of their takings, when payers have gone or witnesses are down.

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, RequestId};
use harrow_charter::Address;
use harrow_ledger::audit::{certificates, open_votes};
use harrow_ledger::papers::{Ceiling, Endorsed, RunningTotals, Seats, Total};
use harrow_payments::message::{AskTotals, Asker, Draft, Message, Request, Route};
use harrow_payments::wallet::Outcome::{Completed, Refused, Released};
use harrow_payments::wallet::Waiting;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::exchange::*;
use crate::kinds::*;

const DAY_S: u64 = 86_400;

#[test]
fn a_payment_that_the_checked_balance_covers_is_not_refused() {
    for payer_dies in [false, true] {
        let mut exchange = Exchange::new();
        // The vendor's handset is no founder. It has started, and been checked.
        exchange.switch_on(handset(VENDOR));
        exchange.wait_s(6 * 3600);
        for _ in 0..6 {
            exchange.pay(BEN, VENDOR, 100);
            exchange.wait_s(300);
        }
        exchange.pay(ANN, VENDOR, 900);
        if payer_dies {
            exchange.switch_off(handset(ANN));
        }
        exchange.wait_s(600);

        // This takes more certificates than are shown singly, so a voucher is fetched. It counts Ann's payment too.
        exchange.pay(VENDOR, CAT, if payer_dies { 600 } else { 1400 });
        exchange.wait_s(3600);
        assert!(exchange.is_balance_checked(handset(VENDOR), VENDOR));
        let balance = exchange.balance(VENDOR);
        assert_eq!(balance, exchange.audit().balances[&VENDOR]);

        let request = exchange.pay(VENDOR, DAN, 100);
        exchange.wait_s(3600);
        assert_eq!(exchange.outcome(request), Some(Completed), "100 out of a checked balance of {balance}");
    }
}

/// The voucher counts Ann's payment, which the till lacks. It does not count Cat's, which has the same stamp and overtakes it.
#[test]
fn a_checked_balance_counts_all_of_a_payment_that_has_not_arrived_or_none_of_it() {
    let mut exchange = Exchange::new();
    for _ in 0..6 {
        exchange.pay(BEN, VENDOR, 100);
        exchange.wait_s(320);
    }

    // Cat does not hear Ann's batch leave, and so waits for no company.
    exchange.lose(move |from, to, it| {
        to == handset(VENDOR) && (from == handset(ANN) || shows_voucher(it))
            || matches!(it, Message::Departed { .. })
    });
    exchange.pay(ANN, VENDOR, 250);
    exchange.wait_s(1);
    exchange.switch_off(handset(ANN));
    exchange.pay(VENDOR, DAN, 600);
    exchange.wait_s(1);
    exchange.pay(CAT, VENDOR, 200);
    exchange.wait_s(1);
    exchange.heal();
    let (from, to, voucher) = exchange.said.iter().rfind(|(.., it)| shows_voucher(it)).cloned().unwrap();
    exchange.say(from, to, voucher);
    exchange.wait_s(60);
    let (balance, is_checked) =
        (exchange.balance(VENDOR), exchange.is_balance_checked(handset(VENDOR), VENDOR));
    assert!(!is_checked || [200, 450].contains(&balance), "{balance} is shown as checked");
    exchange.wait_s(3600);
    assert_eq!((exchange.balance(VENDOR), exchange.is_balance_checked(handset(VENDOR), VENDOR)), (450, true));
}

#[test]
fn takings_can_be_spent_while_three_witnesses_of_the_ward_that_paid_them_are_down() {
    for sales in [4, 5, 14] {
        let mut exchange = Exchange::new();
        for _ in 0..sales {
            exchange.pay(ANN, VENDOR, 100);
            exchange.wait_s(300);
        }
        exchange.witnesses(ANN)[4..].iter().for_each(|&witness| exchange.switch_off(witness));
        let requests = [exchange.pay(VENDOR, BEN, 100 * sales - 1), exchange.pay(VENDOR, CAT, 1)];
        exchange.wait_s(DAY_S);
        assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Completed); 2], "from {sales} sales");
    }
}

#[test]
fn certificates_that_are_shown_four_at_a_time_all_arrive_though_a_third_of_the_showings_are_lost() {
    let mut exchange = Exchange::new();
    for _ in 0..14 {
        exchange.pay(ANN, VENDOR, 100);
        exchange.wait_s(300);
    }
    exchange.witnesses(ANN)[4..].iter().for_each(|&witness| exchange.switch_off(witness));
    let (mut dice, mut lost) = (Dice::seed_from_u64(1), None);
    // Those who overhear a showing lose it too.
    exchange.lose(move |from, to, message| {
        if from != handset(VENDOR) || !matches!(message, Message::Show { .. }) {
            return false;
        }
        if lost.is_none_or(|(first, _)| first == to) {
            lost = Some((to, dice.random_ratio(1, 3)));
        }
        lost.is_some_and(|(_, is_lost)| is_lost)
    });
    let request = exchange.pay(VENDOR, BEN, 1400);
    exchange.wait_s(DAY_S);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The fifth voter dies just after its seal has reached the payer, and the payer's handset once it has the receipt.
#[test]
fn a_taking_from_ones_own_ward_can_be_spent_though_no_living_witness_has_its_certificate() {
    for is_overheard in [true, false] {
        let mut exchange = Exchange::new();
        let witnesses = exchange.witnesses(ANN);
        exchange.lose(move |_, to, message| {
            let is_certificate = matches!(message, Message::Seal { .. } | Message::Show { .. });
            witnesses[5..].contains(&to) || !is_overheard && is_certificate && witnesses.contains(&to)
        });
        let taking = exchange.pay(ANN, BEN, 450);
        exchange.wait_s(5);
        assert_eq!(exchange.outcome(taking), Some(Completed));
        [witnesses[4], handset(ANN)].into_iter().for_each(|node| exchange.switch_off(node));
        exchange.wait_s(600);
        exchange.heal();
        let holds_it = |it: &&Address| !certificates(&exchange.disks[it]).unwrap().is_empty();
        assert_eq!(witnesses.iter().filter(holds_it).count(), if is_overheard { 5 } else { 1 });

        let request = exchange.pay(BEN, CAT, LIMIT + 450);
        exchange.wait_s(DAY_S);
        assert_eq!(exchange.outcome(request), Some(Completed), "the seal was overheard: {is_overheard}");
    }
}

/// The vendor has taken 400. Ann's handset is lost, with so many votes for a payment to the vendor.
/// Then the vendor's is restarted, with its own disk or blank.
fn stall(voters: usize, is_blank: bool) -> Exchange {
    stall_in(Exchange::new(), voters, is_blank)
}

fn stall_in(mut exchange: Exchange, voters: usize, is_blank: bool) -> Exchange {
    exchange.pay(BEN, VENDOR, 400);
    exchange.wait_s(300);
    let deaf = exchange.witnesses(ANN)[voters..].to_vec();
    exchange.lose(move |_, to, _| deaf.contains(&to));
    exchange.pay(ANN, VENDOR, 900);
    exchange.wait_s(30);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(600);
    exchange.heal();
    assert_eq!(exchange.disks.values().filter(|disk| !open_votes(disk).unwrap().is_empty()).count(), voters);
    let disk = if is_blank { Disk::new() } else { exchange.copy_disk(VENDOR) };
    exchange.restart_from(handset(VENDOR), disk);
    exchange
}

fn checked_balance(exchange: &mut Exchange) -> Option<i128> {
    exchange.is_balance_checked(handset(VENDOR), VENDOR).then(|| exchange.balance(VENDOR))
}

#[test]
fn a_payees_balance_is_checked_though_a_payer_has_left_a_payment_half_done() {
    // Three votes could be five with two liars', so the witnesses finish that one.
    let cases = [
        (0, false, 400),
        (1, false, 400),
        (2, false, 400),
        (2, true, 400),
        (3, false, 1300),
        (3, true, 1300),
    ];
    for (voters, is_blank, balance) in cases {
        let mut exchange = stall(voters, is_blank);
        exchange.wait_s(DAY_S / 2);
        assert_eq!(checked_balance(&mut exchange), Some(balance), "with {voters} votes");
        assert_eq!(exchange.audit().balances[&VENDOR], balance);
    }
}

/// One of the other three could be a liar that cast the fifth, so the witnesses finish it.
#[test]
fn a_payees_balance_is_checked_though_a_payer_has_left_a_payment_with_four_votes() {
    for days_later in [0, 2] {
        let mut exchange = stall(4, false);
        exchange.switch_off(handset(VENDOR));
        exchange.wait_s(days_later * DAY_S);
        exchange.switch_on(handset(VENDOR));
        exchange.wait_s(DAY_S / 2);
        assert_eq!((checked_balance(&mut exchange), exchange.audit().balances[&VENDOR]), (Some(1300), 1300));

        exchange.switch_on(handset(ANN));
        exchange.settle();
        assert_eq!(exchange.payments(ANN)[0].outcome, Some(Completed));
        assert_eq!((exchange.balance(ANN), exchange.takings(VENDOR).len()), (-900, 2));
    }
}

#[test]
fn an_abandoned_payment_is_finished_though_its_stamp_is_ahead_of_the_date() {
    let mut exchange = Exchange::new();
    exchange.wait_s(3 * DAY_S);
    let mut exchange = stall_in(exchange, 4, false);
    exchange.date_set_back = Duration::from_secs(2 * DAY_S);
    exchange.wait_s(DAY_S / 2);
    assert_eq!((checked_balance(&mut exchange), exchange.audit().balances[&VENDOR]), (Some(1300), 1300));
}

#[test]
fn an_abandoned_payment_that_is_marked_is_finished_too() {
    let mut exchange = Exchange::in_use();
    exchange.switch_on(handset(ANN));
    crate::dead_witnesses::stop_payments_at_four_votes(&mut exchange);
    exchange.pay(ANN, VENDOR, 900);
    exchange.wait_s(30);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(3600);
    exchange.heal();
    assert_eq!(
        (exchange.audit().payments, exchange.disks.values().any(|it| !open_votes(it).unwrap().is_empty())),
        (1, true)
    );
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(DAY_S / 2);
    assert_eq!(checked_balance(&mut exchange), Some(900));
}

/// Ann's replacement opens a round at that number, and is lost too. No witness can then vote in the first,
/// and the ward's own questions are lost.
fn abandon_a_later_round(exchange: &mut Exchange) {
    exchange.are_peers_asked = false;
    exchange.lose(|from, _, message| from == handset(VENDOR) || matches!(message, Message::Reported { .. }));
    exchange.restart_from(handset(ANN), Disk::new());
    exchange.wait_s(3600);
    exchange.switch_off(handset(ANN));
    exchange.heal();
}

fn a_day_after_an_abandoned_round() -> Exchange {
    let mut exchange = stall(4, false);
    abandon_a_later_round(&mut exchange);
    exchange.wait_s(DAY_S);
    exchange
}

#[test]
fn a_payees_balance_is_checked_though_its_payer_has_left_a_payment_with_four_votes() {
    let mut exchange = stall(4, false);
    exchange.switch_off(handset(VENDOR));
    abandon_a_later_round(&mut exchange);
    exchange.are_peers_asked = true;
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(DAY_S / 2);
    assert_eq!(checked_balance(&mut exchange), Some(400 + 900));
}

#[test]
fn a_payees_own_payments_do_not_wait_for_a_payment_that_its_payer_has_left_half_done() {
    let ruled_out = [(0, 0, false), (2, 0, false)].map(|it| (it, Some(Refused)));
    let finished = [(3, 0, false), (3, 2, false), (4, 0, false)].map(|it| (it, Some(Completed)));
    let undecided = [(3, 2, true), (4, 0, true)].map(|it| (it, None));
    for ((voters, dead, is_locked), outcome) in ruled_out.into_iter().chain(finished).chain(undecided) {
        let mut exchange = stall(voters, false);
        exchange.witnesses(ANN)[7 - dead..].iter().for_each(|&witness| exchange.switch_off(witness));
        if is_locked {
            abandon_a_later_round(&mut exchange);
        }
        let requests = [exchange.pay(VENDOR, CAT, 401), exchange.pay(VENDOR, DAN, 100)];
        exchange.wait_s(DAY_S / 4);
        let outcomes = requests.map(|it| exchange.outcome(it));
        assert_eq!(outcomes, [outcome, Some(Completed)], "with {voters} votes");
        assert_eq!(exchange.audit().balances[&ANN], if outcome == Some(Completed) { -900 } else { 0 });
    }
}

/// The vendor's first payment needs Ann's, which can be neither finished nor ruled out.
fn stuck_payment() -> (Exchange, RequestId) {
    let mut exchange = stall(4, false);
    abandon_a_later_round(&mut exchange);
    let stuck = exchange.pay(VENDOR, CAT, 500);
    (exchange, stuck)
}

#[test]
fn a_payment_that_needs_an_undecided_taking_waits_and_is_made_once_that_is_finished() {
    let (mut exchange, stuck) = stuck_payment();
    exchange.wait_s(DAY_S);
    let behind = [100, 5000, 100].map(|sum| exchange.pay(VENDOR, DAN, sum));
    exchange.wait_s(600);
    assert_eq!(behind.map(|it| exchange.outcome(it)), [Completed, Refused, Completed].map(Some));
    assert_eq!(exchange.outcome(stuck), None);

    exchange.switch_on(handset(ANN));
    exchange.settle();
    assert_eq!((exchange.outcome(stuck), exchange.balance(VENDOR)), (Some(Completed), 600));
}

#[test]
fn a_refusal_does_not_say_how_much_was_left_while_a_taking_is_undecided() {
    let (mut exchange, _) = stuck_payment();
    exchange.wait_s(DAY_S);
    exchange.pay(VENDOR, DAN, 5000);
    exchange.wait_s(600);
    let refused = exchange.payments(VENDOR).pop().unwrap();
    assert_eq!(refused.obstacle, Some(harrow_payments::wallet::Obstacle::UnknownFunds));
}

#[test]
fn a_payment_that_goes_out_of_turn_is_made_once_though_the_handset_restarts_or_is_put_back() {
    for is_put_back in [false, true] {
        let (mut exchange, stuck) = stuck_payment();
        let behind = exchange.pay(VENDOR, DAN, 100);
        let backup = exchange.copy_disk(VENDOR);
        exchange.lose(|_, _, it| matches!(it, Message::Submit { submission } if submission.batch.orders[0].amount() == 100));
        exchange.wait_s(DAY_S / 2);
        exchange.switch_on(handset(VENDOR));
        assert_eq!(exchange.payments(VENDOR)[0].waiting, Some(Waiting::InLine), "the line is as it was");
        exchange.heal();
        exchange.wait_s(600);
        assert_eq!([stuck, behind].map(|it| exchange.outcome(it)), [None, Some(Completed)]);
        if is_put_back {
            exchange.restart_from(handset(VENDOR), backup);
        }
        exchange.release(VENDOR, stuck);
        exchange.switch_on(handset(ANN));
        exchange.settle();
        assert_eq!([stuck, behind].map(|it| exchange.outcome(it)), [Released, Completed].map(Some));
        assert_eq!((exchange.balance(CAT), exchange.balance(DAN)), (0, 100));
    }
}

/// The first disk is paid more, and makes the payment in its turn, with no mark. The copy knows of neither.
#[test]
fn a_payment_that_has_been_passed_is_still_known_by_its_turn_when_another_copy_has_made_it() {
    let mut exchange = a_day_after_an_abandoned_round();
    let stuck = exchange.pay(VENDOR, CAT, 500);
    let first = exchange.pause(handset(VENDOR));
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(DAY_S / 2);
    let copy = exchange.pause(handset(VENDOR));
    exchange.resume(first);
    exchange.pay(BEN, VENDOR, 200);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(stuck), Some(Completed));

    exchange.resume(copy);
    let behind = exchange.pay(VENDOR, DAN, 100);
    exchange.wait_s(3600);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(DAY_S);
    assert_eq!([stuck, behind].map(|it| exchange.outcome(it)), [Some(Completed); 2]);
    assert_eq!((exchange.balance(CAT), exchange.balance(DAN)), (500, 100));
}

/// A copy lets Dan's payment pass Cat's. The first disk is paid more before it comes to Cat's, and then makes it. The
/// oldest backup has never heard of Dan's, so it could not know an unmarked order that came after that.
#[test]
fn a_payment_that_another_copy_has_passed_is_known_to_a_backup_from_before_that() {
    let mut exchange = a_day_after_an_abandoned_round();
    exchange.pay(VENDOR, BEN, 1);
    let stuck = exchange.pay(VENDOR, CAT, 500);
    let oldest = exchange.copy_disk(VENDOR);
    exchange.pay(VENDOR, DAN, 100);
    let first = exchange.pause(handset(VENDOR));
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(DAY_S / 2);
    assert_eq!((exchange.balance(CAT), exchange.balance(DAN)), (0, 100));
    exchange.resume(first);
    exchange.mute(handset(VENDOR));
    exchange.pay(BEN, VENDOR, 900);
    exchange.wait_s(60);
    exchange.heal();
    exchange.wait_s(3600);
    assert_eq!(exchange.balance(CAT), 500);

    exchange.restart_from(handset(VENDOR), oldest);
    exchange.switch_on(handset(ANN));
    exchange.wait_s(DAY_S);
    assert_eq!((exchange.outcome(stuck), exchange.balance(CAT)), (Some(Completed), 500));
}

#[test]
fn a_backup_does_not_release_a_payment_that_a_forgotten_one_has_passed() {
    let mut exchange = stall(4, false);
    abandon_a_later_round(&mut exchange);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(DAY_S);
    let stuck = exchange.pay(VENDOR, CAT, 500);
    let backup = exchange.copy_disk(VENDOR);
    exchange.pay(VENDOR, DAN, 100);
    exchange.wait_s(DAY_S / 2);
    assert_eq!((exchange.outcome(stuck), exchange.balance(DAN)), (None, 100));
    exchange.restart_from(handset(VENDOR), crate::exchange::noticed(backup));
    exchange.wait_s(DAY_S / 4);
    assert_eq!(exchange.outcome(stuck), None);
}

/// Each request has a sum of its own. Some pass others, in chains with refusals and releases.
#[test]
fn payments_that_pass_each_other_are_made_once_whatever_befalls_the_handset() {
    for seed in 0..6 {
        let (mut exchange, mut dice) = (stall(4, false), Dice::seed_from_u64(seed));
        abandon_a_later_round(&mut exchange);
        exchange.wait_s(DAY_S / 2);
        let (mut requests, mut backup) = (Vec::new(), exchange.copy_disk(VENDOR));
        for step in 0..30 {
            match dice.random_range(0..12) {
                0..5 => {
                    let sum = [1, 31, 61, 450, 1200][dice.random_range(0..5)] + step;
                    requests.push((exchange.pay(VENDOR, CAT, sum), sum));
                }
                5 => requests.choose(&mut dice).iter().for_each(|it| exchange.release(VENDOR, it.0)),
                6 => backup = exchange.copy_disk(VENDOR),
                7 => exchange.restart_from(handset(VENDOR), backup.clone()),
                8 => exchange.switch_on(handset(VENDOR)),
                9 => exchange.lose(|_, _, it| matches!(it, Message::Submit { .. })),
                10 => _ = exchange.pay(BEN, VENDOR, 300),
                _ => exchange.heal(),
            }
            exchange.wait_s([0, 0, 100, DAY_S / 6][dice.random_range(0..4)]);
        }
        exchange.heal();
        exchange.switch_on(handset(ANN));
        exchange.wait_s(DAY_S / 2);
        exchange.take_back(VENDOR);
        exchange.settle();
        for (request, sum) in requests {
            let paid = exchange.takings(CAT).iter().filter(|it| it.amount == amount(sum)).count();
            let is_sound = match exchange.outcome(request) {
                Some(outcome) => paid == usize::from(outcome == Completed),
                None => paid <= 1,
            };
            assert!(is_sound, "seed {seed}: {request:?} was paid {paid} times");
        }
    }
}

#[test]
fn whichever_witness_lies_an_abandoned_payment_neither_hides_a_taking_nor_adds_one() {
    for liar in 0..7 {
        let mut exchange = stall(3, true);
        exchange.start_lying(exchange.witnesses(ANN)[liar]);
        for _ in 0..36 {
            exchange.wait_s(600);
            let shown = checked_balance(&mut exchange);
            assert!(shown.is_none_or(|it| it == exchange.audit().balances[&VENDOR]), "{liar}");
        }
        let request = exchange.pay(VENDOR, DAN, 400);
        exchange.wait_s(DAY_S / 4);
        assert_eq!(exchange.outcome(request), Some(Completed), "{liar}");
    }
}

/// Its four other voters look just like those of an abandoned payment.
#[test]
fn a_forgotten_taking_that_only_a_dead_witness_holds_is_found_and_can_be_spent() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(move |_, to, message| {
        let is_certificate = matches!(message, Message::Seal { .. } | Message::Show { .. });
        witnesses[5..].contains(&to) || is_certificate && witnesses.contains(&to)
    });
    let taking = exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(5);
    assert_eq!(exchange.outcome(taking), Some(Completed));
    [witnesses[4], handset(ANN)].into_iter().for_each(|node| exchange.switch_off(node));
    exchange.wait_s(600);
    exchange.heal();
    exchange.restart_from(handset(VENDOR), Disk::new());
    let request = exchange.pay(VENDOR, CAT, 450);
    while exchange.outcome(request).is_none() && exchange.now.as_secs() < DAY_S {
        assert!(matches!(checked_balance(&mut exchange), None | Some(450)));
        exchange.wait_s(60);
    }
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.switch_on(witnesses[4]);
    exchange.wait_s(DAY_S / 2);
    assert_eq!((checked_balance(&mut exchange), exchange.audit().balances[&ANN]), (Some(0), -450));
}

#[test]
fn a_till_asks_each_seat_in_turn_so_that_one_which_spoils_checks_is_not_asked_again_and_again() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, message| asks_check(message));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(DAY_S / 2);
    let asked = exchange.said.iter().filter(|(_, to, it)| asks_check(it) && matches!(to, Address::Relay(_)));
    let asked = std::collections::BTreeSet::from_iter(asked.map(|(_, to, _)| *to).take(11));
    assert_eq!(Vec::from_iter(asked), exchange.witnesses(VENDOR));
}

#[test]
fn a_liar_at_the_nearest_seat_does_not_spoil_the_totals_that_it_begins() {
    let mut exchange = stall(0, true);
    exchange.start_lying(exchange.witnesses(ANN)[0]);
    exchange.wait_s(600);
    assert_eq!(checked_balance(&mut exchange), Some(400));
}

#[test]
fn whichever_seat_lies_a_blank_till_is_checked_within_the_hour() {
    for liar in 0..7 {
        let mut exchange = stall(0, true);
        exchange.start_lying(exchange.witnesses(ANN)[liar]);
        exchange.wait_s(3600);
        assert_eq!(checked_balance(&mut exchange), Some(400), "{liar}");
    }
}

/// A blank till asks for so long, while these witnesses of the paying ward take each draft that comes to them. They alter
/// the totals, sign them and send them round from the start. They swallow any other draft.
fn ask_among_liars(liars: &[usize], seconds: u64, alter: fn(&mut RunningTotals)) -> Exchange {
    let mut exchange = stall(0, true);
    let (seats, witnesses) = (*exchange.charter.witnesses(ANN), exchange.witnesses(ANN));
    let liars = Vec::from_iter(liars.iter().map(|&place| witnesses[place]));
    let (next, deaf) = (*witnesses.iter().find(|it| !liars.contains(it)).unwrap(), liars.clone());
    exchange.lose(move |_, to, message| deaf.contains(&to) && is_drafting(message));
    for _ in 0..seconds / 5 {
        exchange.said.clear();
        exchange.wait_s(5);
        for (_, to, mut message) in exchange.said.clone() {
            let Message::Sign { draft: Draft::Totals((totals, open)), route, .. } = &mut message else {
                continue;
            };
            if liars.contains(&to) {
                let seat = seats.iter().position(|&relay| Address::Relay(relay) == to).unwrap();
                alter(&mut totals.body);
                *open = totals.body.ceiling.as_ref().map(|it| it.open.clone()).unwrap_or_default();
                *totals = Endorsed::unsigned(totals.ward, totals.body.clone());
                totals.sign(seat, &relay_secret(seats[seat]), &exchange.charter);
                route.visited = Seats::default().with(seat);
                exchange.say(to, next, message);
            }
        }
    }
    exchange
}

fn nothing_paid(ask: AskTotals) -> RunningTotals {
    let ceiling = ask.challenge.map(|challenge| Ceiling {
        challenge,
        certified: Total::ZERO,
        open: Default::default(),
    });
    RunningTotals { to: ask.to, lines: Vec::new(), ceiling }
}

fn invent_an_open_payment(totals: &mut RunningTotals) {
    totals.ceiling.iter_mut().for_each(|it| it.open.extend([(VENDOR, Total::of(ANN, 9, amount(5000)))]));
}

#[test]
fn a_balance_is_checked_though_a_liar_widens_every_draft() {
    let alterations: [fn(&mut RunningTotals); 2] = [invent_an_open_payment, |it| it.lines.clear()];
    for (liar, alter) in (0..7).flat_map(|liar| alterations.map(|alter| (liar, alter))) {
        let mut exchange = ask_among_liars(&[liar], DAY_S / 4, alter);
        assert_eq!(checked_balance(&mut exchange), Some(400), "{liar}");
    }
}

#[test]
fn and_in_the_end_though_two_do() {
    for liars in [[0, 1], [0, 3], [1, 2]] {
        let mut exchange = ask_among_liars(&liars, 3 * DAY_S, invent_an_open_payment);
        assert_eq!(checked_balance(&mut exchange), Some(400), "{liars:?}");
    }
}

/// The liar swallows every draft. It also overhears each question for a detour that leaves it out. Before that arrives, it
/// sends one witness on the way a wide draft , in another's name, which claims to be further on than any.
fn ask_past_a_forger(liar: usize, is_jammed: bool, seconds: u64) -> Exchange {
    let mut exchange = stall(0, true);
    exchange.is_jammed = is_jammed;
    let (liar, seats) = (exchange.witnesses(ANN)[liar], exchange.charter.witnesses(ANN).map(Address::Relay));
    let is_swallowed = move |to, message: &Message| to == liar && is_drafting(message);
    for _ in 0..seconds / 60 {
        if checked_balance(&mut exchange).is_some() {
            break;
        }
        exchange.said.clear();
        exchange.lose(move |_, to, it| is_swallowed(to, it) || asks_fresh_totals(it));
        exchange.wait_s(60);
        exchange.lose(move |_, to, it| is_swallowed(to, it));
        for (asker, to, question) in exchange.said.clone() {
            let Message::Ask { ward, request: Request::Totals(ask), attempt } = question else { continue };
            let on_the_way = Vec::from_iter(attempt.left_out().others().iter().map(|seat| seats[seat]));
            if !on_the_way.contains(&liar) && seats.contains(&to) {
                let mut totals = Endorsed::unsigned(ward, nothing_paid(ask));
                invent_an_open_payment(&mut totals.body);
                let route =
                    Route { asker: Asker(asker), attempt, visited: Seats::default().others(), redrafts: 3 };
                let draft = Draft::Totals((totals, Default::default()));
                exchange.say(on_the_way[0], on_the_way[1], Message::Sign { ward, draft, route });
            }
            exchange.say(asker, to, question);
            exchange.wait_s(0);
        }
    }
    exchange
}

#[test]
fn a_balance_is_checked_though_a_liar_forges_drafts_in_the_names_of_its_peers() {
    for liar in 0..7 {
        assert_eq!(checked_balance(&mut ask_past_a_forger(liar, false, DAY_S / 4)), Some(400), "{liar}");
    }
}

#[test]
fn and_in_the_end_though_it_also_claims_a_jam() {
    assert_eq!(checked_balance(&mut ask_past_a_forger(1, true, 2 * DAY_S)), Some(400));
}

#[test]
fn a_balance_is_checked_though_a_liar_swallows_every_draft() {
    for liar in 0..7 {
        let mut exchange = stall(0, true);
        let liar = exchange.witnesses(ANN)[liar];
        exchange.lose(move |_, to, message| to == liar && is_drafting(message));
        exchange.wait_s(DAY_S / 4);
        assert_eq!(checked_balance(&mut exchange), Some(400), "{liar:?}");
    }
}

/// Two liars cast the last two votes in secret, and the till has forgotten the certificate. The three honest voters never
/// saw it, and the other two know nothing at all. The liars then deny their votes.
#[test]
fn two_liars_and_two_witnesses_that_lag_do_not_pass_a_forgotten_taking_off_as_abandoned() {
    let mut exchange = Exchange::new();
    let witnesses = exchange.witnesses(ANN);
    let liars = [witnesses[3], witnesses[4]];
    exchange.lose(move |_, to, message| {
        let is_certificate = matches!(message, Message::Seal { .. } | Message::Show { .. });
        witnesses[5..].contains(&to) || is_certificate && witnesses.contains(&to)
    });
    let taking = exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(5);
    assert_eq!(exchange.outcome(taking), Some(Completed));
    liars.into_iter().chain([handset(ANN)]).for_each(|node| exchange.switch_off(node));
    exchange.wait_s(600);

    exchange.lose(|_, _, message| matches!(message, Message::Compare { .. }));
    exchange.restart_from(handset(VENDOR), Disk::new());
    let seats = *exchange.charter.witnesses(ANN);
    let seat = |witness| seats.iter().position(|&relay| Address::Relay(relay) == witness).unwrap();
    for _ in 0..DAY_S / 2 / 60 {
        exchange.said.clear();
        exchange.wait_s(60);
        for (asker, _, message) in exchange.said.clone() {
            let Message::Ask { ward, request: Request::Totals(ask), attempt } = message else { continue };
            if ward == exchange.charter.member(ANN).ward {
                let mut totals = Endorsed::unsigned(ward, nothing_paid(ask));
                for seat in liars.map(seat) {
                    totals.sign(seat, &relay_secret(seats[seat]), &exchange.charter);
                }
                let visited = witnesses[..5].iter().map(|&it| seat(it)).collect();
                let route = Route { visited, ..Route::new(Asker(asker), attempt) };
                exchange.say(
                    liars[0],
                    witnesses[5],
                    Message::Sign { ward, draft: Draft::Totals((totals, Default::default())), route },
                );
            }
        }
        let shown = checked_balance(&mut exchange);
        assert!(matches!(shown, None | Some(450)), "{shown:?} is called checked, and the balance is 450");
    }
    assert_eq!(checked_balance(&mut exchange), Some(450));
}
