//! The rules that keep money safe. Everything else in this crate only carries messages to them.
//!
//! An account's sequence numbers are settled one after another. A number is settled by a *value*, an
//! order to pay or a void, once five of the seven witnesses have voted for it in one *round*. Round 0
//! is the ordinary one. Later rounds exist to release a payment, or to find out what another device has signed.
//!
//! Votes that are split between two values in one round can lock a number for good, since either may have a certificate
//! that two liars hide. So a vote takes one phase only in the number's *direct round*, which one device holds. That is
//! round 0, for the device that settled the number before, until five witnesses back a [claim](Lock::claim) to a later one.
//! Any other round has two phases, as in PBFT: five witnesses *prevote* for the value, which makes nothing final, and the
//! votes follow on that *clearance*. A key that splits a direct round has the number bypassed: see [`undecided`].
//!
//! A value that is [under way](is_under_way) may have a certificate that its payee has lost, so the ward finishes it with no key.
//!
//! Nothing here checks a signature. Unless a rule says otherwise, the caller has made sure that the account's key signed the value
//! for the round, and that each report and prevote was signed by a different witness.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::ops::Range;

use harrow_charter::{QUORUM, SEATS};
use serde::{Deserialize, Serialize};

pub type Seq = u32;
pub type Round = u16;
/// A random number that tells the devices with one key apart, and one device from its own forgotten past.
pub type Opener = u32;

/// More witnesses than can be lying.
pub const VOUCHERS: usize = SEATS - QUORUM + 1;

/// Nobody votes in it, so a witness that has promised it has cast its last vote at the number.
pub const LAST_ROUND: Round = Round::MAX;

/// For a key that has no other rounds left. It is open only to a value that five witnesses have voted for already.
/// Two values never are, so no key can use it up.
pub const FINISHING_ROUND: Round = LAST_ROUND - 1;

/// The rounds that a claim can make direct.
pub const CLAIMABLE: Range<Round> = 1..FINISHING_ROUND;

/// Why a witness turns an order down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Objection {
    /// The number is settled already.
    Settled,
    /// The witness has not seen the earlier numbers settled, the round claimed, or the payee admitted.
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

/// What one witness must remember about one number. It is on disk before any of it is told.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lock<V> {
    /// The witness will cast no new vote or prevote in a round below this one.
    pub promised: Round,
    /// Its vote in the direct round, on which a chain may hang, and then its latest. The clearance behind the latest shows that
    /// no other value was certified before, so no pile of rounds makes a lock any longer.
    pub votes: Vec<(Round, V)>,
    /// Its prevote in the promised round, until it votes there.
    pub prevote: Option<V>,
    /// The round of the latest certified claim, or else 0. It is read from the log, and so is not saved here.
    #[serde(skip)]
    pub direct: Round,
}

impl<V> Default for Lock<V> {
    fn default() -> Self {
        Self { promised: 0, votes: Vec::new(), prevote: None, direct: 0 }
    }
}

impl<V: Clone + Eq> Lock<V> {
    pub fn promise(&mut self, round: Round) {
        if round > self.promised {
            (self.promised, self.prevote) = (round, None);
        }
    }

    /// Backs a device's claim to `round`: a promise with an empty report, as in the first phase of Paxos.
    /// `is_holder` if the round that is promised was granted to that same device.
    pub fn claim(&mut self, round: Round, is_holder: bool) -> Result<(), Objection> {
        let is_free = round > self.promised || round == self.promised && is_holder;
        if !self.votes.is_empty() || !is_free || !CLAIMABLE.contains(&round) {
            return Err(Objection::Locked);
        }
        self.promise(round);
        Ok(())
    }

    /// Five have backed a claim to `round`. Three of them are honest, had not voted, and now never will in an earlier round.
    /// So no earlier vote can be part of a certificate.
    pub fn learn_claim(&mut self, round: Round) {
        self.promise(round);
        self.direct = self.direct.max(round);
        self.votes.retain(|(voted_in, _)| *voted_in >= round);
    }

    /// The only round that a ward opens with no key's word. It takes a certified claim to move it, so liars cannot use rounds up.
    pub fn wards_round(&self) -> Round {
        self.direct + 1
    }

