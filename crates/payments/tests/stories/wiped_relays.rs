//! Whatever a ward keeps comes back to a wiped witness, which does not count as caught up until it has.

use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_ledger::audit;
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;

use crate::checkpoints::put_earlier_checkpoint;
use crate::closing_the_books::{DAY_S, WEEK_S, closed, held, trade};
use crate::exchange::*;
use crate::history::{PAGES, backup_older_than_the_books, forget};

const ONE_BY_ONE: &[&[usize]] = &[&[0], &[1], &[2], &[3], &[4], &[5], &[6]];
const IN_TWO_GOES: &[&[usize]] = &[&[0, 1, 2, 3], &[4, 5, 6]];

fn has_caught_up(exchange: &Exchange, witness: Address) -> bool {
    audit::has_caught_up(&exchange.disks[&witness], exchange.charter.member(ANN).ward, false)
}

/// Each group is wiped the moment that the last has caught up.
fn wipe(exchange: &mut Exchange, groups: &[&[usize]]) {
    for seats in groups {
        let wiped = Vec::from_iter(seats.iter().map(|&seat| exchange.witnesses(ANN)[seat]));
        wiped.iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
        let is_back = (0..DAY_S).any(|_| {
            exchange.wait_s(1);
            wiped.iter().all(|&it| has_caught_up(exchange, it))
        });
        assert!(is_back, "{seats:?}");
    }
}

fn archive(exchange: &Exchange, witness: Address) -> Vec<Vec<u8>> {
    let pages = exchange.disks[&witness].iter().filter(|(key, _)| key[0] == PAGES);
    pages.map(|(key, page)| [key, page].concat()).collect()
}

/// Ann has paid Cat eight times while Cat was away, and has lost her handset. Cat holds a payment of Dan's.
fn with_a_payee_away() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.pay(DAN, CAT, 50);
    exchange.wait_s(600);
    exchange.switch_off(handset(CAT));
    (101..109).for_each(|sum| _ = exchange.pay(ANN, CAT, sum));
    exchange.pay(ANN, BEN, 1);
    exchange.wait_s(3 * 3600);
    exchange.switch_off(handset(ANN));
    trade(&mut exchange, BEN, VENDOR);
    exchange
}

fn assert_cat_gets_every_certificate(exchange: &mut Exchange) {
    exchange.switch_on(handset(CAT));
    exchange.wait_s(6 * 3600);
    assert_eq!((exchange.takings(CAT).len(), exchange.balance(CAT)), (9, 886));
}

/// Three accounts have 150, 30 and 30 orders in the archives.
fn with_a_long_history() -> Exchange {
    let mut exchange = Exchange::new();
    [ANN, ANN, BEN, ANN, CAT, ANN, ANN].into_iter().for_each(|payer| trade(&mut exchange, payer, VENDOR));
    exchange.wait_s(WEEK_S);
    exchange
}

/// The same, counted by a release that signed no history.
fn with_an_unsigned_history() -> Exchange {
    let mut exchange = with_a_long_history();
    let witnesses = exchange.witnesses(ANN);
    let totals = closed(&exchange, witnesses[0]).unwrap().totals().clone();
    put_earlier_checkpoint(&mut exchange, &witnesses, totals);
    exchange.wait_s(3600);
    assert!(closed(&exchange, witnesses[0]).unwrap().totals().histories.is_empty());
    exchange
}

#[test]
fn a_payee_gets_every_certificate_however_long_it_was_away_and_whichever_witnesses_were_wiped() {
    for away_s in [3600, WEEK_S] {
        for groups in [&[], &ONE_BY_ONE[..3], ONE_BY_ONE, IN_TWO_GOES] {
            let mut exchange = with_a_payee_away();
            exchange.wait_s(away_s);
            wipe(&mut exchange, groups);
            assert_cat_gets_every_certificate(&mut exchange);
        }
    }
}

