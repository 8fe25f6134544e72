//! The rules that keep the log of amendments from forking: Multi-Paxos among one ward's seven seats, with desks as proposers.
//!
//! A desk decides a *run* of consecutive numbers at a time, and lets no signed amendment out until five seats have accepted
//! its run. Before it proposes anything it has five seats promise to accept nothing from an earlier desk, and finishes any
//! run that they report. Two such quorums share three seats, so one is sound even if two lie or have lost their disks.
//!
//! Nothing here checks a tag. The caller has made sure that a desk made each reported proposal, so that a faulty seat can
//! hide one or bring back an old one, but not make one up. Desks are taken to be honest, though any number may run at once.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

/// One attempt of one desk to lead. Every seat puts them in the same order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// So that no term of a former steward's, however high, can keep a later one out.
    pub handovers: u32,
    pub term: u32,
    /// Drawn at the desk's start. It tells apart two desks that have the same term.
    pub session: u64,
}

/// A value for the numbers `after + 1..=until`. Its desk held every amendment up to `after`, where an earlier run ends.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Proposal<V> {
    pub after: u32,
    pub ballot: Ballot,
    pub until: u32,
    pub value: V,
}

impl<V> Proposal<V> {
    /// A later run shows that the earlier ones are decided, whatever ballot has proposed those again since.
    fn rank(&self) -> (u32, Ballot) {
        (self.after, self.ballot)
    }
}

/// What one seat must remember. It is on disk before any of it is told.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Acceptor<V> {
    pub promised: Ballot,
    /// The last that it accepted for each run, by `after`.
    pub accepted: BTreeMap<u32, Proposal<V>>,
}

impl<V: Clone> Acceptor<V> {
    /// Says whether it will now accept nothing under an earlier ballot, and has promised no later one.
    pub fn promise(&mut self, ballot: Ballot) -> bool {
        if ballot.handovers > self.promised.handovers {
            // The seat holds the handover, and so all that was decided before it.
            self.accepted.clear();
        }
        self.promised = self.promised.max(ballot);
        self.promised == ballot
    }

    pub fn accept(&mut self, proposal: &Proposal<V>) -> bool {
        let is_accepted = self.promise(proposal.ballot);
        if is_accepted {
            self.accepted.insert(proposal.after, proposal.clone());
        }
        is_accepted
    }

    /// For a desk that holds this edition. The seat must hold no later one.
    pub fn testify(&self, edition: u32) -> Testimony<V> {
        Testimony {
            proposal: self.accepted.range(..=edition).next_back().map(|(_, it)| it.clone()),
            signed_until: self.accepted.keys().copied().find(|&after| after > edition),
        }
    }

    /// Drops what it can never testify to again, now that it holds this edition. The last run that the log has passed is
    /// kept, since it outranks any longer one that lost to it.
    pub fn trim(&mut self, edition: u32) {
        if let Some((&last, _)) = self.accepted.range(..=edition).next_back() {
            self.accepted = self.accepted.split_off(&last);
        }
    }
}

/// What a seat says, with its promise, of the number after a desk's edition.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Testimony<V> {
    /// Of the last run that begins at that number or before.
    pub proposal: Option<Proposal<V>>,
    /// The nearest later edition that it knows some desk to have held.
    pub signed_until: Option<u32>,
}

/// What a desk may do with the number after its edition.
#[derive(Debug, PartialEq, Eq)]
pub enum Finding<'a, V> {
    /// Neither it nor any later number is decided, or can be under an earlier ballot.
    Free,
    /// It may be decided already, so the desk must propose this again.
    Unfinished(&'a Proposal<V>),
    /// The numbers up to here were used with no run on record, as by an earlier release. They can only be fetched.
    Taken { until: u32 },
}

/// `None` until a quorum of different seats has testified. Any quorum will do, so it goes by the one that leaves least to
/// finish. Two seats then cannot hold the desk up, whatever they say.
pub fn find<'a, V>(testimonies: &[&'a Testimony<V>], edition: u32, quorum: usize) -> Option<Finding<'a, V>> {
    let unfinished = |seats: &mut dyn Iterator<Item = &'a Testimony<V>>| {
        let mut proposals = Vec::from_iter(seats.map(|it| it.proposal.as_ref()));
        proposals.sort_by_key(|it| it.map(Proposal::rank));
        let highest = proposals.get(..quorum)?.last().copied().flatten();
        Some(highest.filter(|it| it.until > edition))
    };
    let all = || testimonies.iter().copied();
    let without_claims = unfinished(&mut all().filter(|it| it.signed_until.is_none()));
    match (without_claims, unfinished(&mut all())?) {
        (Some(None), _) => Some(Finding::Free),
        (_, Some(proposal)) | (Some(Some(proposal)), _) => Some(Finding::Unfinished(proposal)),
        (None, None) => all().filter_map(|it| it.signed_until).min().map(|until| Finding::Taken { until }),
    }
}