    /// As [`Self::prevote`], on a ballot that no key has signed.
    pub fn prevote_unsigned(&mut self, round: Round, value: &V, proof: &Proof<V>) -> Result<(), Objection> {
        if !is_under_way(proof.reports, value, self.direct) {
            return Err(Objection::Locked);
        }
        self.prevote(round, value, proof)
    }

    /// Prevotes for `value` in `round`, or repeats that same prevote.
    pub fn prevote(&mut self, round: Round, value: &V, proof: &Proof<V>) -> Result<(), Objection> {
        // It has five already, so one more decides nothing. That lets it be cleared again under a new stamp.
        if round == self.promised && proof.cleared_in == Some(round) {
            return Ok(());
        }
        if round < self.promised || self.backs_a_rival(round, value) || !proof.clears(round, value) {
            return Err(Objection::Locked);
        }
        self.promised = round;
        self.prevote = self.vote_in(round).is_none().then(|| value.clone());
        Ok(())
    }

    /// Votes for `value` in `round`, or repeats that same vote. `is_cleared` if five have prevoted for it there.
    pub fn vote(&mut self, round: Round, value: &V, is_cleared: bool) -> Result<(), Objection> {
        if let Some(voted) = self.vote_in(round) {
            return if voted == value { Ok(()) } else { Err(Objection::Locked) };
        }
        let is_open_to_it = is_cleared || round == self.direct && !self.backs_a_rival(round, value);
        if round < self.promised || round == LAST_ROUND || !is_open_to_it {
            return Err(Objection::Locked);
        }
        (self.promised, self.prevote) = (round, None);
        self.votes.retain(|(voted_in, _)| *voted_in == self.direct);
        self.votes.push((round, value.clone()));
        Ok(())
    }

    /// Whether reports that are [`cause`] as of this round let it promise the last. Any from before its latest vote may
    /// show a split that has ended since.
    pub fn heeds(&self, cause: Round) -> bool {
        self.votes.iter().all(|(voted_in, _)| *voted_in < cause)
    }

    fn backs_a_rival(&self, round: Round, value: &V) -> bool {
        let prevote = self.prevote.as_ref().filter(|_| round == self.promised);
        self.vote_in(round).or(prevote).is_some_and(|backed| backed != value)
    }

    pub fn vote_in(&self, round: Round) -> Option<&V> {
        self.votes.iter().find(|(voted_in, _)| *voted_in == round).map(|(_, value)| value)
    }

    pub fn report(&self, opener: Opener) -> Report<V> {
        Report { promised: self.promised, vote: self.votes.last().cloned(), opener }
    }
}

/// A witness's answer to the opening of a round.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Report<V> {
    pub promised: Round,
    /// Its latest.
    pub vote: Option<(Round, V)>,
    /// Whose opening last raised the promise. A witness grants each round to the first opener that asks.
    pub opener: Opener,
}

impl<V: Eq> Report<V> {
    pub fn is_for(&self, value: &V) -> bool {
        self.vote.as_ref().is_some_and(|(_, voted)| voted == value)
    }
}

/// What is offered to show that a prevote for some value cannot contradict a certificate.
#[derive(Clone, Copy, Debug)]
pub struct Proof<'a, V> {
    /// From different witnesses.
    pub reports: &'a [Report<V>],
    /// A round in which that value had a clearance. No rival can be certified in that round or before it.
    pub cleared_in: Option<Round>,
}

