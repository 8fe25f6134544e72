//! Witnesses that cannot tell a restart from an old image, and hear of a vote that they cannot take up.

use harrow_charter::stewardship::Change;

use super::*;

const FIVE: &[usize] = &[2, 3, 4, 5, 6];

/// Ann is frozen with a payment half done. These seats are off as that happens, and then start on their own disks.
pub fn frozen_with_votes_of(
    voters: &[usize],
    off: &[usize],
) -> (Exchange, RequestId, BTreeMap<Address, Disk>) {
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

pub fn restart(exchange: &mut Exchange, seats: &[usize]) {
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

/// Returns how many were asked.
fn vouch_where_asked(exchange: &mut Exchange) -> usize {
    let asked =
        Vec::from_iter(exchange.witnesses(ANN).into_iter().filter(|&it| exchange.asks_for_keeper(it)));
    asked.iter().for_each(|&it| exchange.vouch_for_disk(it));
    exchange.wait_s(3 * 3600);
    asked.len()
}

pub fn count_voters(exchange: &Exchange) -> usize {
    exchange.witnesses(ANN).iter().filter(|it| !open_votes(&exchange.disks[it]).unwrap().is_empty()).count()
}

fn assert_keepers_release_it_after_a_power_cut(mut exchange: Exchange, request: RequestId) {
    restart(&mut exchange, &[0, 1, 2, 3, 4, 5, 6]);
    assert!(!is_released(&mut exchange, request));
    assert_eq!(count_voters(&exchange), 2);
    assert_eq!(vouch_where_asked(&mut exchange), 5);
    assert_eq!(exchange.outcome(request), Some(Released));
}

/// Three of them hold and hear what they do in `and_though_all_three_hold_the_freeze_and_only_they_had_the_thaw`.
#[test]
fn after_a_power_cut_a_frozen_payment_is_released_on_the_word_of_the_keepers_who_are_asked() {
    let (exchange, request, _) = frozen_with_votes_of(&[0, 1], &[]);
    assert_keepers_release_it_after_a_power_cut(exchange, request);
}

/// An earlier release saved no edition, and the freeze may have been in force for months.
#[test]
fn so_it_is_after_an_upgrade() {
    let (mut exchange, request, _) = frozen_with_votes_of(&[0, 1], &[]);
    exchange.disks.values_mut().for_each(|disk| disk.retain(|key, _| key[0] != 0x08));
    assert_keepers_release_it_after_a_power_cut(exchange, request);
}

#[test]
#[should_panic(expected = "it waits for keepers")]
fn a_power_cut_after_a_freeze_leaves_no_doubt() {
    let (mut exchange, request, _) = frozen_with_votes_of(&[0, 1], &[]);
    restart(&mut exchange, &[0, 1, 2, 3, 4, 5, 6]);
    assert!(is_released(&mut exchange, request), "it waits for keepers");
}

#[test]
fn it_takes_no_keeper_with_one_vote_or_if_three_that_did_not_vote_stay_awake() {
    let cases: [(&[usize], &[&[usize]]); 2] =
        [(&[0], &[&[0, 1, 2, 3, 4, 5, 6]]), (&[0, 1], &[&[0, 1, 2, 3], &[4, 5], &[6]])];
    for (voters, restarts) in cases {
        let (mut exchange, request, _) = frozen_with_votes_of(voters, &[]);
        restarts.iter().for_each(|seats| restart(&mut exchange, seats));
        assert!(is_released(&mut exchange, request), "with the votes of {voters:?}");
    }
}

#[test]
fn the_rest_of_the_ward_pays_meanwhile_though_a_relay_is_dead() {
    let (mut exchange, ..) = frozen_with_votes_of(&[0, 1], &[]);
    kill(&mut exchange, &[6]);
    restart(&mut exchange, &[0, 1, 2, 3, 4, 5]);
    exchange.switch_on(handset(BEN));
    let request = exchange.pay(BEN, CAT, 1);
    exchange.wait_s(3600);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

/// The two could be liars, and the payment a thief's.
#[test]
fn a_seat_that_was_off_at_the_freeze_casts_no_third_vote_for_its_peers_doubts() {
    let mut exchange = stewards_word::exchange();
    half_pay(&mut exchange, &[0, 1]);
    [ANN, BEN].into_iter().for_each(|it| exchange.switch_off(handset(it)));
    kill(&mut exchange, &[6]);
    amend(&mut exchange, freeze(true), &[]);
    exchange.heal();
    restart(&mut exchange, &[0, 1, 2, 3, 4, 5]);
    restart(&mut exchange, &[6]);
    assert!(exchange.is_awake(exchange.witnesses(ANN)[6]));
    assert_eq!(count_voters(&exchange), 2);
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
fn a_power_cut_after_a_lower_limit_or_a_move_finishes_no_payment_and_keepers_free_the_account() {
    let lower = |it: &mut Exchange| amend(it, Change::Limit { member: ANN, limit: amount(100) }, &[]);
    for overtake in [lower, |it: &mut Exchange| move_key(it, 1..=1)] {
        let mut exchange = stewards_word::exchange();
        half_pay(&mut exchange, &[0, 1]);
        exchange.switch_off(handset(ANN));
        overtake(&mut exchange);
        let request = pay_after_restarts(&mut exchange, &[&[0, 1, 2, 3, 4, 5, 6]]);
        assert_eq!(vouch_where_asked(&mut exchange), 5);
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
        vouch_where_asked(&mut exchange);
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

/// The seventh hears two seats of each side as it wakes, and may take up the vote of the smaller. See `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the restart has deadlocked the account")]
fn a_split_of_four_to_two_is_settled_though_the_seventh_restarts() {
    let (four, two) = (&[0, 1, 2, 3][..], &[4, 5][..]);
    for (restarts, (for_ben, for_dan)) in itertools::iproduct!([false, true], [(four, two), (two, four)]) {
        let mut exchange = split_between(for_ben, for_dan);
        exchange.heal();
        let away = [0, 1].map(|seat| exchange.pause(exchange.witnesses(ANN)[seat]));
        restart(&mut exchange, if restarts { &[6] } else { &[] });
        away.into_iter().for_each(|seat| exchange.resume(seat));
        let request = pay_after_restarts(&mut exchange, &[]);
        let is_paid = exchange.outcome(request) == Some(Completed);
        assert!(is_paid || restarts, "it is not settled even with no restart");
        assert!(is_paid, "the restart has deadlocked the account");
    }
}

/// Nobody can rule out that two liars hide a certificate of the payment to Ben.
#[test]
fn a_payment_that_needs_a_deadlocked_taking_is_neither_paid_nor_refused() {
    let mut exchange = split_between(&[0, 1, 2, 3], &[4, 5, 6]);
    exchange.heal();
    exchange.switch_on(handset(BEN));
    let [beyond, within] = [LIMIT + 1, 1].map(|sum| exchange.pay(BEN, CAT, sum));
    exchange.wait_s(6 * 3600);
    assert_eq!([beyond, within].map(|it| exchange.outcome(it)), [None, Some(Completed)]);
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
