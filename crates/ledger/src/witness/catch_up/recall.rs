//! A waking witness may have voted with its peers and forgotten. So it gathers the papers behind their open
//! locks, and votes again for what they voted for.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::{Fingerprint, Memory};
use crate::Context;
use crate::papers::{
    Certificate, Opening, Order, Phase, Pledge, Record, RecordKey, Reference, Seats, Submission, Verified,
};
use crate::rules::{LAST_ROUND, Round, Seq, VOUCHERS};
use crate::witness::WitnessCore;
use crate::witness::paper::{Paper, vote_name};
use crate::witness::terms::Footing;

/// A peer that missed a certificate still lists its batch. That is known for what it is so many records back.
const RECENT_RECORDS: usize = 200;
/// And its votes so many numbers back: a whole chain.
const RECENT_NUMBERS: Seq = 4;
/// So many peers' votes make an order under way already. On fewer, a waking witness could be the one that makes it so.
const RECALLERS_MIN: usize = VOUCHERS;

impl WitnessCore {
    /// Keeps a paper if a peer has listed it and it is genuine, and says whether it did.
    pub fn hear_paper(&mut self, context: &Context, paper: Paper) -> bool {
        let (state, names) = (&mut self.catch_up, paper.names());
        let is_kept = state.comparisons.values().flat_map(|it| &it.papers).any(|name| names.contains(name))
            && paper.ward(context.charter) == self.ward
            && paper.was_genuine(self.ward, context.charter, context.verifier);
        state.papers.extend(is_kept.then_some(paper));
        is_kept
    }

