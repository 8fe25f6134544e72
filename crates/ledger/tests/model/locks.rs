//! Every past that one honest witness can come to have, found by calling the rules.

use std::collections::{BTreeSet, HashMap};

use harrow_charter::QUORUM;
use harrow_ledger::rules::{Proof, Round};
use itertools::{Itertools, iproduct};

use crate::Value::{Cheese, Eggs};
use crate::{Lock, OATH, Report, Vote};

/// What the key holder can ask of a witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Ask {
    Promise(Round),
    Prevote(Vote),
    /// With a clearance, or without.
    Vote(Vote, bool),
}

/// A lock forgets what it no longer needs, but a cheat keeps all that the witness has ever signed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Past {
    pub lock: Lock,
    pub prevotes: BTreeSet<Vote>,
    pub votes: BTreeSet<Vote>,
    pub reports: BTreeSet<Report>,
}

impl Past {
    fn after(&self, ask: Ask) -> Option<Self> {
        let mut past = self.clone();
        match ask {
            Ask::Promise(round) => past.lock.promise(round),
            Ask::Prevote(vote @ (round, value)) => {
                let anything_goes = Proof { reports: &[OATH; QUORUM], cleared_in: None };
                past.lock.prevote(round, &value, &anything_goes).ok()?;
                past.prevotes.insert(vote);
            }
            Ask::Vote(vote @ (round, value), is_cleared) => {
                past.lock.vote(round, &value, is_cleared).ok()?;
                past.votes.insert(vote);
            }
        }
        // Nobody can ask for a report before a round has been opened.
        past.reports.extend((past.lock.promised > 0).then(|| past.lock.report(0)));
        assert!(past.votes.iter().map(|vote| vote.0).all_unique(), "one vote a round");
        assert!(past.lock.votes.len() <= 2, "a lock stays short");
        (past != *self).then_some(past)
    }
}

pub struct Pasts {
    /// The first is the blank one.
    pub all: Vec<Past>,
    /// For each past, what can add to it, given a good enough proof or a clearance, and what it then becomes.
    pub steps: Vec<Vec<(Ask, usize)>>,
}

impl Pasts {
    pub fn explore(rounds: Round) -> Self {
        let votes = iproduct!(0..rounds, [Cheese, Eggs]);
        let votes = votes.flat_map(|it| [Ask::Prevote(it), Ask::Vote(it, false), Ask::Vote(it, true)]);
        let asks = (0..rounds).map(Ask::Promise).chain(votes).collect_vec();
        let mut pasts = Self { all: vec![Past::default()], steps: Vec::new() };
        let mut numbers = HashMap::from([(Past::default(), 0)]);
        while let Some(before) = pasts.all.get(pasts.steps.len()).cloned() {
            let mut steps = Vec::new();
            for (ask, after) in asks.iter().filter_map(|&ask| Some((ask, before.after(ask)?))) {
                let number = *numbers.entry(after.clone()).or_insert_with(|| {
                    pasts.all.push(after);
                    pasts.all.len() - 1
                });
                steps.push((ask, number));
            }
            pasts.steps.push(steps);
        }
        pasts
    }

    /// For each past, whether it `holds` something or can yet come to.
    pub fn able_to(&self, holds: impl Fn(&Past) -> bool) -> Vec<bool> {
        let mut able = self.all.iter().map(holds).collect_vec();
        loop {
            let is_news = |&past: &usize| !able[past] && self.steps[past].iter().any(|&(_, next)| able[next]);
            let found = (0..able.len()).filter(is_news).collect_vec();
            if found.is_empty() {
                return able;
            }
            found.into_iter().for_each(|past| able[past] = true);
        }
    }
}
