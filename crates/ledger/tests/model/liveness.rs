//! If the key signs one value a round, any five honest witnesses can settle the number, whatever has happened.
//!
//! Five *survivors* are modelled. The other two witnesses may report anything or nothing at any time, which covers
//! one that has died, lied or forgotten. Each round is run by a device that remembers nothing and may want anything.
//! It hears any five reports or more, sees any of the earlier papers, and stops after any of the votes.
//!
//! Rounds are played in order. A vote that arrives late is refused, or else could as well have come in time.

use std::collections::HashMap;

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::proposal::{Ballot, Evidence, Grant, Report, grant, propose};
use harrow_ledger::rules::{Proof, Round, Thresholds};
use itertools::{Itertools, iproduct};
use rayon::prelude::*;

use crate::Value::Cheese;
use crate::{Lock, VALUES, Value, every_record};

#[derive(Clone, Debug)]
struct Paper {
    ballot: Ballot<Value>,
    inquiries: Vec<Vec<Lock>>,
}

impl Paper {
    fn proof(&self) -> Proof<'_, Value> {
        Proof { inquiries: &self.inquiries, thresholds: Thresholds::given(self.ballot.admits_split) }
    }

    /// All that can ever matter of it: the ballot, and what its grounds rule out.
    fn gist(&self) -> (Ballot<Value>, Vec<bool>) {
        let ruled_out = iproduct!(0..self.ballot.round, VALUES);
        (
            self.ballot.clone(),
            ruled_out.map(|(round, value)| self.proof().rules_out_rivals(round, &value)).collect(),
        )
    }
}

#[derive(Clone, Debug)]
struct State {
    /// Sorted. Each has promised the round about to be played.
    survivors: Vec<Lock>,
    papers: Vec<Paper>,
}

fn sign(round: Round, wish: Value, reports: &[Lock], shown: &[&Paper]) -> Option<Paper> {
    let ballots = shown.iter().map(|paper| paper.ballot.clone()).collect_vec();
    let earlier = shown.iter().flat_map(|paper| paper.inquiries.clone()).collect_vec();
    let proposal = propose(round, &wish, reports, Evidence { ballots: &ballots, inquiries: &earlier })?;
    assert!(!proposal.ballot.admits_split, "there was no split: {reports:?}");
    let inquiries =
        proposal.relies_on.iter().map(|&it| earlier[it].clone()).chain([reports.into()]).collect();
    Some(Paper { ballot: proposal.ballot, inquiries })
}

/// All that the other two can add to an inquiry.
fn other_reports(round: Round) -> Vec<Vec<Lock>> {
    let kinds = every_record(&vec![&VALUES[..]; round.into()], round);
    (0..=SEATS - QUORUM)
        .flat_map(|count| kinds.iter().cloned().combinations_with_replacement(count))
        .collect()
}

impl State {
    /// Each way in which some of the survivors can vote on a paper, or none.
    fn after(&self, round: Round, paper: Option<&Paper>) -> Vec<Self> {
        let cast = |voters: Vec<usize>| {
            let mut next = self.clone();
            for (paper, voter) in iproduct!(paper, voters) {
                assert_eq!(next.survivors[voter].vote(round, &paper.ballot.value, &paper.proof()), Ok(()));
            }
            next.survivors.iter_mut().for_each(|lock| lock.promise(round + 1));
            next.survivors.sort();
            next.papers.extend(paper.cloned());
            next
        };
        (0..QUORUM).powerset().map(cast).unique_by(|state| state.survivors.clone()).collect()
    }

    fn successors(&self, round: Round, others: &[Vec<Lock>]) -> Vec<Self> {
        let heard = self.survivors.iter().cloned().powerset().unique().collect_vec();
        let inquiries =
            iproduct!(&heard, others).filter(|(heard, others)| heard.len() + others.len() >= QUORUM);
        let shown = self.papers.iter().powerset().collect_vec();
        let papers = iproduct!(inquiries, VALUES, &shown).filter_map(|((heard, others), wish, shown)| {
            sign(round, wish, &[&heard[..], others].concat(), shown)
        });
        let papers = papers.unique_by(Paper::gist).flat_map(|paper| self.after(round, Some(&paper)));
        papers.chain(self.after(round, None)).collect()
    }

