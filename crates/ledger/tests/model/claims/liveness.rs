//! Honest devices restart and abandon their work in round after round, each with a value of its own. Can a new
//! device then settle the number with any five of the seven witnesses?

use std::collections::BTreeSet;

use harrow_ledger::proposal::{Evidence, Proposal, propose};
use harrow_ledger::rules::{Proof, Report, Round};

use super::Lock;
use crate::more_rounds;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    ARestartedDeviceSignsWithoutAClaim,
    NobodyPassesOnTheLatestClaim,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Ward {
    seats: Vec<Lock>,
    cleared: Vec<(Round, u8)>,
}

impl Ward {
    /// Every way in which a message can reach some of the seats.
    fn reach(&self, hear: impl Fn(&mut Lock)) -> BTreeSet<Self> {
        let with = |reached: u32| {
            let mut ward = self.clone();
            (0..7).filter(|seat| reached >> seat & 1 == 1).for_each(|seat| hear(&mut ward.seats[seat]));
            ward.seats.sort();
            ward
        };
        (0..128).map(with).collect()
    }

    fn groups(&self, is_size: impl Fn(u32) -> bool) -> BTreeSet<Vec<Lock>> {
        let pick = |it: u32| {
            (0..7).filter(|seat| it >> seat & 1 == 1).map(|seat| self.seats[seat].clone()).collect()
        };
        (0..128u32).filter(|it| is_size(it.count_ones())).map(pick).collect()
    }

    /// Today's choice of a ballot, from these seats' reports and the papers behind their votes.
    fn ballot(&self, seats: &[Lock], round: Round) -> Option<(Proposal<u8>, Vec<Report<u8>>)> {
        let reports = Vec::from_iter(seats.iter().map(|it| it.report(0)));
        let votes = || reports.iter().filter_map(|it| it.vote);
        let signed = Vec::from_iter(votes().map(|it| it.1));
        let cleared = Vec::from_iter(votes().filter(|it| self.cleared.contains(it)));
        Some((
            propose(round, &(round as u8), &reports, Evidence { signed: &signed, cleared: &cleared })?,
            reports,
        ))
    }

    fn play(&self, round: Round, into: &mut BTreeSet<Self>) {
        for ward in self.reach(|it| _ = it.claim(round, true)) {
            if ward.seats.iter().filter(|it| it.promised == round).count() >= 5 {
                for ward in ward.reach(|it| it.learn_claim(round)) {
                    into.extend(ward.reach(|it| _ = it.vote(round, &(round as u8), false)));
                }
            }
            into.insert(ward);
        }
        for ward in self.reach(|it| it.promise(round)) {
            let groups = ward.groups(|size| size >= 5).into_iter();
            let granting = groups.filter(|seats| seats.iter().all(|it| it.promised == round));
            for value in BTreeSet::from_iter(granting.filter_map(|it| Some(ward.ballot(&it, round)?.0.value)))
            {
                let ward = Self { cleared: [&ward.cleared[..], &[(round, value)]].concat(), ..ward.clone() };
                into.extend(ward.reach(|it| _ = it.vote(round, &value, true)));
            }
            into.insert(ward);
        }
    }

    fn is_settled_by_any_five(&self, round: Round, fault: Fault) -> bool {
        self.groups(|size| size == 5).into_iter().all(|mut five| {
            let latest = five.iter().map(|it| it.direct).max().unwrap();
            for seat in &mut five {
                if fault != Fault::NobodyPassesOnTheLatestClaim {
                    seat.learn_claim(latest);
                }
                seat.promise(round);
            }
            self.ballot(&five, round).is_some_and(|(Proposal { value, cleared_in }, reports)| {
                five.iter_mut().all(|it| {
                    let prevoted = it.prevote(round, &value, &Proof { reports: &reports, cleared_in });
                    prevoted.and(it.vote(round, &value, true)).is_ok()
                })
            })
        })
    }
}

fn check(last: Round, fault: Fault) -> Option<usize> {
    let empty = Ward { seats: vec![Lock::default(); 7], cleared: Vec::new() };
    let mut wards = empty.reach(|it| _ = it.vote(0, &0, false));
    if fault == Fault::ARestartedDeviceSignsWithoutAClaim {
        wards = wards.iter().flat_map(|it| it.reach(|it| _ = it.vote(0, &99, false))).collect();
    }
    for round in 1..=last {
        std::mem::take(&mut wards).iter().for_each(|ward| ward.play(round, &mut wards));
    }
    wards.iter().all(|it| it.is_settled_by_any_five(last + 1, fault)).then_some(wards.len())
}

#[test]
fn any_five_settle_whatever_honest_devices_have_left() {
    let last = 2 + more_rounds();
    println!("liveness, {} half-done rounds: {} states", last + 1, check(last, Fault::None).unwrap());
}

#[test]
fn each_planted_fault_is_found() {
    assert_eq!(check(0, Fault::ARestartedDeviceSignsWithoutAClaim), None);
    assert_eq!(check(1, Fault::NobodyPassesOnTheLatestClaim), None);
}