impl<V: Eq> Proof<'_, V> {
    /// Whether no value but `value` can ever be certified in a round before `round`.
    pub fn clears(&self, round: Round, value: &V) -> bool {
        let voters = self.reports.iter().filter(|report| report.promised >= round && report.is_for(value));
        let is_open_to_it = round != FINISHING_ROUND || voters.count() >= QUORUM;
        round == 0 || is_open_to_it && self.oaths(round, value) >= QUORUM
    }

    /// How many swear against the strongest rival. A certificate has three honest voters even with two faulty, and
    /// all their later votes are for the same value. So at most four will ever swear against it.
    pub fn oaths(&self, round: Round, value: &V) -> usize {
        // A report says nothing about a round in which its witness may yet vote.
        let sworn = || self.reports.iter().filter(|report| report.promised >= round);
        let rivals = || {
            let votes = sworn().filter_map(|report| report.vote.as_ref());
            votes.filter(|(voted_in, voted)| voted != value && Some(*voted_in) > self.cleared_in)
        };
        let voters = |(_, rival): &(Round, V)| rivals().filter(|(_, voted)| voted == rival).count();
        sworn().count() - rivals().map(voters).max().unwrap_or(0)
    }
}

/// Whether more witnesses than can be lying report a vote for `value`, in the `direct` round or since. One of them is honest,
/// so the account's key signed it. A certified value always is, by the reports of its three honest voters.
pub fn is_under_way<V: Eq>(reports: &[Report<V>], value: &V, direct: Round) -> bool {
    let votes = reports.iter().filter_map(|report| report.vote.as_ref());
    votes.filter(|(voted_in, voted)| voted == value && *voted_in >= direct).count() >= VOUCHERS
}

/// Whether different witnesses' reports show three votes for each of two values, so that neither can be ruled out but
/// by the other's clearance. Votes from a direct round, or from before there were prevotes, may have none.
pub fn is_split<V: Eq>(reports: &[Report<V>]) -> bool {
    let is_vouched = |value: &&V| reports.iter().filter(|report| report.is_for(value)).count() >= VOUCHERS;
    let mut vouched = reports.iter().filter_map(|report| Some(&report.vote.as_ref()?.1)).filter(is_vouched);
    vouched.next().is_some_and(|first| vouched.any(|value| value != first))
}

/// Whether different witnesses' reports on the finishing round show that it is of no use, since each value is missing
/// from three. A value that five sound witnesses have certified never is.
pub fn is_beyond_finishing<V: Eq>(reports: &[Report<V>]) -> bool {
    let sworn = || reports.iter().filter(|report| report.promised >= FINISHING_ROUND);
    let voters = |(_, value): &(Round, V)| sworn().filter(|report| report.is_for(value)).count();
    let most = sworn().filter_map(|report| report.vote.as_ref()).map(voters).max();
    sworn().count() - most.unwrap_or(0) > SEATS - QUORUM
}

/// The latest round as of which different witnesses' reports are cause to promise the last one: those that have promised
/// it show the votes split, or the finishing round of no use, or that a sound witness has promised the last already.
///
/// Say that five sound witnesses vote for a value in one round. Each shows it in every report on a later round, which
/// leaves two against it. So none of the five is the first of them to [heed](Lock::heeds) any cause, and there is no bypass.
pub fn cause<V: Clone + Eq>(reports: &[Report<V>]) -> Option<Round> {
    let is_cause = |&round: &Round| {
        let sworn = Vec::from_iter(reports.iter().filter(|report| report.promised >= round).cloned());
        match round {
            LAST_ROUND => sworn.len() >= VOUCHERS,
            FINISHING_ROUND => is_beyond_finishing(&sworn),
            _ => is_split(&sworn),
        }
    };
    reports.iter().map(|report| report.promised).filter(is_cause).max()
}

/// The only values that can ever have a certificate, by different witnesses' reports on the last round. As in a
/// [`Proof`], five oaths rule a value out. `None` until each value that is left has more voters than can be lying, so
/// that liars cannot make one up. Seven reports are always enough.
pub fn undecided<V: Clone + Ord>(reports: &[Report<V>]) -> Option<Vec<V>> {
    let sworn = || reports.iter().filter(|report| report.promised == LAST_ROUND);
    let voters = |value: &V| sworn().filter(|report| report.is_for(value)).count();
    let voted = sworn().filter_map(|report| Some(report.vote.clone()?.1));
    let left: BTreeSet<_> = voted.filter(|value| sworn().count() - voters(value) < QUORUM).collect();
    let is_proof = sworn().count() >= QUORUM && left.iter().all(|value| voters(value) >= VOUCHERS);
    is_proof.then(|| left.into_iter().collect())
}
