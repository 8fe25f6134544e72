//! Witnesses that cannot tell a restart from an old image, and hear of a vote that they cannot take up.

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
            exchange.wait_s(gap_s);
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

/// Three of the five may have voted and been put back, for all that any disk shows.
#[test]
fn five_that_were_off_at_the_freeze_release_it_once_three_are_vouched_for() {
    let (mut exchange, request, _) = frozen_with_votes_of(&[0, 1], FIVE);
    assert!(!is_released(&mut exchange, request));
    exchange.witnesses(ANN)[2..5].iter().for_each(|&it| exchange.vouch_for_disk(it));
    assert!(is_released(&mut exchange, request));
}

/// The five that doubt the one vote must not bear each other out.
#[test]
fn doubts_from_nightly_power_cuts_end_once_the_seventh_seat_is_back() {
    let mut exchange = stewards_word::exchange();
    let request = half_pay(&mut exchange, &[0]);
    exchange.switch_off(handset(ANN));
    kill(&mut exchange, &[1, 2, 3, 4, 5, 6]);
    amend(&mut exchange, freeze(true), &[]);
    exchange.heal();
    (0..3).for_each(|_| restart(&mut exchange, &[0, 1, 2, 3, 4, 5]));
    assert!(!is_released(&mut exchange, request));
    restart(&mut exchange, &[6]);
    assert!(is_released(&mut exchange, request));
}

#[test]
fn a_split_of_three_to_two_is_settled_after_a_power_cut() {
    let mut exchange = exchange();
    split(&mut exchange, &[0, 1, 2], &[3, 4]);
    exchange.heal();
    restart(&mut exchange, &[0, 1, 2, 3, 4, 5, 6]);
    exchange.restart_from(handset(ANN), Disk::new());
    let request = exchange.pay(ANN, CAT, 1);
    exchange.wait_s(3 * 3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}
