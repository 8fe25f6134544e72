//! Every order in which a cheating key holder can put requests to seven witnesses.
//!
//! The key signs every value for every round. The network may lose, delay and repeat anything, so any
//! honest witness may be asked anything next. A faulty witness votes for everything and reports
//! whatever helps, which includes all that one with an old or empty disk could do.
//!
//! Three things keep the search small. Witnesses are alike, so a state is a sorted list of locks.
//! Values are alike, so it is enough to look for cheese certified in one round and eggs in the same or
//! a later one. And a state is not followed further once too few locks could ever hold those votes.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use harrow_charter::SEATS;
use harrow_ledger::rules::{Proof, Round, Thresholds};
use itertools::Itertools;
use rayon::prelude::*;

use crate::locks::{Ask, Locks, Vote, best_lie};
use crate::{Lock, Value};

#[derive(Clone, Copy, Debug)]
pub struct World {
    pub rounds: Round,
    pub faulty: usize,
    pub quorum: usize,
    pub thresholds: Thresholds,
}

/// The honest witnesses' locks, by number and sorted. The faulty ones' places at the end stay zero.
type State = [u16; SEATS];

/// The requests that lead to two certificates, each with the lock of the witness that got it.
pub type Story = Vec<(Ask, Lock)>;

impl World {
    /// How many states were seen, or else how to spend twice.
    pub fn check(&self) -> Result<usize, Story> {
        let locks = Locks::explore(self.rounds);
        let mut states = 0;
        for later in 0..self.rounds {
            let search =
                |round| Search::new(self, &locks, [(round, Value::Cheese), (later, Value::Eggs)]).run();
            states += (0..=later).into_par_iter().map(search).sum::<Result<usize, _>>()?;
        }
        Ok(states)
    }
}

struct Search<'a> {
    world: &'a World,
    locks: &'a Locks,
    honest: usize,
    /// The two certificates that are looked for.
    goal: [Vote; 2],
    /// For each lock, whether it can hold the first vote, the second, and both.
    able: [Vec<bool>; 3],
}

impl<'a> Search<'a> {
    fn new(world: &'a World, locks: &'a Locks, goal: [Vote; 2]) -> Self {
        let able = [&goal[..1], &goal[1..], &goal].map(|votes| locks.able_to(votes));
        Self { world, locks, honest: SEATS - world.faulty, goal, able }
    }

    fn run(&self) -> Result<usize, Story> {
        let start = State::default();
        let mut came_from = HashMap::from([(start, None)]);
        let mut waiting = VecDeque::from([start]);
        while let Some(state) = waiting.pop_front() {
            if self.goal.iter().all(|vote| self.is_certified(&state, vote)) {
                let steps = std::iter::successors(came_from[&state], |(before, _, _)| came_from[before]);
                let mut story = steps.map(|(_, ask, lock)| (ask, self.lock(lock).clone())).collect_vec();
                story.reverse();
                return Err(story);
            }
            let mut reports = state[..self.honest].iter().map(|&lock| self.lock(lock).clone()).collect_vec();
            for seat in (0..self.honest).dedup_by(|&a, &b| state[a] == state[b]) {
                for &(ask, after) in &self.locks.steps[usize::from(state[seat])] {
                    let mut next = state;
                    next[seat] = after as u16;
                    next[..self.honest].sort_unstable();
                    if self.may_reach_goal(&next)
                        && let Entry::Vacant(unseen) = came_from.entry(next)
                        && self.is_granted(ask, seat, &mut reports)
                    {
                        unseen.insert(Some((state, ask, state[seat])));
                        waiting.push_back(next);
                    }
                }
            }
        }
        Ok(came_from.len())
    }

    /// Puts a request to the rules, with the strongest proof that there is.
    fn is_granted(&self, ask: Ask, seat: usize, reports: &mut Vec<Lock>) -> bool {
        let Ask::Vote((round, value)) = ask else { return true };
        reports.truncate(self.honest);
        reports.resize(SEATS, best_lie(self.world.rounds, value));
        let proof = Proof { inquiries: std::slice::from_ref(reports), thresholds: self.world.thresholds };
        reports[seat].clone().vote(round, &value, &proof).is_ok()
    }

    fn is_certified(&self, state: &State, vote: &Vote) -> bool {
        let voters = state[..self.honest].iter().filter(|&&lock| self.lock(lock).votes.contains(vote));
        voters.count() + self.world.faulty >= self.world.quorum
    }

    fn may_reach_goal(&self, state: &State) -> bool {
        let needed = self.world.quorum - self.world.faulty;
        let (mut first, mut second, mut votes) = (0, 0, 0);
        for &lock in &state[..self.honest] {
            let [one, other, both] = self.able.each_ref().map(|able| usize::from(able[usize::from(lock)]));
            (first, second, votes) = (first + one, second + other, votes + one.max(other) + both);
        }
        first >= needed && second >= needed && votes >= 2 * needed
    }

    fn lock(&self, number: u16) -> &Lock {
        &self.locks.all[usize::from(number)]
    }
}
