//! Whatever has been signed, and by whom, the key holder can settle the number, or bypass it if a cheat has split round 0.
//!
//! The honest *survivors* are modelled. The other witnesses may sign anything or nothing at any time, which covers one
//! that has died, lied or forgotten. In each round any value that can get a clearance may get one, and any of the
//! survivors may then vote for it. That covers any number of devices and old backups, and a thief.
//!
//! Rounds are played in order, so there can be more of them than in `safety`, which checks that the order does not
//! matter. No value may ever have a clearance once another could be certified.

use std::collections::{BTreeMap, BTreeSet};

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::proposal::{Evidence, Grant, Proposal, grant, propose};
use harrow_ledger::rules::{
    FINISHING_ROUND, LAST_ROUND, Proof, Round, VOUCHERS, cause, is_beyond_finishing, is_split, undecided,
};
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::Value::{Cheese, Eggs, Void};
use crate::{Lock, OATH, Report, VALUES, Value, Vote, every_report, more_rounds};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    /// Sorted. Each has promised the round about to be played.
    pub survivors: Vec<Lock>,
    /// The values that were voted for with no clearance.
    pub unmarked: BTreeSet<Value>,
    /// The latest round in which each value had a clearance.
    pub cleared: BTreeMap<Value, Round>,
    /// The value that has five votes, if the other witnesses add theirs.
    pub certified: Option<Value>,
}

/// What a new device makes of the papers behind the survivors' votes.
#[derive(Clone, Copy, PartialEq)]
pub enum Papers {
    Unseen,
    WithoutClearances,
    /// The account has a new key, which does not go by the old one's signatures.
    WithoutSignatures,
    Whole,
}

impl State {
    /// Round 0 is under way, and the survivors have cast these votes with no clearance.
    pub fn after_unmarked(votes: &[Option<Value>]) -> Self {
        let mut survivors = vec![Lock::default(); votes.len()];
        for (lock, value) in survivors.iter_mut().zip(votes).filter_map(|(lock, it)| Some((lock, (*it)?))) {
            assert_eq!(lock.vote(0, &value, false), Ok(()));
        }
        Self { survivors, unmarked: votes.iter().flatten().copied().collect(), ..Self::default() }
    }

    pub fn reports(&self) -> Vec<Report> {
        self.survivors.iter().map(|lock| lock.report(0)).collect()
    }

    pub fn has_quorum(&self, is_backer: impl Fn(&mut Lock) -> bool) -> bool {
        self.survivors.iter().filter(|&lock| !is_backer(&mut lock.clone())).count() <= SEATS - QUORUM
    }

    pub fn successors(&self, round: Round) -> BTreeSet<Self> {
        let mut reports = self.reports();
        reports.resize(SEATS, OATH);
        let mut states = vec![self.clone()];
        for value in VALUES {
            let proof = Proof { reports: &reports, cleared_in: self.cleared.get(&value).copied() };
            if !self.has_quorum(|lock| lock.prevote(round, &value, &proof).is_ok()) {
                continue;
            }
            assert!(self.certified.is_none_or(|it| it == value), "{value:?} is cleared after {self:#?}");
            for voters in (0..self.survivors.len()).powerset() {
                let mut next = self.clone();
                next.cleared.insert(value, round);
                voters.into_iter().for_each(|voter| _ = next.survivors[voter].vote(round, &value, true));
                states.push(next);
            }
        }
        states.into_iter().map(|state| state.end(round)).collect()
    }

    pub fn end(mut self, round: Round) -> Self {
        let is_certified = |value: &Value| self.has_quorum(|lock| lock.vote_in(round) == Some(value));
        let certified = self.certified.into_iter().chain(VALUES.into_iter().filter(is_certified)).unique();
        self.certified = certified.at_most_one().expect("only one value is certified");
        self.survivors.iter_mut().for_each(|lock| lock.promise(round + 1));
        self.survivors.sort();
        self
    }

    /// As they stand once a key has used up every round before the finishing one.
    fn with_no_rounds_left(&self) -> Self {
        let mut state = self.clone();
        state.survivors.iter_mut().for_each(|lock| lock.promise(FINISHING_ROUND));
        state
    }

    /// Their reports on the last round, after which none of them casts a new vote.
    pub fn last_reports(&self) -> Vec<Report> {
        let report = |mut lock: Lock| {
            lock.promise(LAST_ROUND);
            for (round, value) in iproduct!([0, 1, LAST_ROUND - 1, LAST_ROUND], VALUES) {
                assert!(lock.vote_in(round) == Some(&value) || lock.vote(round, &value, true).is_err());
            }
            lock.report(0)
        };
        self.survivors.iter().cloned().map(report).collect()
    }