    /// Crosses off the peers' locks that this witness has, has a paper for, or knows to have ended. Says whose they were.
    /// `overheard` finds a batch that the transport holds already, which saves fetching it.
    pub fn cross_off_papers<'a>(
        &mut self,
        overheard: impl Fn(Reference) -> Option<Verified<&'a Submission>>,
    ) -> Seats {
        let state = &mut self.catch_up;
        let owed: BTreeSet<_> = state.comparisons.values().flat_map(|it| &it.papers).copied().collect();
        if owed.is_empty() {
            return Seats::default();
        }
        for submission in owed.into_iter().filter_map(overheard).filter(|it| it.batch.ward == self.ward) {
            state
                .papers
                .push(Paper::Submission(Submission { prevotes: None, ..Submission::clone(&submission) }));
        }
        let mut known: BTreeSet<_> = self.ended_locks().into_keys().collect();
        known.extend(self.locks.votes().map(|(name, _)| name));
        known.extend(self.locks.papers().values().map(Paper::reference));
        known.extend(self.catch_up.papers.iter().flat_map(Paper::names));
        let comparisons = self.catch_up.comparisons.iter_mut();
        comparisons
            .filter_map(|(&peer, it)| {
                (it.papers.extract_if(.., |name| known.contains(name)).count() > 0).then_some(peer)
            })
            .collect()
    }

    /// The names that locks had before their numbers were lately settled, and the records that settled them.
    pub fn ended_locks(&self) -> BTreeMap<Reference, RecordKey> {
        let (books, mut ended) = (&self.books, BTreeMap::new());
        let is_settled = |order: &Order| order.seq < books.account(order.payer).next;
        let is_over =
            |it: &Order| is_settled(it) || it.is_claim() && it.round <= books.direct_round(it.payer, it.seq);
        let last_of = |payer| books.settling(payer, books.account(payer).next.checked_sub(1)?).next();
        let recent = books.stretch(0, None).rev().take(RECENT_RECORDS).copied();
        for key in recent.chain(books.accounts().filter_map(last_of)).collect::<BTreeSet<_>>() {
            let Some(Record::Certificate(Certificate { batch, .. })) = books.record(&key) else { continue };
            let settled = batch.orders.iter().filter(|order| is_settled(order));
            let is_recent = |order: &&Order| books.account(order.payer).next - order.seq <= RECENT_NUMBERS;
            let names = |order| [Phase::Prevote, Phase::Vote].map(|phase| (vote_name(phase, 0, order), key));
            ended.extend(settled.filter(is_recent).flat_map(names));
            ended.extend(batch.orders.iter().all(is_over).then(|| (batch.reference(), key)));
        }
        ended
    }

    /// Peers may have voted for one order in different batches.
    fn voters(&self) -> BTreeMap<(Round, Order), Seats> {
        let mut voters: BTreeMap<_, Seats> = BTreeMap::new();
        for paper in &self.catch_up.papers {
            let Paper::Submission(submission) = paper else { continue };
            for order in &submission.batch.orders {
                let (names, seats) = (
                    [paper.reference(), paper.name_of(order)],
                    voters.entry((submission.batch.round, *order)).or_default(),
                );
                for (&peer, comparison) in &self.catch_up.comparisons {
                    if names.iter().any(|name| comparison.listed.contains(name)) {
                        *seats = seats.with(peer);
                    }
                }
            }
        }
        voters
    }

    /// How many peers have voted for an order that is curbed, no longer covered, or of an account that has been moved.
    /// Names will not do for that: a paper's says nothing of which orders were turned down, and a thief can make two alike.
    fn recallers(&self, order: &Order) -> usize {
        self.listers(Fingerprint::of(order))
    }

    /// How many peers have promised the last round at that number. Three are cause, as their reports would be.
    /// An opening's name does not show its round.
    fn last_promisers(&self, opening: &Opening) -> usize {
        self.listers(Fingerprint::of_last_promise((opening.payer, opening.seq)))
    }

    pub(super) fn listers(&self, fingerprint: Fingerprint) -> usize {
        self.catch_up.comparisons.values().filter(|it| it.overtaken.contains(&fingerprint)).count()
    }

    /// Whether some such order or promise has too few peers' word for it. Others may bear it out.
    pub(super) fn is_in_doubt(&self) -> bool {
        let is_too_few = |peers| (1..RECALLERS_MIN).contains(&peers);
        self.catch_up.papers.iter().any(|paper| match paper {
            Paper::Opening(opening) => is_too_few(self.last_promisers(opening)),
            Paper::Submission(_) => paper.orders().iter().any(|it| is_too_few(self.recallers(it))),
        })
    }

    /// Whether peers back rival orders at one number. Four may be evenly split, but most of the six hold to one that is certified.
    pub(super) fn do_peers_disagree(&self) -> bool {
        let entries = self.catch_up.papers.iter().flat_map(Paper::orders);
        let orders: BTreeSet<_> = entries.filter(|it| !it.is_claim()).collect();
        orders.iter().map(|it| (it.payer, it.seq)).collect::<BTreeSet<_>>().len() < orders.len()
    }

    /// Rivals that may each have five votes without a clearance, on the same conditions. Only a cheat signs such a pair.
    /// A wiped witness sides with neither, since it could not take its vote back if that proved to be the smaller side.
    /// After a restart it sides with most, and doubts the other.
    fn contested(&self) -> BTreeSet<Order> {
        let unrefuted = if self.catch_up.memory == Memory::Lost { self.unrefuted() } else { BTreeMap::new() };
        let unrefuted = BTreeSet::from_iter(unrefuted.keys().map(Pledge::unchained));
        let is_open = |order: &&Order| self.books.settled(order.payer, order.seq) != Some(order);
        let mut rivals: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for chain in
            self.catch_up.papers.iter().flat_map(|it| it.orders().chunk_by(|a, b| a.payer == b.payer))
        {
            for (place, order) in chain.iter().enumerate() {
                if unrefuted.contains(&Pledge::DirectVote(*order)) {
                    let conditions = Vec::from_iter(chain[..place].iter().filter(is_open));
                    rivals
                        .entry((order.payer, order.seq, order.round, conditions))
                        .or_default()
                        .insert(*order);
                }
            }
        }
        rivals.into_values().filter(|it| it.len() > 1).flatten().collect()
    }

    /// By the usual rules: round by round, and within a round for what most of them hold. All break a tie alike.
    /// It doubts the rest.
    pub(super) fn take_peers_locks(&mut self, context: &mut Context) {
        let ((pledges, excluded), memory) = (self.may_have_pledged(), self.catch_up.memory);
        let lawful = self.lawful(&pledges, context);
        let (voters, contested) = (self.voters(), self.contested());
        let mut papers = core::mem::take(&mut self.catch_up.papers);
        papers.sort_by_key(|paper| {
            (
                paper.turn(),
                Reverse(paper.orders().iter().map(|it| voters[&(paper.turn().0, *it)].count()).max()),
                paper.reference(),
            )
        });
        // In a direct round each order is weighed on its own too, since two batches may have others in common.
        // A clearance outweighs any number of voters.
        let cleared: BTreeSet<_> = papers.iter().flat_map(Paper::cleared).collect();
        let weight = |order: &Order| (cleared.contains(&(0, *order)), voters[&(0, *order)].count());
        let is_outvoted = |order: &Order| {
            let contest = |it: &Order| (it.payer, it.seq, it.round, it.is_claim());
            let mut rivals = voters.keys().filter(|(round, it)| *round == 0 && contest(it) == contest(order));
            rivals.any(|(_, rival)| weight(rival) > weight(order))
        };
        let mut submissions = Vec::new();
        for paper in papers {
            let alone = if paper.is_genuine(context.charter, context.verifier) {
                Footing::Signed
            } else {
                Footing::Hearsay
            };
            let recalled: Vec<_> =
                paper.orders().iter().copied().filter(|it| self.recallers(it) >= RECALLERS_MIN).collect();
            let uncurbed = self.uncurbed(&paper, &lawful, context.charter);
            let abstentions = match &paper {
                Paper::Submission(it) => Vec::from_iter(self.abstentions(it, context).into_iter().copied()),
                Paper::Opening(_) => Vec::new(),
            };
            let is_first_round = paper.turn().0 == 0;
            let footing = |order: &Order| match recalled.contains(order) {
                _ if is_first_round && (is_outvoted(order) || contested.contains(order)) => Footing::Hearsay,
                true => Footing::Recalled,
                false if memory != Memory::Lost && uncurbed.contains(order) => Footing::Uncurbed,
                false if abstentions.contains(order) => Footing::Hearsay,
                false => alone,
            };
            match paper {
                Paper::Opening(opening) => {
                    let cause = (self.last_promisers(&opening) >= VOUCHERS).then_some(LAST_ROUND);
                    _ = self.locks.promise(&opening, cause, &self.books, context.charter, context.writes)
                }
                Paper::Submission(it) => {
                    self.locks.take_up_chains(&it, footing, &mut self.books, context.charter, context.writes);
                    self.locks.vote(&it, footing, &mut self.books, context.charter, context.writes);
                    submissions.push(it);
                }
            }
        }
        // Prevotes and claims come last, so that none stands in the way of a vote that most peers hold.
        // One peer's word will do, whatever has overtaken the order, since a prevote that is only held counts for nothing.
        for submission in submissions {
            let is_passed_over = |order: &Order| submission.batch.round == 0 && is_outvoted(order);
            let footing =
                |order: &Order| if is_passed_over(order) { Footing::Hearsay } else { Footing::Recalled };
            self.locks.prevote(&submission, footing, &self.books, context.charter, context.writes);
            self.locks.take_up_claims(&submission, &self.books, context.charter, context.writes);
        }
        self.locks.reserve(excluded, context.writes);
        self.locks.doubt(pledges, memory, context.writes);
    }
}
