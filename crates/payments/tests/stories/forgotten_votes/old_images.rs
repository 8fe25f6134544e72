//! Witnesses that cannot tell a restart from an old image, and hear of a vote that they cannot take up.

use harrow_charter::stewardship::Change;

use super::*;

const FIVE: &[usize] = &[2, 3, 4, 5, 6];

/// Ann is frozen with a payment half done. These seats are off as that happens, and then start on their own disks.
fn frozen_with_votes_of(voters: &[usize], off: &[usize]) -> (Exchange, RequestId, BTreeMap<Address, Disk>) {
    let mut exchange = stewards_word::exchange();
    let images = exchange.disks.clone();
    let request = half_pay(&mut exchange, voters);
    [ANN, BEN].into_iter().for_each(|it| exchange.switch_off(handset(it)));
    kill(&mut exchange, off);
    amend(&mut exchange, freeze(true), &[]);
    exchange.heal();
    off.iter().for_each(|&seat| exchange.switch_on(exchange.witnesses(ANN)[seat]));
    (exchange, request, images)
}

fn restart(exchange: &mut Exchange, seats: &[usize]) {
    seats.iter().for_each(|&seat| exchange.switch_on(exchange.witnesses(ANN)[seat]));
    exchange.wait_s(600);
}

fn is_released(exchange: &mut Exchange, request: RequestId) -> bool {
    exchange.switch_on(handset(ANN));
    exchange.release(ANN, request);
    exchange.wait_s(6 * 3600);
    exchange.outcome(request) == Some(Released)
}

#[test]
fn three_do_not_swear_against_a_frozen_payment_that_they_may_have_signed() {
    for (wiped, dead, gap_s) in itertools::iproduct!(0..=2, [&[][..], &[6]], [0, 3600]) {
        let (mut exchange, request, images) = frozen_with_votes_of(FIVE, &[]);
        kill(&mut exchange, dead);
        for (place, witness) in exchange.witnesses(ANN)[2..5].iter().enumerate() {
            exchange
                .restart_from(*witness, if place < wiped { Disk::new() } else { images[witness].clone() });
            if gap_s > 0 {
                exchange.wait_s(gap_s);
            }
        }
        assert!(!is_released(&mut exchange, request), "{wiped} wiped, {dead:?} dead, {gap_s} s apart");
    }
}

/// Their disks show that they knew of the freeze, and had not voted by then.
#[test]
fn a_power_cut_after_a_freeze_leaves_no_doubt() {
    let (mut exchange, request, _) = frozen_with_votes_of(&[0, 1], &[]);
    restart(&mut exchange, &[0, 1, 2, 3, 4, 5, 6]);
    assert!(is_released(&mut exchange, request));
}

/// An earlier release saved no edition, and the freeze may have been in force for months.
#[test]
fn nor_does_an_upgrade() {
    let (mut exchange, request, _) = frozen_with_votes_of(&[0, 1], &[]);
    exchange.disks.values_mut().for_each(|disk| disk.retain(|key, _| key[0] != 0x08));
    restart(&mut exchange, &[0, 1, 2, 3, 4, 5, 6]);
    assert!(is_released(&mut exchange, request));
}

/// Three of the five may have voted and been put back, for all that any disk shows. The freeze was not yet in force.
#[test]
fn five_that_were_off_at_the_freeze_finish_the_payment() {
    let (mut exchange, request, _) = frozen_with_votes_of(&[0, 1], FIVE);
    exchange.wait_s(600);
    exchange.switch_on(handset(BEN));
    assert!(!is_released(&mut exchange, request));
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn nor_does_a_power_cut_after_a_lower_limit_or_a_move_strand_a_payment_or_finish_it() {
    let lower = |it: &mut Exchange| amend(it, Change::Limit { member: ANN, limit: amount(100) }, &[]);
    for overtake in [lower, |it: &mut Exchange| move_key(it, 1..=1)] {
        let mut exchange = stewards_word::exchange();
        half_pay(&mut exchange, &[0, 1]);
        exchange.switch_off(handset(ANN));
        overtake(&mut exchange);
        let request = pay_after_restarts(&mut exchange, &[&[0, 1, 2, 3, 4, 5, 6]]);
        assert_eq!((exchange.outcome(request), exchange.audit().balances[&BEN]), (Some(Completed), 0));
    }
}

fn pay_after_restarts(exchange: &mut Exchange, restarts: &[&[usize]]) -> RequestId {
    exchange.heal();
    restarts.iter().for_each(|seats| restart(exchange, seats));
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * 3600);
    request
}

