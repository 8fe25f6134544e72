//! Every order in which a cheating key holder can put requests to seven witnesses.
//!
//! The key signs every value for every round, marked or not. The network may lose, delay and repeat anything, so any
//! honest witness may be asked anything next. A faulty witness votes and prevotes for everything and reports
//! whatever helps, which includes all that one with an old or empty disk could do.
//!
//! Four things keep the search small. Witnesses are alike, so a state is a sorted list of their pasts.
//! Values are alike, so it is enough to look for cheese certified in one round and eggs in the same or
//! a later one. A state is not followed further once too few witnesses could ever hold those votes. And once
//! enough have signed something, or too few ever can, it no longer matters which did, so states that differ only in that count as one.

use std::collections::{HashMap, HashSet, VecDeque};

use harrow_charter::{QUORUM, SEATS};
use harrow_ledger::rules::{Proof, Round};
use itertools::{Itertools, iproduct};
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

/// Something that a cheat can use once enough witnesses have signed it.
#[derive(Clone, Copy)]
enum Fact {
    Prevoted(Vote),
    Voted(Vote),
    /// A report that counts towards the proof for a prevote, beside a clearance from that round or none.
    Sworn(Vote, Option<Round>),
}

impl Fact {
    fn is_in(self, past: &Past) -> bool {
        match self {
            Self::Prevoted(vote) => past.prevotes.contains(&vote),
            Self::Voted(vote) => past.votes.contains(&vote),
            Self::Sworn(vote, cleared_in) => past.reports.iter().any(|it| worth(it, vote, cleared_in) > 0),
        }
    }

    fn signers_needed(self, world: &World) -> usize {
        match self {
            Self::Prevoted(_) => world.prevotes,
            Self::Voted(_) => world.votes,
            Self::Sworn(..) => world.oaths,
        }
    }
}

fn worth(report: &Report, (round, value): Vote, cleared_in: Option<Round>) -> usize {
    Proof { reports: std::slice::from_ref(report), cleared_in }.oaths(round, &value)
}

/// A set of facts, a bit for each.
type Facts = u32;

/// All of a state that bears on what can follow: the facts that enough have signed, and then each witness's lock,
/// by number, with its other facts.
type Gist = (Facts, [(u16, Facts); SEATS]);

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
    facts: Vec<Fact>,
    /// For each past: the number of its lock, its facts, and those that it has or can yet come to.
    locks: Vec<u16>,
    held: Vec<Facts>,
    within_reach: Vec<Facts>,
}

impl<'a> Search<'a> {
    fn new(world: &'a World, pasts: &'a Pasts, goal: [Vote; 2]) -> Self {
        let able = [&goal[..1], &goal[1..], &goal]
            .map(|votes| pasts.able_to(|past| votes.iter().all(|it| past.votes.contains(it))));
        let votes = || iproduct!(0..world.rounds, [Value::Cheese, Value::Eggs]);
        let clearances = (0..world.rounds).map(Some).chain([None]);
        let oaths =
            iproduct!(votes().filter(|vote| vote.0 > 0), clearances).map(|(vote, it)| Fact::Sworn(vote, it));
        let facts = oaths.chain(votes().map(Fact::Prevoted)).chain(goal.map(Fact::Voted)).collect_vec();
        let locks = pasts.all.iter().map(|past| &past.lock).sorted().dedup().collect_vec();
        let locks = pasts.all.iter().map(|past| locks.binary_search(&&past.lock).unwrap() as u16).collect();
        let held_by = |past| facts.iter().positions(|fact| fact.is_in(past)).map(|bit| 1 << bit).sum();
        let (held, mut within_reach) = (pasts.all.iter().map(held_by).collect(), vec![0; pasts.all.len()]);
        for (bit, fact) in facts.iter().enumerate() {
            let able = pasts.able_to(|past| fact.is_in(past));
            able.into_iter().positions(|it| it).for_each(|past| within_reach[past] |= 1 << bit);
        }
        Self { world, pasts, honest: SEATS - world.faulty, goal, able, facts, locks, held, within_reach }
    }

    fn gist(&self, state: &State) -> Gist {
        let enough = |of: &[Facts]| -> Facts {
            let has_enough = |(bit, fact): &(usize, &Fact)| {
                let signers = state[..self.honest].iter().filter(|&&it| of[usize::from(it)] >> bit & 1 == 1);
                signers.count() + self.world.faulty >= fact.signers_needed(self.world)
            };
            self.facts.iter().enumerate().filter(has_enough).map(|(bit, _)| 1 << bit).sum()
        };
        let (now, ever) = (enough(&self.held), enough(&self.within_reach));
        let mut seats = state.map(usize::from).map(|past| (self.locks[past], self.held[past] & ever & !now));
        seats[..self.honest].sort_unstable();
        (now, seats)
    }

    fn run(&self) -> Result<usize, Story> {
        let start = State::default();
        let mut came_from = HashMap::from([(start, None)]);
        let mut seen = HashSet::from([self.gist(&start)]);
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
                        && let gist = self.gist(&next)
                        && !seen.contains(&gist)
                        && self.is_granted(ask, seat, &state)
                    {
                        seen.insert(gist);
                        came_from.insert(next, Some((state, ask, state[seat])));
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
            let worth = |it: &&Report| worth(it, (round, value), cleared_in);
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