    /// Whether a new device gets every survivor's vote, whatever it wishes.
    pub fn settles(&self, round: Round, other: Option<&Report>, papers: Papers) -> bool {
        let votes: Vec<Vote> = self.reports().into_iter().filter_map(|report| report.vote).collect();
        let has_signatures = matches!(papers, Papers::WithoutClearances | Papers::Whole);
        let signed = votes.iter().map(|vote| vote.1).filter(|_| has_signatures).collect_vec();
        // A vote in round 0 has a clearance behind it only if its value is a marked one.
        let has_clearance = |&(round, value): &Vote| {
            matches!(papers, Papers::WithoutSignatures | Papers::Whole)
                && (round > 0 || !self.unmarked.contains(&value))
        };
        let cleared = votes.into_iter().filter(has_clearance).collect_vec();
        let reports = self.reports().into_iter().chain(other.cloned()).collect_vec();
        VALUES.iter().all(|wish| {
            let proposal = propose(round, wish, &reports, Evidence { signed: &signed, cleared: &cleared });
            proposal.is_some_and(|Proposal { value, cleared_in }| {
                let proof = Proof { reports: &reports, cleared_in };
                let votes =
                    |mut lock: Lock| lock.prevote(round, &value, &proof).and(lock.vote(round, &value, true));
                self.survivors.iter().all(|lock| votes(lock.clone()).is_ok())
            })
        })
    }
}

/// The first state that does not settle, after up to so many rounds that were left half done.
fn find_stuck(
    starts: impl Iterator<Item = Vec<Option<Value>>>,
    rounds: Round,
    papers: Papers,
) -> Option<State> {
    let mut states: BTreeSet<_> = starts.map(|votes| State::after_unmarked(&votes)).collect();
    for round in 1..=rounds {
        states = states.par_iter().flat_map_iter(|state| state.successors(round - 1)).collect();
        // The others are silent, or else one of them says anything. A report never lowers a count of oaths.
        let lies = every_report(round);
        let is_stuck = |state: &&State| {
            let lies = lies.iter().filter(|_| state.survivors.len() < SEATS);
            !lies.map(Some).chain([None]).all(|other| state.settles(round, other, papers))
        };
        if let Some(stuck) = states.par_iter().find_first(is_stuck) {
            return Some(stuck.clone());
        }
        println!("round {round} settles all {} states", states.len());
    }
    None
}

/// An honest key has one order at most that needs no clearance.
fn honest_starts() -> impl Iterator<Item = Vec<Option<Value>>> {
    [None, Some(Cheese)].into_iter().combinations_with_replacement(QUORUM)
}

#[test]
fn five_honest_witnesses_settle_whatever_four_half_done_rounds_have_left() {
    assert_eq!(find_stuck(honest_starts(), 4 + more_rounds(), Papers::Whole), None);
}

#[test]
fn without_the_papers_or_their_clearances_one_half_done_round_would_stick() {
    assert!(find_stuck(honest_starts(), 1, Papers::Unseen).is_some());
    assert!(find_stuck(honest_starts(), 1, Papers::WithoutClearances).is_some());
}

/// Every state that a thief can leave so many honest witnesses in, after one, two and three half-done rounds.
fn after_a_thief(honest: usize) -> Vec<State> {
    let starts =
        [None, Some(Cheese), Some(Eggs), Some(Void)].into_iter().combinations_with_replacement(honest);
    let (mut states, mut all) =
        (BTreeSet::from_iter(starts.map(|it| State::after_unmarked(&it))), Vec::new());
    for round in 0..3 + more_rounds() {
        states = states.par_iter().flat_map_iter(|state| state.successors(round)).collect();
        all.extend(states.iter().cloned());
    }
    all
}

/// Never beside a certificate. And unless round 0 was split, a clearance ends it, so that a handset need not bypass it.
#[test]
fn seven_honest_witnesses_show_a_split_just_when_their_reports_alone_settle_nothing() {
    after_a_thief(SEATS).into_par_iter().for_each(|state| {
        let (is_split, round) = (is_split(&state.reports()), state.survivors[0].promised);
        assert_ne!(is_split, state.settles(round, None, Papers::Unseen), "{state:#?}");
        assert!(!is_split || state.certified.is_none(), "{state:#?}");
        let first = state.survivors.iter().filter_map(|lock| lock.vote_in(0)).counts();
        let sides = first.values().filter(|&&votes| votes >= VOUCHERS).count();
        assert_eq!(
            is_split && !state.settles(round, None, Papers::WithoutSignatures),
            sides > 1,
            "{state:#?}"
        );
    });
}