fn split_between(for_ben: &[usize], for_dan: &[usize]) -> Exchange {
    let mut exchange = exchange();
    split(&mut exchange, for_ben, for_dan);
    exchange
}

#[test]
fn a_split_of_three_to_two_is_settled_though_all_but_the_three_restart() {
    let mut exchange = split_between(&[0, 1, 2], &[3, 4]);
    let request = pay_after_restarts(&mut exchange, &[&[3, 4, 5, 6]]);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The seven hold and hear what they do in `an_image_from_before_an_earlier_wipe_excludes_nothing`.
#[test]
fn after_a_power_cut_it_is_settled_on_the_word_of_the_keepers_who_are_asked() {
    for wiped in [&[][..], &[5, 6]] {
        let mut exchange = split_between(&[0, 1, 2], &[3, 4]);
        let request = pay_after_restarts(&mut exchange, &[&[0, 1, 2, 3, 4, 5, 6]]);
        wipe(&mut exchange, wiped);
        exchange.wait_s(3 * 3600);
        assert_eq!(exchange.outcome(request), None);
        for witness in exchange.witnesses(ANN) {
            if exchange.asks_for_keeper(witness) {
                exchange.vouch_for_disk(witness);
            }
        }
        exchange.wait_s(3 * 3600);
        assert_eq!(exchange.outcome(request), Some(Completed), "{wiped:?} wiped");
    }
}

#[test]
#[should_panic(expected = "it waits for keepers")]
fn after_a_power_cut_it_is_settled_with_no_keeper() {
    let mut exchange = split_between(&[0, 1, 2], &[3, 4]);
    let request = pay_after_restarts(&mut exchange, &[&[0, 1, 2, 3, 4, 5, 6]]);
    assert_eq!(exchange.outcome(request), Some(Completed), "it waits for keepers");
}

/// The other three may have signed either.
#[test]
fn one_of_two_to_two_is_settled_on_their_keepers_word() {
    let mut exchange = split_between(&[0, 1], &[2, 3]);
    let request = pay_after_restarts(&mut exchange, &[&[4, 5, 6]]);
    assert_eq!(exchange.outcome(request), None);
    exchange.witnesses(ANN)[4..].iter().for_each(|&it| exchange.vouch_for_disk(it));
    exchange.wait_s(3 * 3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// Those that doubt a single vote must not bear each other out.
#[test]
fn doubts_from_nightly_power_cuts_end_once_the_seventh_seat_is_back() {
    let mut exchange = split_between(&[0], &[1]);
    kill(&mut exchange, &[6]);
    let request = pay_after_restarts(&mut exchange, &[&[0, 1, 2, 3, 4, 5][..]; 3]);
    assert_eq!(exchange.outcome(request), None);
    restart(&mut exchange, &[6]);
    exchange.wait_s(3 * 3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The five see three restarts in turn with two relays dead, and the two see a slow tour.
#[test]
#[should_panic(expected = "two orders have five votes")]
fn three_keep_to_votes_that_each_has_lost_before_the_next_was_cast() {
    let mut exchange = exchange();
    let (witnesses, images) = (exchange.witnesses(ANN), exchange.disks.clone());
    let first = submission(&exchange, order(ANN, 0, BEN, LIMIT), ANN);
    let away = [5, 6].map(|seat| exchange.pause(witnesses[seat]));
    for (seat, witness) in witnesses[..3].iter().enumerate() {
        submit_only_to(&mut exchange, &first, &[seat]);
        exchange.heal();
        exchange.restart_from(*witness, images[witness].clone());
        exchange.wait_s(600);
    }
    let rival = submission(&exchange, order(ANN, 0, CAT, LIMIT), ANN);
    submit_among(&mut exchange, &witnesses[..5], &rival);
    away.into_iter().for_each(|it| exchange.resume(it));
    submit_only_to(&mut exchange, &first, &[5, 6]);
    assert_eq!(exchange.audit().balances[&CAT], 0, "two orders have five votes");
}
