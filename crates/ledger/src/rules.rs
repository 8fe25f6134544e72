//! The rules that keep money safe. Everything else in this crate only carries messages to them.
//!
//! An account's sequence numbers are settled one after another. A number is settled by a *value*, an
//! order to pay or a void, once five of the seven witnesses have voted for it in one *round*. Round 0
//! is the ordinary one. Later rounds exist to unlock a number whose votes are split.
//!
//! Nothing here checks a signature. The caller has made sure that the account's key signed the value
//! for the round, and that each report was signed by a different witness.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

pub type Seq = u32;
pub type Round = u16;

/// Why a witness turns an order down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Objection {
    /// The number is settled already.
    Settled,
    /// The witness has not seen the earlier numbers settled, or the payee admitted.
    Behind,
    /// The witness has not seen the money.
    Funds,
    /// The witness has voted for another value, or promised not to vote in this round.
    Locked,
}

/// What a witness knows of an account, from certificates alone.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    /// The first number that is not settled.
    pub next: Seq,
    /// The credit limit, plus proven takings, less all that was paid at the numbers before `next`.
    pub room: i128,
}

impl Standing {
    /// As it would be once the next number is settled by this amount. A vote that rests on this is cast in
    /// a *chain*, and is part of a certificate only together with that settling.
    pub fn after(self, amount: i128) -> Self {
        Self { next: self.next + 1, room: self.room - amount }
    }

    /// Asked before every vote, in every round. A void has an amount of zero.
    pub fn admits(&self, seq: Seq, amount: i128) -> Result<(), Objection> {
        if seq < self.next {
            Err(Objection::Settled)
        } else if seq > self.next {
            Err(Objection::Behind)
        } else if amount > self.room {
            Err(Objection::Funds)
        } else {
            Ok(())
        }
    }
}

/// All that one witness has done about one number. It is on disk before any of it is told. A signed
/// copy is a *report*.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lock<V> {
    /// The witness will cast no new vote in a round below this one.
    pub promised: Round,
    /// At most one a round, oldest first.
    pub votes: Vec<(Round, V)>,
}

impl<V> Default for Lock<V> {
    fn default() -> Self {
        Self { promised: 0, votes: Vec::new() }
    }
}

impl<V: Clone + Eq> Lock<V> {
    pub fn promise(&mut self, round: Round) {
        self.promised = self.promised.max(round);
    }

    /// Votes for `value` in `round`, or repeats that same vote.
    pub fn vote(&mut self, round: Round, value: &V, proof: &Proof<V>) -> Result<(), Objection> {
        if let Some(voted) = self.vote_in(round) {
            return if voted == value { Ok(()) } else { Err(Objection::Locked) };
        }
        if round < self.promised || !proof.clears(round, value) {
            return Err(Objection::Locked);
        }
        self.promised = round;
        self.votes.push((round, value.clone()));
        Ok(())
    }

    pub fn vote_in(&self, round: Round) -> Option<&V> {
        self.votes.iter().find(|(voted_in, _)| *voted_in == round).map(|(_, value)| value)
    }
}

/// How many witnesses it takes to rule a value out for a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    /// So many swear that they did not vote for it there,
    pub oaths: usize,
    /// or so many report a vote, in a later round, for the value now proposed.
    pub backers: usize,
}

impl Thresholds {
    /// A certificate has three honest voters even with two faulty, so at most four will swear against it.
    pub const USUAL: Self = Self { oaths: 5, backers: 3 };
    /// Enough to settle a 4-to-3 split, and safe with only one faulty witness.
    pub const SPLIT: Self = Self { oaths: 4, backers: 2 };

    /// The lower thresholds apply only where the key admits that it signed two values for one round.
    pub fn given(admits_split: bool) -> Self {
        if admits_split { Self::SPLIT } else { Self::USUAL }
    }
}

/// Reports, offered to show that a vote cannot contradict a certificate.
#[derive(Clone, Copy, Debug)]
pub struct Proof<'a, V> {
    /// Each inquiry has reports from different witnesses. What one has ruled out stays ruled out, so an old one
    /// stands in for witnesses that have died since. Reports of different inquiries are never counted together.
    pub inquiries: &'a [Vec<Lock<V>>],
    pub thresholds: Thresholds,
}

impl<V: Clone + Eq> Proof<'_, V> {
    /// Whether every value but `value` is ruled out for every round before `round`.
    pub fn clears(&self, round: Round, value: &V) -> bool {
        (0..round).all(|earlier| self.rules_out_rivals(earlier, value))
    }

    /// Whether no value but `value` can ever be certified in `round`.
    pub fn rules_out_rivals(&self, round: Round, value: &V) -> bool {
        self.inquiries.iter().any(|reports| {
            self.is_backed_after(reports, round, value) || self.rivals_are_forsworn(reports, round, value)
        })
    }

    /// One of the backers is honest, and was shown that the rivals of `value` were ruled out for `round`.
    fn is_backed_after(&self, reports: &[Lock<V>], round: Round, value: &V) -> bool {
        let backs =
            |report: &&Lock<V>| report.votes.iter().any(|(later, voted)| *later > round && voted == value);
        reports.iter().filter(backs).count() >= self.thresholds.backers
    }

    fn rivals_are_forsworn(&self, reports: &[Lock<V>], round: Round, value: &V) -> bool {
        // A report says nothing about a round in which its witness may yet vote.
        let sworn = || reports.iter().filter(|report| report.promised > round);
        let oaths_against = |rival| sworn().filter(|report| report.vote_in(round) != Some(rival)).count();
        let mut rivals = sworn().filter_map(|report| report.vote_in(round)).filter(|voted| *voted != value);
        // The first count is of the oaths against any rival that nobody reports.
        sworn().count() >= self.thresholds.oaths
            && rivals.all(|rival| oaths_against(rival) >= self.thresholds.oaths)
    }
}