#[test]
fn and_though_the_witness_that_it_asks_first_has_yet_to_get_its_history_back() {
    let mut exchange = with_a_payee_away();
    exchange.wait_s(WEEK_S);
    exchange.lose(|_, _, it| matches!(it, Message::AskArchive { .. }));
    exchange.restart_from(exchange.witnesses(ANN)[0], Disk::new());
    exchange.wait_s(600);
    assert_cat_gets_every_certificate(&mut exchange);
}

/// A till takes a sum once it has read three lists.
#[test]
fn such_a_witness_gives_no_list_that_could_count_as_one_of_three() {
    let mut exchange = with_a_payee_away();
    exchange.wait_s(WEEK_S);
    let wiped = exchange.witnesses(ANN)[0];
    exchange.lose(|_, _, it| matches!(it, Message::AskArchive { .. }));
    exchange.restart_from(wiped, Disk::new());
    exchange.wait_s(600);
    exchange.said.clear();
    assert_cat_gets_every_certificate(&mut exchange);
    assert!(
        !exchange.said.iter().any(|(from, _, it)| *from == wiped && matches!(it, Message::Listed { .. }))
    );
}

#[test]
fn a_witness_that_votes_has_not_caught_up_while_it_lacks_records_or_history_even_after_a_restart() {
    let losses: [fn(&Message) -> bool; 2] = [
        |it| matches!(it, Message::Fetch { is_waking: false, .. }),
        |it| matches!(it, Message::Archive { .. }),
    ];
    for is_lost in losses {
        let mut exchange = with_a_long_history();
        let [wiped, peer, ..] = exchange.witnesses(ANN);
        exchange.lose(move |_, _, it| is_lost(it));
        exchange.disks.insert(wiped, Disk::new());
        for _ in 0..2 {
            exchange.switch_on(wiped);
            exchange.wait_s(DAY_S);
            assert!(exchange.is_awake(wiped) && !has_caught_up(&exchange, wiped));
        }
        exchange.settle();
        assert!(has_caught_up(&exchange, wiped));
        assert_eq!(held(&exchange, wiped), held(&exchange, peer));
        assert_eq!(archive(&exchange, wiped), archive(&exchange, peer));
    }
}

/// So many of the first four seats are wiped. The other three answer none that is awake.
fn assert_three_peers_are_too_few(wiped: usize) {
    let mut exchange = with_a_payee_away();
    exchange.wait_s(3600);
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(move |_, to, it| {
        witnesses[4..].contains(&to) && matches!(it, Message::Compare { question, .. } if !question.is_waking)
    });
    witnesses[..wiped].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
    exchange.wait_s(DAY_S);
    assert!(witnesses[..wiped].iter().all(|&it| exchange.is_awake(it) && !has_caught_up(&exchange, it)));
}

#[test]
fn four_wiped_witnesses_do_not_catch_up_on_each_others_word() {
    assert_three_peers_are_too_few(4);
}

#[test]
fn nor_does_one_on_that_of_three_peers() {
    assert_three_peers_are_too_few(1);
}

/// So many are wiped, each as soon as the last votes. Those that hold the old records answer none that is awake.
fn wipe_in_haste(exchange: &mut Exchange, count: usize) {
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(move |_, to, it| {
        matches!(it, Message::AskArchive { .. } | Message::Fetch { is_waking: false, .. })
            || witnesses[count..].contains(&to)
                && matches!(it, Message::Compare { question, .. } if !question.is_waking)
    });
    for &witness in &witnesses[..count] {
        exchange.restart_from(witness, Disk::new());
        exchange.wait_s(60);
        assert!(exchange.is_awake(witness));
    }
}

#[test]
fn nor_do_five_that_were_wiped_in_haste_while_the_other_two_are_away() {
    let mut exchange = with_a_payee_away();
    exchange.wait_s(3600);
    let witnesses = exchange.witnesses(ANN);
    wipe_in_haste(&mut exchange, 5);
    let away = [5, 6].map(|seat| exchange.pause(witnesses[seat]));
    exchange.heal();
    exchange.wait_s(DAY_S);
    assert!(witnesses[..5].iter().all(|&it| !has_caught_up(&exchange, it)));
    away.into_iter().for_each(|it| exchange.resume(it));
    exchange.wait_s(DAY_S);
    wipe(&mut exchange, &[&[5, 6]]);
    assert_cat_gets_every_certificate(&mut exchange);
}