    /// Whether a new device gets five votes, from the survivors and from what `fetch` keeps of their latest papers.
    fn settles(&self, round: Round, others: &[Lock], fetch: Fetch) -> bool {
        let is_latest = |paper: &&Paper| {
            self.survivors
                .iter()
                .any(|lock| lock.votes.last() == Some(&(paper.ballot.round, paper.ballot.value)))
        };
        let fetched = self.papers.iter().filter(is_latest).filter_map(fetch).collect_vec();
        let reports = [&self.survivors, others].concat();
        VALUES.into_iter().all(|wish| {
            sign(round, wish, &reports, &fetched.iter().collect_vec()).is_some_and(|paper| {
                self.survivors
                    .iter()
                    .all(|lock| lock.clone().vote(round, &paper.ballot.value, &paper.proof()).is_ok())
            })
        })
    }
}

type Fetch = fn(&Paper) -> Option<Paper>;

/// The first state that does not settle, after up to so many rounds that were left half done.
fn find_stuck(rounds: Round, fetch: Fetch) -> Option<State> {
    let blank = State { survivors: vec![Lock::default(); QUORUM], papers: Vec::new() };
    let first =
        Paper { ballot: Ballot { round: 0, value: Cheese, admits_split: false }, inquiries: Vec::new() };
    let mut states = [blank.after(0, Some(&first)), blank.after(0, None)].concat();
    for round in 1..=rounds {
        // The other two are silent, or else one of them says anything. What a second adds only helps: see `proofs`.
        let others = other_reports(round);
        let last_words = others.iter().filter(|it| it.len() <= 1).collect_vec();
        let is_stuck = |state: &&State| !last_words.iter().all(|others| state.settles(round, others, fetch));
        if let Some(stuck) = states.par_iter().find_first(is_stuck) {
            return Some(stuck.clone());
        }
        println!("five survivors settle round {round} from all {} states", states.len());
        if round < rounds {
            let key =
                |state: &State| (state.survivors.clone(), state.papers.iter().map(Paper::gist).collect_vec());
            let next = states.par_iter().flat_map_iter(|state| state.successors(round, &others));
            states =
                next.map(|state| (key(&state), state)).collect::<HashMap<_, _>>().into_values().collect();
        }
    }
    None
}

#[test]
fn five_honest_witnesses_settle_whatever_three_half_done_rounds_have_left() {
    let stuck = find_stuck(3, |paper| Some(paper.clone()));
    assert!(stuck.is_none(), "{stuck:#?}");
}

#[test]
fn without_the_papers_one_half_done_round_would_stick_and_without_their_grounds_two() {
    assert!(find_stuck(1, |_| None).is_some());
    let bare: Fetch = |paper| Some(Paper { inquiries: Vec::new(), ..paper.clone() });
    assert!(find_stuck(1, bare).is_none() && find_stuck(2, bare).is_some());
}

fn report(promised: Round, opener: u32) -> Report<Value> {
    Report { lock: Lock { promised, votes: Vec::new() }, opener }
}

/// That is what keeps the key to one value a round. Each honest witness has granted round 1 to device 0 or 1.
#[test]
fn two_liars_cannot_give_one_round_to_two_devices() {
    for to_first in 0..=QUORUM {
        let honest = (0..QUORUM).map(|seat| report(1, u32::from(seat >= to_first))).collect_vec();
        let may_hold = |device| {
            let reports = honest.iter().cloned().chain([report(1, device), report(1, device)]);
            reports.powerset().any(|heard| grant(1, device, None, &heard) == Grant::Held)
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
            survivors
                .iter_mut()
                .filter(|it| it.lock.promised < round)
                .for_each(|it| *it = report(round, DEVICE));
            match grant(round, DEVICE, None, &[&survivors[..], lies].concat()) {
                Grant::Held => break,
                Grant::Lost(later) if (round + 1..=5).contains(&later) => round = later,
                other => panic!("{other:?} in round {round} with {survivors:?}"),
            }
        }
    }
}
