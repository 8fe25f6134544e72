//! Every way in which three ballots can read, propose and finish runs of a log of two numbers, with two faulty seats.
//!
//! A faulty seat promises and accepts anything, and testifies to any proposal that was ever made, or to none. That covers
//! one that has lost its disk. A message that is never delivered is a lost one, or a desk that was lost.

use std::collections::{BTreeMap, BTreeSet};

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::amending::{Acceptor, Ballot, Finding, Proposal, Testimony, find};
use itertools::Itertools;

const NUMBERS: u32 = 2;
const BALLOTS: u32 = 3;

/// The term of the desk whose changes the run holds.
type Author = u32;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Ward {
    /// The sound ones. They are alike, so they are kept in order.
    seats: Vec<Acceptor<Author>>,
    made: BTreeSet<Proposal<Author>>,
    /// The runs that some desk has seen decided, and so may have let out: `after`, `until` and the author.
    signed: BTreeSet<(u32, u32, Author)>,
}

struct Model {
    faulty: usize,
    /// How many seats each ballot takes for a quorum.
    quorums: [usize; BALLOTS as usize],
}

impl Model {
    /// Every state in which the ballots can leave the ward, when each runs after the last. A step of an earlier ballot
    /// that a seat still takes could as well have come before, so no order is left out.
    fn ends(&self) -> BTreeSet<Ward> {
        let blank = Acceptor { promised: Ballot::default(), accepted: BTreeMap::new() };
        let first = Ward { seats: vec![blank; SEATS - self.faulty], made: [].into(), signed: [].into() };
        (1..=BALLOTS).fold([first].into(), |wards, term| {
            let mut ends = BTreeSet::new();
            for ward in &wards {
                self.lead(ward, Ballot { term, ..Ballot::default() }, &mut ends);
            }
            ends
        })
    }

    /// The desk may hold any part of what was signed.
    fn lead(&self, ward: &Ward, ballot: Ballot, ends: &mut BTreeSet<Ward>) {
        ends.insert(ward.clone());
        for edition in 0..=ward.edition().min(NUMBERS - 1) {
            self.lead_from(ward, &ward.seats, ballot, edition, ends);
        }
    }

    /// On the testimony of any quorum of these seats and the faulty ones.
    fn lead_from(
        &self,
        ward: &Ward,
        seats: &[Acceptor<Author>],
        ballot: Ballot,
        edition: u32,
        ends: &mut BTreeSet<Ward>,
    ) {
        let quorum = self.quorums[ballot.term as usize - 1];
        let mut proposals = BTreeSet::new();
        for finding in self.findings(ward, seats, edition, quorum) {
            match finding {
                Some(found) => _ = proposals.insert((Proposal { ballot, ..found }, false)),
                None => proposals.extend(fresh(ballot, edition).map(|it| (it, true))),
            }
        }
        proposals.iter().for_each(|(proposal, is_new)| self.propose(ward, proposal, *is_new, ends));
    }

    /// What any quorum can make the desk find: a run to finish, or `None` for a free number.
    fn findings(
        &self,
        ward: &Ward,
        seats: &[Acceptor<Author>],
        edition: u32,
        quorum: usize,
    ) -> BTreeSet<Option<Proposal<Author>>> {
        let mut findings = BTreeSet::new();
        let sound = Vec::from_iter(seats.iter().map(|it| it.testify(edition)));
        for lie in ward.lies(edition) {
            for heard in sound.iter().combinations(quorum - self.faulty).unique() {
                let testimonies = [heard, vec![&lie; self.faulty]].concat();
                match find(&testimonies, edition, quorum).expect("it is a quorum") {
                    Finding::Free => _ = findings.insert(None),
                    Finding::Unfinished(proposal) => _ = findings.insert(Some(proposal.clone())),
                    Finding::Taken { .. } => {}
                }
            }
        }
        findings
    }