fn assert_history_outlives_haste(mut exchange: Exchange, count: usize) {
    let [wiped, .., whole] = exchange.witnesses(ANN);
    wipe_in_haste(&mut exchange, count);
    exchange.heal();
    exchange.wait_s(2 * DAY_S);
    assert!(archive(&exchange, wiped) == archive(&exchange, whole), "the history is lost");
}

/// The certificates have been dropped by then, and only two peers are left to vouch for an archived order.
#[test]
fn five_that_were_wiped_in_haste_get_the_history_back_from_the_other_two() {
    assert_history_outlives_haste(with_a_long_history(), 5);
    assert_history_outlives_haste(with_an_unsigned_history(), 5);
}

#[test]
fn six_that_were_wiped_in_haste_get_the_history_back_from_the_seventh() {
    assert_history_outlives_haste(with_a_long_history(), 6);
}

#[test]
fn six_that_were_wiped_in_haste_wait_for_the_seventh_while_it_is_silent() {
    let mut exchange = with_a_long_history();
    let [wiped, .., whole] = exchange.witnesses(ANN);
    wipe_in_haste(&mut exchange, 6);
    exchange.lose(move |from, _, it| from == whole && matches!(it, Message::Archive { .. }));
    exchange.wait_s(2 * DAY_S);
    assert!(!has_caught_up(&exchange, wiped));
    exchange.heal();
    exchange.wait_s(2 * DAY_S);
    assert!(has_caught_up(&exchange, wiped) && archive(&exchange, wiped) == archive(&exchange, whole));
}

/// The six would reissue a made-up order. A liar gives one to the first seat, and the rest hear nothing.
#[test]
fn six_that_were_wiped_in_haste_take_no_false_order_from_the_seventh() {
    let mut exchange = with_a_long_history();
    let [wiped, .., liar] = exchange.witnesses(ANN);
    wipe_in_haste(&mut exchange, 6);
    exchange.lose(|_, _, it| matches!(it, Message::Archive { .. }));
    exchange.wait_s(DAY_S);
    exchange.start_lying(liar);
    exchange.lose(move |from, to, it| from == liar && to != wiped && matches!(it, Message::Archive { .. }));
    exchange.said.clear();
    exchange.wait_s(2 * DAY_S);
    let is_lie = |it: &Message| matches!(it, Message::Archive { excerpts, .. } if !excerpts.is_empty());
    assert!(exchange.said.iter().any(|(from, to, it)| (*from, *to) == (liar, wiped) && is_lie(it)));
    assert_eq!(archive(&exchange, wiped), [[0; 0]; 0]);
}

/// The last seat to be left has itself copied the history, with the hash of the orders that are no longer kept.
#[test]
fn a_history_whose_oldest_orders_have_been_dropped_comes_back_from_one_seat() {
    for is_a_copy in [false, true] {
        let mut exchange = Exchange::new();
        for _ in 0..2 {
            for _ in 0..600 {
                exchange.pay(ANN, BEN, 1);
                exchange.wait_s(30);
            }
            exchange.wait_s(WEEK_S);
        }
        let [wiped, .., whole] = exchange.witnesses(ANN);
        let before = archive(&exchange, whole);
        assert_eq!(before.len(), 17);
        wipe(&mut exchange, if is_a_copy { &[&[6]] } else { &[] });
        wipe_in_haste(&mut exchange, 6);
        exchange.heal();
        exchange.wait_s(3 * DAY_S);
        assert!(archive(&exchange, wiped) == before, "the history is lost");
    }
}

