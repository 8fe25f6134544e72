//! What the key holder may sign for a round after the first, given the witnesses' reports.
//!
//! The witnesses enforce safety, by the [`rules`](crate::rules). These functions see to it that an honest key
//! holder gets a number settled, and cannot be talked into a payment or a split by two liars. The device may
//! have forgotten everything, so nothing here relies on its memory.
//!
//! Nothing here checks a signature. `wallet/proposer.rs` does that, and calls these functions.

use alloc::vec::Vec;

use harrow_charter::QUORUM;
use serde::{Deserialize, Serialize};

use crate::rules::{Lock, Proof, Round, Thresholds};

/// A random number that tells the devices with one key apart, and one device from its own forgotten past.
pub type Opener = u32;

/// A witness's answer to an opening.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Report<V> {
    pub lock: Lock<V>,
    /// Whose opening last raised the promise. A witness grants each round to the first opener that asks.
    pub opener: Opener,
}

/// Whether a device may sign in the round that it opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grant {
    /// Five witnesses granted it the round, so no other device can hold it.
    Held,
    /// Too few have answered.
    Awaited,
    /// Another device has been in this round or beyond. The next to open is this one.
    Lost(Round),
}

/// `signed` is what the device has signed in this round already. A vote for that does not take the round from it.
pub fn grant<V: Clone + Eq>(
    round: Round,
    opener: Opener,
    signed: Option<&V>,
    reports: &[Report<V>],
) -> Grant {
    let first_free = |Report { lock, opener: holder }: &Report<V>| {
        let is_taken = lock.vote_in(lock.promised).map_or(*holder != opener, |voted| Some(voted) != signed);
        lock.promised.saturating_add(is_taken.into())
    };
    let mut free: Vec<_> = reports.iter().filter(|it| it.lock.promised >= round).map(first_free).collect();
    free.sort_unstable();
    // Rounds are limited, so it skips several only on the word of more witnesses than can be lying.
    let vouched = free.iter().nth_back(Thresholds::USUAL.backers - 1).filter(|&&free| free > round);
    match vouched {
        _ if free.iter().filter(|&&free| free == round).count() >= QUORUM => Grant::Held,
        Some(&later) => Grant::Lost(later),
        None if free.len() >= QUORUM => Grant::Lost(round.saturating_add(1)),
        None => Grant::Awaited,
    }
}

/// A value that the account's key has signed for a round.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot<V> {
    pub round: Round,
    pub value: V,
    pub admits_split: bool,
}

/// What a device has been shown of the papers behind the witnesses' votes.
#[derive(Clone, Copy, Debug)]
pub struct Evidence<'a, V> {
    /// Each bore the key's own signature.
    pub ballots: &'a [Ballot<V>],
    /// The reports of earlier inquiries, which were those ballots' grounds.
    pub inquiries: &'a [Vec<Lock<V>>],
}

impl<V> Evidence<'_, V> {
    pub const NONE: Self = Self { ballots: &[], inquiries: &[] };
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal<V> {
    pub ballot: Ballot<V>,
    /// The places of those earlier inquiries that must be shown to the witnesses, beside the new reports.
    pub relies_on: Vec<usize>,
}

/// The key holder's choice for `round`: `wish` if that is provably safe, or else the value that must be finished.
/// `None` if more witnesses, or the papers behind their votes, must be heard first.
///
/// If the key never signed two values for one round, the reports of five honest witnesses and the paper behind
/// the latest of their votes are always enough. They rule out every rival from that vote's round on, and the
/// paper's own grounds do so for the rounds before.
pub fn propose<V: Clone + Eq>(
    round: Round,
    wish: &V,
    reports: &[Lock<V>],
    evidence: Evidence<V>,
) -> Option<Proposal<V>> {
    let signed = known_to_be_signed(reports, evidence.ballots);
    let is_split = evidence.ballots.iter().any(|ballot| ballot.admits_split)
        || signed.iter().any(|one| signed.iter().any(|other| other.0 == one.0 && other.1 != one.1));
    let first_cleared = |admits_split| {
        [wish].into_iter().chain(signed.iter().map(|(_, value)| *value)).find_map(|value| {
            let ballot = Ballot { round, value: value.clone(), admits_split };
            Some(Proposal { relies_on: fewest_that_clear(&ballot, reports, evidence.inquiries)?, ballot })
        })
    };
    first_cleared(false).or_else(|| if is_split { first_cleared(true) } else { None })
}

/// The device believes that the key signed a value if it has seen the signature, or if more witnesses say so
/// than can be lying.
fn known_to_be_signed<'a, V: Clone + Eq>(
    reports: &'a [Lock<V>],
    ballots: &'a [Ballot<V>],
) -> Vec<(Round, &'a V)> {
    let is_vouched = |&(round, value): &(Round, &V)| {
        reports.iter().filter(|report| report.vote_in(round) == Some(value)).count()
            >= Thresholds::USUAL.backers
    };
    let votes = reports.iter().flat_map(|report| &report.votes).map(|(round, value)| (*round, value));
    votes.filter(is_vouched).chain(ballots.iter().map(|ballot| (ballot.round, &ballot.value))).collect()
}

/// Leaves out each earlier inquiry that the ballot can do without. `None` if all of them are not enough.
fn fewest_that_clear<V: Clone + Eq>(
    ballot: &Ballot<V>,
    reports: &[Lock<V>],
    earlier: &[Vec<Lock<V>>],
) -> Option<Vec<usize>> {
    let clears = |kept: &[usize]| {
        let inquiries: Vec<_> = kept.iter().map(|&it| earlier[it].clone()).chain([reports.into()]).collect();
        Proof { inquiries: &inquiries, thresholds: Thresholds::given(ballot.admits_split) }
            .clears(ballot.round, &ballot.value)
    };
    let all: Vec<_> = (0..earlier.len()).collect();
    let without = |kept: Vec<usize>, place| {
        let fewer: Vec<_> = kept.iter().copied().filter(|&it| it != place).collect();
        if clears(&fewer) { fewer } else { kept }
    };
    clears(&all).then(|| (0..earlier.len()).fold(all, without))
}
