//! Every order in which a cheating key holder can put requests to seven witnesses.
//!
//! The key signs every value for every round, marked or not. The network may lose, delay and repeat anything, so any
//! honest witness may be asked anything next. A faulty witness votes and prevotes for everything and reports
//! whatever helps, which includes all that one with an old or empty disk could do.
//!
//! Three things keep the search small. Witnesses are alike, so a state is a sorted list of their pasts.
//! Values are alike, so it is enough to look for cheese certified in one round and eggs in the same or
//! a later one. And a state is not followed further once too few witnesses could ever hold those votes.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::rules::{Proof, Round};
use itertools::Itertools;
use rayon::prelude::*;

use crate::locks::{Ask, Past, Pasts};
use crate::{Lock, OATH, Report, Value, Vote};

#[derive(Clone, Copy, Debug)]
pub struct World {
    pub rounds: Round,
    pub faulty: usize,
    /// How many make a certificate, a clearance, and a proof.
    pub votes: usize,
    pub prevotes: usize,
    pub oaths: usize,
}

/// The honest witnesses' pasts, by number and sorted. The faulty ones' places at the end stay zero.
type State = [u16; SEATS];

/// The requests that lead to two certificates, each with the lock of the witness that got it.
pub type Story = Vec<(Ask, Lock)>;

impl World {
    /// How many states were seen, or else how to spend twice.
    pub fn check(&self) -> Result<usize, Story> {
        let pasts = Pasts::explore(self.rounds);
        let mut states = 0;
        for later in 0..self.rounds {
            let search =
                |round| Search::new(self, &pasts, [(round, Value::Cheese), (later, Value::Eggs)]).run();
            states += (0..=later).into_par_iter().map(search).sum::<Result<usize, _>>()?;
        }
        Ok(states)
    }
}

struct Search<'a> {
    world: &'a World,
    pasts: &'a Pasts,
    honest: usize,
    /// The two certificates that are looked for.
    goal: [Vote; 2],
    /// For each past, whether it can hold the first vote, the second, and both.
    able: [Vec<bool>; 3],
}

impl<'a> Search<'a> {
    fn new(world: &'a World, pasts: &'a Pasts, goal: [Vote; 2]) -> Self {
        let able = [&goal[..1], &goal[1..], &goal].map(|votes| pasts.able_to(votes));
        Self { world, pasts, honest: SEATS - world.faulty, goal, able }
    }

    fn run(&self) -> Result<usize, Story> {
        let start = State::default();
        let mut came_from = HashMap::from([(start, None)]);
        let mut waiting = VecDeque::from([start]);
        while let Some(state) = waiting.pop_front() {
            if self.goal.iter().all(|vote| self.is_certified(&state, vote)) {
                let steps = std::iter::successors(came_from[&state], |(before, _, _)| came_from[before]);
                let mut story = steps.map(|(_, ask, past)| (ask, self.past(past).lock.clone())).collect_vec();
                story.reverse();
                return Err(story);
            }
            for seat in (0..self.honest).dedup_by(|&a, &b| state[a] == state[b]) {
                for &(ask, after) in &self.pasts.steps[usize::from(state[seat])] {
                    let mut next = state;
                    next[seat] = after as u16;
                    next[..self.honest].sort_unstable();
                    if self.may_reach_goal(&next)
                        && let Entry::Vacant(unseen) = came_from.entry(next)
                        && self.is_granted(ask, seat, &state)
                    {
                        unseen.insert(Some((state, ask, state[seat])));
                        waiting.push_back(next);
                    }
                }
            }
        }
        Ok(came_from.len())
    }

    /// Puts a request to the rules, with each clearance that can be had and the best report that each witness ever gave.
    fn is_granted(&self, ask: Ask, seat: usize, state: &State) -> bool {
        let (round, value) = match ask {
            Ask::Promise(_) | Ask::Vote(_, false) => return true,
            Ask::Vote(vote, true) => return self.is_cleared(state, &vote),
            Ask::Prevote(vote) => vote,
        };
        let clearances = (0..self.world.rounds).filter(|&it| self.is_cleared(state, &(it, value)));
        clearances.map(Some).chain([None]).any(|cleared_in| {
            let worth =
                |it: &&Report| Proof { reports: std::slice::from_ref(*it), cleared_in }.oaths(round, &value);
            // What a witness said before it had promised anything stands for any report from too early a round.
            let early = Lock::default().report(0);
            let best = (self.honest(state))
                .filter_map(|past| past.reports.iter().chain([&early]).max_by_key(worth).cloned());
            let reports = best.chain(vec![OATH; self.world.faulty + QUORUM - self.world.oaths]).collect_vec();
            let proof = Proof { reports: &reports, cleared_in };
            self.past(state[seat]).lock.clone().prevote(round, &value, &proof).is_ok()
        })
    }

    fn is_cleared(&self, state: &State, vote: &Vote) -> bool {
        let prevoters = self.honest(state).filter(|past| past.prevotes.contains(vote));
        prevoters.count() + self.world.faulty >= self.world.prevotes
    }

    fn is_certified(&self, state: &State, vote: &Vote) -> bool {
        let voters = self.honest(state).filter(|past| past.votes.contains(vote));
        voters.count() + self.world.faulty >= self.world.votes
    }

    fn may_reach_goal(&self, state: &State) -> bool {
        let needed = self.world.votes - self.world.faulty;
        let (mut first, mut second, mut votes) = (0, 0, 0);
        for &past in &state[..self.honest] {
            let [one, other, both] = self.able.each_ref().map(|able| usize::from(able[usize::from(past)]));
            (first, second, votes) = (first + one, second + other, votes + one.max(other) + both);
        }
        first >= needed && second >= needed && votes >= 2 * needed
    }

    fn honest(&self, state: &State) -> impl Iterator<Item = &Past> {
        state[..self.honest].iter().map(|&past| self.past(past))
    }

    fn past(&self, number: u16) -> &Past {
        &self.pasts.all[usize::from(number)]
    }
}
