//! Every lock that one honest witness can come to hold, found by calling the rules.

use std::collections::HashMap;

use harrow_ledger::rules::{Proof, Round, Thresholds};
use itertools::{Itertools, iproduct};

use crate::{Lock, VALUES, Value};

pub type Vote = (Round, Value);

/// What the key holder can ask of a witness.
#[derive(Clone, Copy, Debug)]
pub enum Ask {
    Promise(Round),
    Vote(Vote),
}

pub struct Locks {
    /// The first is the blank one.
    pub all: Vec<Lock>,
    /// For each lock, what can change it, given a good enough proof, and the lock that it then becomes.
    pub steps: Vec<Vec<(Ask, usize)>>,
}

impl Locks {
    pub fn explore(rounds: Round) -> Self {
        let anything_goes =
            Proof { inquiries: &[Vec::new()], thresholds: Thresholds { oaths: 0, backers: 0 } };
        let asks =
            (0..rounds).map(Ask::Promise).chain(iproduct!(0..rounds, VALUES).map(Ask::Vote)).collect_vec();
        let mut locks = Self { all: vec![Lock::default()], steps: Vec::new() };
        let mut numbers = HashMap::from([(Lock::default(), 0)]);
        while let Some(before) = locks.all.get(locks.steps.len()).cloned() {
            let mut steps = Vec::new();
            for &ask in &asks {
                let mut after = before.clone();
                match ask {
                    Ask::Promise(round) => after.promise(round),
                    Ask::Vote((round, value)) => {
                        let voted = after.vote(round, &value, &anything_goes).is_ok();
                        assert_eq!(
                            voted,
                            after.votes.contains(&(round, value)),
                            "a lock holds the votes given"
                        );
                    }
                }
                assert!(after.votes.starts_with(&before.votes), "a vote is never forgotten");
                assert!(after.votes.iter().map(|vote| vote.0).all_unique(), "one vote a round");
                if after != before {
                    let number = *numbers.entry(after.clone()).or_insert_with(|| {
                        locks.all.push(after);
                        locks.all.len() - 1
                    });
                    steps.push((ask, number));
                }
            }
            locks.steps.push(steps);
        }
        locks
    }

    /// For each lock, whether it holds all of `votes` or can yet come to.
    pub fn able_to(&self, votes: &[Vote]) -> Vec<bool> {
        let mut able =
            self.all.iter().map(|lock| votes.iter().all(|vote| lock.votes.contains(vote))).collect_vec();
        while let Some(lock) =
            (0..able.len()).find(|&lock| !able[lock] && self.steps[lock].iter().any(|&(_, next)| able[next]))
        {
            able[lock] = true;
        }
        able
    }
}

/// The report that does most for `value`: it backs it in every round, and swears against all else.
pub fn best_lie(rounds: Round, value: Value) -> Lock {
    Lock { promised: rounds, votes: (0..rounds).map(|round| (round, value)).collect() }
}