    fn propose(&self, ward: &Ward, proposal: &Proposal<Author>, is_new: bool, ends: &mut BTreeSet<Ward>) {
        let quorum = self.quorums[proposal.ballot.term as usize - 1];
        for reached in (0..ward.seats.len())
            .powerset()
            .unique_by(|it| Vec::from_iter(it.iter().map(|&at| &ward.seats[at])))
        {
            let mut next = ward.clone();
            next.made.insert(proposal.clone());
            let accepted = reached.iter().filter(|&&at| next.seats[at].accept(proposal)).count();
            next.seats.sort();
            let is_decided = accepted + self.faulty >= quorum;
            if is_decided {
                next.signed.insert((proposal.after, proposal.until, proposal.value));
            }
            if !ends.insert(next.clone()) || !is_decided {
                continue;
            } else if is_new {
                fresh(proposal.ballot, proposal.until).for_each(|it| self.propose(&next, &it, true, ends));
            } else if proposal.until < NUMBERS {
                // The votes may bring testimony on the next number, under the same ballot.
                let mut voters = next.seats.clone();
                voters.retain(|it| it.accepted.get(&proposal.after) == Some(proposal));
                self.lead_from(&next, &voters, proposal.ballot, proposal.until, ends);
            }
        }
    }

    fn can_fork(&self) -> bool {
        self.ends()
            .iter()
            .any(|ward| ward.signed.iter().tuple_combinations().any(|(one, other)| other.0 < one.1))
    }
}

fn fresh(ballot: Ballot, after: u32) -> impl Iterator<Item = Proposal<Author>> {
    (after + 1..=NUMBERS).map(move |until| Proposal { after, ballot, until, value: ballot.term })
}

impl Ward {
    fn edition(&self) -> u32 {
        self.signed.iter().map(|it| it.1).max().unwrap_or(0)
    }

    fn lies(&self, edition: u32) -> impl Iterator<Item = Testimony<Author>> {
        let made = self.made.iter().filter(move |it| it.after <= edition).cloned();
        made.map(Some).chain([None]).map(|proposal| Testimony { proposal, signed_until: None })
    }
}

#[test]
fn two_faulty_seats_cannot_fork_the_log() {
    assert!(!Model { faulty: 2, quorums: [QUORUM; 3] }.can_fork());
}

#[test]
fn three_can() {
    assert!(Model { faulty: 3, quorums: [QUORUM; 3] }.can_fork());
}

#[test]
fn one_desk_that_goes_on_with_four_seats_bears_one_faulty_seat_and_not_two() {
    for quorums in [[4, 5, 5], [5, 4, 5], [5, 5, 4]] {
        assert_eq!([1, 2].map(|faulty| Model { faulty, quorums }.can_fork()), [false, true], "{quorums:?}");
    }
}

#[test]
fn two_such_desks_bear_none() {
    assert_eq!([0, 1].map(|faulty| Model { faulty, quorums: [4; 3] }.can_fork()), [false, true]);
}

/// However the seats are split, and whatever the faulty two add, a desk that has all that was signed finds a run that some
/// desk proposed, or a free number. It is then accepted by five.
#[test]
fn nor_can_two_faulty_seats_or_a_split_stop_it() {
    let ballot = Ballot { term: BALLOTS + 1, ..Ballot::default() };
    for mut ward in (Model { faulty: 2, quorums: [QUORUM; 3] }).ends() {
        let edition = ward.edition();
        assert!(ward.seats.iter_mut().all(|it| it.promise(ballot)));
        let sound = Vec::from_iter(ward.seats.iter().map(|it| it.testify(edition)));
        let claims = Testimony { proposal: None, signed_until: Some(edition + 1) };
        for lie in ward.lies(edition).chain([claims]) {
            let testimonies = Vec::from_iter(sound.iter().chain([&lie, &lie]));
            let finding = find(&testimonies, edition, QUORUM);
            assert!(matches!(finding, Some(Finding::Free | Finding::Unfinished(_))), "{finding:?}");
        }
    }
}

#[test]
fn a_seat_testifies_alike_after_it_has_trimmed_its_runs() {
    for ward in (Model { faulty: 2, quorums: [QUORUM; 3] }).ends() {
        for (seat, own) in ward.seats.iter().cartesian_product(0..=ward.edition()) {
            let mut trimmed = seat.clone();
            trimmed.trim(own);
            assert!((own..=NUMBERS).all(|edition| trimmed.testify(edition) == seat.testify(edition)));
        }
    }
}

#[test]
fn a_seat_that_has_promised_accepts_nothing_under_an_earlier_ballot() {
    let [earlier, later] = [1, 2].map(|term| Ballot { term, ..Ballot::default() });
    let mut seat = Acceptor { promised: Ballot::default(), accepted: BTreeMap::new() };
    assert!(seat.promise(later) && !seat.promise(earlier));
    assert!(fresh(earlier, 0).all(|it| !seat.accept(&it)) && seat.accepted.is_empty());
}