/// A version from before prevotes may have left any vote at any witness, and none of them has a clearance.
#[test]
fn seven_settle_or_bypass_whatever_votes_were_cast_before_there_were_prevotes() {
    let votes = iproduct!(0..3, VALUES).map(|it| vec![it]).chain([vec![]]);
    for votes in votes.combinations_with_replacement(SEATS) {
        let survivors =
            votes.into_iter().map(|votes| Lock { promised: 3, votes, ..Lock::default() }).collect();
        let state = State { survivors, ..State::default() };
        let is_heeded = |cause| state.survivors.iter().all(|lock| lock.heeds(cause));
        let is_bypassed =
            cause(&state.reports()).is_some_and(is_heeded) && undecided(&state.last_reports()).is_some();
        assert_ne!(is_bypassed, state.settles(3, None, Papers::Unseen), "{state:#?}");
    }
}

#[test]
fn no_bypass_leaves_out_a_value_that_is_certified_or_takes_in_one_that_liars_made_up() {
    assert_no_false_bypass(after_a_thief(QUORUM).into_iter());
}

/// Each honest report in it may be from the last round or from before any vote, and two liars may say anything.
pub fn assert_no_false_bypass(states: impl Iterator<Item = State>) {
    let votes = VALUES.map(|it| Some((0, it))).into_iter().chain([None]);
    let lies = votes.map(|vote| Report { promised: LAST_ROUND, vote, opener: 0 });
    let lies = (0..=2).flat_map(|liars| lies.clone().combinations_with_replacement(liars)).collect_vec();
    let gists: BTreeSet<_> = states.map(|it| (it.last_reports(), it.certified)).collect();
    gists.par_iter().for_each(|(truths, certified)| {
        for (heard, lies) in iproduct!(truths.iter().cloned().powerset(), &lies) {
            let early = vec![Lock::default().report(0); QUORUM - heard.len()];
            let Some(values) = undecided(&[&heard[..], &early, lies].concat()) else { continue };
            assert!(certified.is_none_or(|it| values.contains(&it)), "{certified:?}: {heard:?} {lies:?}");
            assert!(values.iter().all(|value| truths.iter().any(|it| it.is_for(value))));
        }
    });
    println!("{} states", gists.len());
}

#[test]
fn seven_can_bypass_whatever_a_thief_has_left() {
    assert!(after_a_thief(SEATS).par_iter().all(|state| undecided(&state.last_reports()).is_some()));
}

/// So a key with no rounds left can always go on. Nor can it bypass a value that has five sound votes, even one that gets them there.
#[test]
fn seven_either_settle_in_the_finishing_round_or_have_cause_for_a_bypass() {
    after_a_thief(SEATS).par_iter().map(State::with_no_rounds_left).for_each(|state| {
        let has_cause = is_beyond_finishing(&state.reports());
        assert_ne!(has_cause, state.settles(FINISHING_ROUND, None, Papers::Unseen), "{state:#?}");
        assert!(!has_cause || state.certified.is_none(), "{state:#?}");
    });
}

/// Each of five honest witnesses has voted for any value or none, and two liars say what suits each value.
#[test]
fn two_liars_can_clear_only_one_value_in_the_finishing_round_and_give_no_cause_against_five_sound_votes() {
    let report =
        |vote: Option<Value>| Report { promised: FINISHING_ROUND, vote: vote.map(|it| (0, it)), opener: 0 };
    let votes = || VALUES.map(Some).into_iter().chain([None]).map(report);
    for truths in votes().combinations_with_replacement(QUORUM) {
        let heard = || {
            let all = votes().combinations_with_replacement(2).map(|lies| [&truths[..], &lies].concat());
            all.flat_map(|reports| reports.into_iter().powerset())
        };
        let is_cleared = |value: &&Value| {
            heard().any(|reports| {
                Proof { reports: &reports, cleared_in: Some(0) }.clears(FINISHING_ROUND, value)
            })
        };
        assert!(VALUES.iter().filter(is_cleared).count() <= 1, "{truths:?}");
        let is_sound = VALUES.iter().any(|value| truths.iter().all(|it| it.is_for(value)));
        assert!(!is_sound || !heard().any(|reports| is_beyond_finishing(&reports)), "{truths:?}");
    }
}

