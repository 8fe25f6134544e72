//! What the key holder may sign for a round after the first, or the ward put forward without it, given the witnesses' reports.
//!
//! The witnesses enforce safety, by the [`rules`](crate::rules). These functions see to it that an honest key
//! holder gets a number settled, and cannot be talked into a payment by two liars. The device may
//! have forgotten everything, so nothing here relies on its memory.
//!
//! Nothing here checks a signature. `wallet/proposer.rs` does that, and calls these functions.

use alloc::vec::Vec;

use harrow_charter::{QUORUM, SEATS};

use crate::rules::{Opener, Proof, Report, Round, VOUCHERS, is_under_way};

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

/// A device that `has_signed` in the round held it then, so only later rounds can have taken it away.
pub fn grant<V>(round: Round, opener: Opener, has_signed: bool, reports: &[Report<V>]) -> Grant {
    let first_free = |report: &Report<V>| {
        let has_voted = report.vote.as_ref().is_some_and(|(voted_in, _)| *voted_in == report.promised);
        let is_taken =
            if has_signed { report.promised > round } else { report.opener != opener || has_voted };
        report.promised.saturating_add(is_taken.into())
    };
    let mut free: Vec<_> = reports.iter().filter(|it| it.promised >= round).map(first_free).collect();
    free.sort_unstable();
    // Rounds are limited, so it skips several only on the word of more witnesses than can be lying.
    let vouched = free.iter().nth_back(VOUCHERS - 1).filter(|&&free| free > round);
    match vouched {
        _ if free.iter().filter(|&&free| free == round).count() >= QUORUM => Grant::Held,
        Some(&later) => Grant::Lost(later),
        None if free.len() >= QUORUM => Grant::Lost(round.saturating_add(1)),
        None => Grant::Awaited,
    }
}

/// What a device has been shown of the papers behind the witnesses' votes.
#[derive(Clone, Copy, Debug)]
pub struct Evidence<'a, V> {
    /// Each bore the signature of the account's present key.
    pub signed: &'a [V],
    /// Each had a clearance in that round.
    pub cleared: &'a [(Round, V)],
}

impl<V> Evidence<'_, V> {
    pub const NONE: Self = Self { signed: &[], cleared: &[] };
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposal<V> {
    pub value: V,
    /// The round of a clearance for it that must be shown to the witnesses, beside the reports.
    pub cleared_in: Option<Round>,
}

/// The key holder's choice for `round`: `wish` if that is provably safe, or else the value that must be finished.
/// `None` if more witnesses, or the papers behind their votes, must be heard first.
///
/// If at most one value was voted for without a clearance, the reports of five honest witnesses and the paper behind
/// the latest of their votes are always enough. Its clearance rules out every vote before it.
pub fn propose<V: Clone + Eq>(
    round: Round,
    wish: &V,
    reports: &[Report<V>],
    evidence: Evidence<V>,
) -> Option<Proposal<V>> {
    // The device believes that the key signed a value if it has seen the signature, or if more witnesses say so
    // than can be lying.
    let is_vouched = |value: &&V| reports.iter().filter(|report| report.is_for(value)).count() >= VOUCHERS;
    let vouched = reports.iter().filter_map(|report| Some(&report.vote.as_ref()?.1)).filter(is_vouched);
    // A clearance shows that some key of the account signed. That may be a thief's, so every witness is heard first.
    let cleared = evidence.cleared.iter().map(|(_, value)| value).filter(|_| reports.len() == SEATS);
    let mut choices = [wish].into_iter().chain(vouched).chain(evidence.signed).chain(cleared);
    choices.find_map(|value| justify(round, value, reports, evidence.cleared))
}

/// The ward's choice for `round`, with no key: a value that is under way, and that no certificate can contradict.
/// `cleared` has the clearances that the witness who asks can show.
pub fn finish<V: Clone + Eq>(
    round: Round,
    direct: Round,
    reports: &[Report<V>],
    cleared: &[(Round, V)],
) -> Option<Proposal<V>> {
    let voted = reports.iter().filter_map(|report| Some(&report.vote.as_ref()?.1));
    let mut choices = voted.filter(|value| is_under_way(reports, value, direct));
    let proposal = choices.find_map(|value| justify(round, value, reports, cleared))?;
    // Only a clearance from this very round wins over those who have prevoted for a rival in it.
    let is_cleared_here = cleared.contains(&(round, proposal.value.clone()));
    Some(Proposal { cleared_in: is_cleared_here.then_some(round).or(proposal.cleared_in), ..proposal })
}

fn justify<V: Clone + Eq>(
    round: Round,
    value: &V,
    reports: &[Report<V>],
    cleared: &[(Round, V)],
) -> Option<Proposal<V>> {
    let latest = cleared.iter().filter(|(_, it)| it == value).map(|(round, _)| *round).max();
    let is_enough = |&cleared_in: &Option<Round>| Proof { reports, cleared_in }.clears(round, value);
    Some(Proposal { value: value.clone(), cleared_in: [None, latest].into_iter().find(is_enough)? })
}