/// No disk is left that holds them, since a relay votes before it has fetched what its checkpoint counts.
#[test]
#[should_panic(expected = "the certificates are lost")]
fn a_payee_gets_every_certificate_though_all_seven_were_wiped_in_haste() {
    let mut exchange = with_a_payee_away();
    exchange.wait_s(3600);
    wipe_in_haste(&mut exchange, 7);
    exchange.heal();
    exchange.switch_on(handset(CAT));
    exchange.wait_s(6 * 3600);
    assert_eq!(exchange.balance(CAT), 886);
    assert_eq!(exchange.takings(CAT).len(), 9, "the certificates are lost");
}

#[test]
fn history_that_only_two_in_reach_hold_is_copied_once_a_third_is_back() {
    let mut exchange = with_an_unsigned_history();
    let witnesses = exchange.witnesses(ANN);
    exchange.lose(move |from, _, it| from == witnesses[6] && matches!(it, Message::Archive { .. }));
    witnesses[..4].iter().for_each(|&witness| exchange.restart_from(witness, Disk::new()));
    exchange.wait_s(DAY_S);
    assert!(
        witnesses[..4].iter().all(|&it| !has_caught_up(&exchange, it) && archive(&exchange, it).is_empty())
    );
    exchange.heal();
    exchange.wait_s(2 * DAY_S);
    for witness in witnesses {
        assert!(has_caught_up(&exchange, witness));
        assert_eq!(archive(&exchange, witness), archive(&exchange, witnesses[6]));
    }
}

/// Liars give an even seat a false order, and an odd one a false stamp.
#[test]
fn two_peers_that_lie_or_are_dead_neither_spoil_the_copy_nor_stop_it() {
    for (are_dead, wiped) in [(false, 0), (false, 3), (true, 0)] {
        let histories = [with_a_long_history, with_an_unsigned_history];
        for (pair, history) in itertools::iproduct!([[1, 2], [2, 4], [5, 6]], histories) {
            let mut exchange = history();
            let witnesses = exchange.witnesses(ANN);
            let before = archive(&exchange, witnesses[wiped]);
            assert_eq!(before.len(), 5);
            for faulty in pair.map(|seat| witnesses[seat]) {
                if are_dead { exchange.switch_off(faulty) } else { exchange.start_lying(faulty) }
            }
            wipe(&mut exchange, &[&[wiped]]);
            assert_eq!(archive(&exchange, witnesses[wiped]), before);
        }
    }
}

#[test]
fn a_witness_that_was_off_for_weeks_fills_the_gap_in_its_history() {
    let mut exchange = with_a_long_history();
    let [absent, peer, ..] = exchange.witnesses(ANN);
    exchange.switch_off(absent);
    [ANN, BEN, ANN].into_iter().for_each(|payer| trade(&mut exchange, payer, VENDOR));
    exchange.wait_s(2 * WEEK_S);
    exchange.switch_on(absent);
    exchange.settle();
    assert_eq!(archive(&exchange, absent), archive(&exchange, peer));
}

#[test]
fn a_requests_fate_and_the_list_of_past_payments_outlive_every_disk_of_the_ward() {
    for groups in [ONE_BY_ONE, IN_TWO_GOES] {
        let (mut exchange, request, backup) = backup_older_than_the_books();
        wipe(&mut exchange, groups);
        exchange.settle_from(ANN, backup);
        assert_eq!((exchange.outcome(request), exchange.balance(CAT)), (Some(Completed), 500));

        exchange.settle_from(ANN, Disk::new());
        assert_eq!(exchange.wallet(ANN).past_payments(ANN).len(), 31);
    }
}

/// Else it would call them lost, and a request that was keyed in since would lapse.
#[test]
fn a_wiped_witness_learns_which_numbers_an_earlier_release_closed() {
    let mut exchange = with_a_long_history();
    forget(&mut exchange, &[0, 1, 2, 3, 4, 5, 6], true);
    wipe(&mut exchange, ONE_BY_ONE);
    exchange.said.clear();
    exchange.settle_from(ANN, Disk::new());
    let gaps = Vec::from_iter(exchange.said.iter().filter_map(|(.., it)| match it {
        Message::History { answer, .. } if answer.page.is_none() => Some(answer.has_lost),
        _ => None,
    }));
    assert!(!gaps.is_empty() && !gaps.contains(&true));
}
