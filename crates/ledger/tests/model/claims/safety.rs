//! One number, two values, a key that signs anything, and liars who sign anything. Requests reach the honest
//! witnesses in any order, any number of times, and all that was ever signed can be shown later.

use std::collections::HashMap;

use harrow_ledger::rules::{Proof, Report, Round};

use super::{Lock, search};
use crate::more_rounds;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    ThreeLiars,
    ClaimIsBackedDespiteAVote,
    ClaimPromisesNothing,
    FourBackersCertifyAClaim,
    AnyPromisedRoundIsDirect,
    /// A witness that has objected for want of funds may vote later, so its objection must not count as a report.
    AnObjectionCountsAsAReport,
}

const VOTE: usize = 0;
const PREVOTE: usize = 1;
const CLAIM: usize = 2;
/// In place of a count of signers, for a thing that five can no longer sign.
const HOPELESS: u8 = 0;

/// Numbers the things that a witness can sign.
fn thing(kind: usize, round: Round, value: u8) -> usize {
    usize::from(round) * 6 + kind * 2 + usize::from(value)
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    lock: u16,
    /// The things that it has signed and could sign again, so that it is not counted twice.
    signed: u32,
    /// For rounds 1 and 2 and each value, its most helpful report: 0 for none, 9 for one with no rival vote, and
    /// 8 - r for one with a rival vote in round r.
    reports: [[u8; 2]; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    seats: [Witness; 5],
    /// Of each thing, with the liars.
    signers: [u8; 18],
}

impl State {
    /// Forgets who has signed a thing, or reported for it, once five have or five never can.
    fn simplify(&mut self, honest: usize, first: Round, last: Round, locks: &[Lock]) {
        let seats = &mut self.seats[..honest];
        for (kind, round, value) in each_request(3, last) {
            let (bit, signers) =
                (1 << thing(kind, round, value), &mut self.signers[thing(kind, round, value)]);
            let may_yet_sign = |it: &&Witness| {
                let lock = &locks[usize::from(it.lock)];
                let is_free = kind == CLAIM || lock.vote_in(round).is_none_or(|&voted| voted == value);
                it.signed & bit == 0 && lock.promised.max(first) <= round && is_free
            };
            if usize::from(*signers) + seats.iter().filter(may_yet_sign).count() < 5 {
                *signers = HOPELESS;
            }
            let is_over = [HOPELESS, 5].contains(signers);
            seats.iter_mut().filter(|_| is_over).for_each(|it| it.signed &= !bit);
            let (at, value) = (usize::from(round.max(1)) - 1, usize::from(value));
            let has_five_reports =
                7 - honest + seats.iter().filter(|it| it.reports[at][value] == 9).count() >= 5;
            if kind == PREVOTE && round > 0 && (is_over || has_five_reports) {
                seats.iter_mut().for_each(|it| it.reports[at][value] = 9);
            }
        }
        seats.sort_unstable();
    }
}

/// If it `is_in_order`, no request for a round comes after one for a later round, though news of a claim still may.
/// Prevotes in round 0 stand for those that are left over from before the upgrade.
fn check(last: Round, is_in_order: bool, fault: Fault) -> Result<usize, usize> {
    let liars = if fault == Fault::ThreeLiars { 3 } else { 2 };
    let honest = 7 - liars;
    let (mut locks, mut numbers) = (vec![Lock::default()], HashMap::from([(Lock::default(), 0)]));
    search(
        State { seats: Default::default(), signers: [liars as u8; 18] },
        |state @ State { seats, signers }, after| {
            let has_five = |kind, round, value| signers[thing(kind, round, value)] == 5;
            let backers_min = if fault == Fault::FourBackersCertifyAClaim { 4 } else { 5 };
            let is_claimed = |round| signers[thing(CLAIM, round, 0)] >= backers_min;
            let first = |value| (0..=last).find(|&round| has_five(VOTE, round, value));
            // A device that holds a claim signs a request again, so nothing may be certified below one either.
            let is_below_a_claim = |round| (round + 1..=last).any(is_claimed);
            if first(0).and(first(1)).is_some() || first(0).or(first(1)).is_some_and(is_below_a_claim) {
                return false;
            }
            let latest = seats.iter().map(|it| locks[usize::from(it.lock)].promised).max().unwrap();
            for (seat, round, value) in each_request(honest, last) {
                let before = locks[usize::from(seats[seat].lock)].clone();
                if seat > 0 && seats[seat] == seats[seat - 1] {
                    continue;
                }
                for request in 0..6 {
                    let mut own = before.clone();
                    let signed = match request {
                        0..3 if value > 0 || round == 0 => continue,
                        0 | 1 | 3.. if is_in_order && round < latest => continue,
                        0 => (own.promise(round), None).1,
                        1 => match fault {
                            Fault::ClaimIsBackedDespiteAVote => (own.promise(round), own.promised == round).1,
                            Fault::ClaimPromisesNothing => own.votes.is_empty(),
                            _ => own.claim(round, true).is_ok(),
                        }
                        .then_some(CLAIM),
                        2 if is_claimed(round) => (own.learn_claim(round), None).1,
                        3 => {
                            if fault == Fault::AnyPromisedRoundIsDirect {
                                own.direct = own.promised;
                            }
                            own.vote(round, &value, false).is_ok().then_some(VOTE)
                        }
                        4 => {
                            let report = |rank: u8| {
                                let vote = (rank < 9).then(|| (Round::from(8 - rank), 1 - value));
                                (rank > 0).then_some(Report { promised: round, vote, opener: 0 })
                            };
                            let rank = |it: &Witness| match fault {
                                Fault::AnObjectionCountsAsAReport => 9,
                                _ => it.reports[usize::from(round.max(1)) - 1][usize::from(value)],
                            };
                            let ranks = seats[..honest].iter().map(rank).chain(vec![9; liars]);
                            let reports = &Vec::from_iter(ranks.filter_map(report));
                            let cleared_in = (0..=last).rev().find(|&it| has_five(PREVOTE, it, value));
                            own.prevote(round, &value, &Proof { reports, cleared_in })
                                .is_ok()
                                .then_some(PREVOTE)
                        }
                        5 if has_five(PREVOTE, round, value) => {
                            own.vote(round, &value, true).is_ok().then_some(VOTE)
                        }
                        _ => continue,
                    };
                    // Below its promise a witness may only repeat a vote, which has been counted already.
                    let is_past = round < before.promised;
                    assert!(
                        !is_past
                            || signed.is_none()
                            || fault != Fault::None
                            || own == before && signed == Some(VOTE)
                    );
                    let signed = signed.filter(|_| !is_past).map(|kind| thing(kind, round, value));
                    let signed = signed
                        .filter(|&it| seats[seat].signed >> it & 1 == 0 && (1..5).contains(&signers[it]));
                    if own == before && signed.is_none() {
                        continue;
                    }
                    let (mut next, Report { promised, vote, .. }) = (*state, own.report(0));
                    let witness = &mut next.seats[seat];
                    for (at, value) in (0..usize::from(promised)).flat_map(|it| [(it, 0), (it, 1)]) {
                        let best = &mut witness.reports[at][usize::from(value)];
                        *best = vote.filter(|it| it.1 != value).map_or(9, |it| 8 - it.0 as u8).max(*best);
                    }
                    if let Some(it) = signed {
                        (witness.signed, next.signers[it]) = (witness.signed | 1 << it, signers[it] + 1);
                    }
                    witness.signed &= u32::MAX << thing(0, promised, 0);
                    // An earlier vote, or a direct round that is past, allows nothing but a repeat.
                    own.votes = Vec::from_iter(vote);
                    own.direct = if own.direct < promised { 0 } else { own.direct };
                    witness.lock = *numbers.entry(own).or_insert_with_key(|own| {
                        locks.push(own.clone());
                        locks.len() as u16 - 1
                    });
                    next.simplify(honest, if is_in_order { latest.max(promised) } else { 0 }, last, &locks);
                    after.push(next);
                }
            }
            true
        },
    )
}

fn each_request(honest: usize, last: Round) -> impl Iterator<Item = (usize, Round, u8)> {
    (0..honest).flat_map(move |seat| (0..=last).flat_map(move |round| [(seat, round, 0), (seat, round, 1)]))
}

#[test]
fn no_two_values_are_certified_and_none_below_a_claim() {
    println!("safety, rounds 0 and 1 in any order: {} states", check(1, false, Fault::None).unwrap());
    if more_rounds() > 0 {
        println!("safety, rounds 0 to 2 in order: {} states", check(2, true, Fault::None).unwrap());
    }
}

#[test]
fn each_planted_fault_is_found() {
    use Fault::*;
    for fault in [
        ThreeLiars,
        ClaimIsBackedDespiteAVote,
        ClaimPromisesNothing,
        FourBackersCertifyAClaim,
        AnyPromisedRoundIsDirect,
        AnObjectionCountsAsAReport,
    ] {
        println!("safety, {fault:?}: broken after {} requests", check(1, false, fault).unwrap_err());
    }
}