/// Every report that the five have ever made is kept, whatever it showed before their vote. The other two say anything.
#[test]
fn none_of_five_sound_voters_is_the_first_to_heed_any_cause() {
    for round in [0, 2, FINISHING_ROUND] {
        let mut voter = Lock::default();
        assert_eq!(voter.vote(round, &Cheese, true), Ok(()));
        let later =
            [round + 1, FINISHING_ROUND].into_iter().filter(|it| (round + 1..LAST_ROUND).contains(it));
        let report = |(promised, vote)| Report { promised, vote, opener: 0 };
        let any = [None, Some((0, Cheese)), Some((0, Eggs)), Some((round, Cheese))];
        let truths = iproduct!([round.saturating_sub(1), round], any);
        let truths = truths.chain(later.map(|it| (it, Some((round, Cheese))))).unique().map(report);
        let lies = iproduct!([round, round + 1, FINISHING_ROUND, LAST_ROUND], any).unique().map(report);
        let lies = (0..=2).flat_map(|liars| lies.clone().combinations_with_replacement(liars));
        let truths = (0..=QUORUM).flat_map(|heard| truths.clone().combinations_with_replacement(heard));
        for (truths, lies) in iproduct!(truths, lies.collect_vec()) {
            let reports = [truths, lies].concat();
            assert!(cause(&reports).is_none_or(|it| !voter.heeds(it)), "{reports:?}");
        }
    }
}

/// Their promises are then cause for the rest, even if some have just voted in the finishing round.
#[test]
fn three_of_seven_heed_the_cause_that_their_latest_reports_show() {
    after_a_thief(SEATS).into_par_iter().for_each(|state| {
        let mut finishing = state.with_no_rounds_left();
        for lock in &mut finishing.survivors {
            _ = lock.report(0).is_for(&Cheese).then(|| lock.vote(FINISHING_ROUND, &Cheese, true));
        }
        for state in [state, finishing] {
            let heeders = |cause| state.survivors.iter().filter(|lock| lock.heeds(cause)).count();
            assert!(cause(&state.reports()).is_none_or(|it| heeders(it) >= VOUCHERS), "{state:#?}");
            assert_eq!(heeders(LAST_ROUND), SEATS);
        }
    });
}

#[test]
fn seven_settle_whatever_a_thief_has_left_unless_two_unmarked_orders_have_three_votes_each() {
    let starts =
        [None, Some(Cheese), Some(Eggs), Some(Void)].into_iter().combinations_with_replacement(SEATS);
    let is_split =
        |votes: &Vec<_>| votes.iter().flatten().counts().values().filter(|&&it| it >= VOUCHERS).count() > 1;
    let (split, others): (Vec<_>, Vec<_>) = starts.partition(is_split);
    assert_eq!(find_stuck(others.into_iter(), 3 + more_rounds(), Papers::WithoutSignatures), None);
    assert!(
        split
            .into_iter()
            .all(|votes| find_stuck([votes].into_iter(), 1, Papers::WithoutSignatures).is_some())
    );
}

fn report(promised: Round, opener: u32) -> Report {
    Report { promised, vote: None, opener }
}

/// That is what keeps two devices from splitting the prevotes of a round. Each honest witness has granted round 1 to device 0 or 1.
#[test]
fn two_liars_cannot_give_one_round_to_two_devices() {
    for to_first in 0..=QUORUM {
        let honest = (0..QUORUM).map(|seat| report(1, u32::from(seat >= to_first))).collect_vec();
        let may_hold = |device| {
            let reports = honest.iter().cloned().chain([report(1, device), report(1, device)]);
            reports.powerset().any(|heard| grant(1, device, false, &heard) == Grant::Held)
        };
        assert!(!(may_hold(0) && may_hold(1)), "{honest:?}");
    }
}

/// Earlier devices have left each survivor with any promise up to round 4.
#[test]
fn a_new_device_soon_holds_a_round_and_two_liars_cannot_make_it_skip_far() {
    const DEVICE: u32 = 1;
    let lies = [vec![], vec![report(Round::MAX, 0); SEATS - QUORUM]];
    for (promises, lies) in iproduct!((0..=4).combinations_with_replacement(QUORUM), &lies) {
        let (mut survivors, mut round) = (promises.into_iter().map(|it| report(it, 0)).collect_vec(), 1);
        loop {
            survivors.iter_mut().filter(|it| it.promised < round).for_each(|it| *it = report(round, DEVICE));
            match grant(round, DEVICE, false, &[&survivors[..], lies].concat()) {
                Grant::Held => break,
                Grant::Lost(later) if (round + 1..=5).contains(&later) => round = later,
                other => panic!("{other:?} in round {round} with {survivors:?}"),
            }
        }
    }
}
