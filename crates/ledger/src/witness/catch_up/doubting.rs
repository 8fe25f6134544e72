//! Which of its peers' pledges a waking witness may have given too, and so must doubt unless it takes them up.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::{CatchUp, Memory};
use crate::Context;
use crate::papers::Pledge;
use crate::rules::VOUCHERS;
use crate::witness::WitnessCore;
use crate::witness::doubts::{Denials, Testimony};
use crate::witness::paper::Paper;

impl CatchUp {
    fn testimonies(&self) -> Vec<Testimony<'_>> {
        let done = self.comparisons.iter().filter(|(_, it)| it.is_done());
        done.map(|(&peer, it)| Testimony {
            peer,
            memory: it.memory,
            pledges: &it.pledges,
            untraced: &it.untraced,
        })
        .collect()
    }
}

impl WitnessCore {
    /// While it wakes on a disk that nobody has vouched for: the stated pledges that may have a quorum, and that it does not hold.
    fn undenied(&self) -> BTreeMap<Pledge, Denials> {
        let memory = self.catch_up.memory;
        let heard = if memory < Memory::Current { self.catch_up.testimonies() } else { Vec::new() };
        let stated = BTreeSet::from_iter(heard.iter().flat_map(|it| it.pledges.iter().chain(it.untraced)));
        let unknown = stated.into_iter().filter(|it| !self.locks.is_moot(it, &self.books));
        let weighed = unknown.map(|it| (*it, Denials::own(self.seat, memory).with(it, &heard)));
        weighed.filter(|(_, denials)| !denials.rule_out_a_quorum()).collect()
    }

    fn is_excluded(&self, pledge: &Pledge) -> bool {
        self.catch_up.memory != Memory::Lost && self.locks.exclude(pledge)
    }

    /// Those of them that its locks do not exclude.
    pub(super) fn unrefuted(&self) -> BTreeMap<Pledge, Denials> {
        self.undenied().into_iter().filter(|(it, _)| !self.is_excluded(it)).collect()
    }

    /// Whether it would wake with a doubt on the word of no more peers than can be lying. Others may end that.
    /// A restart does not wait for them where it has a signed paper to take up.
    pub(super) fn doubts_on_hearsay(&self) -> bool {
        let is_behind = |paper: &Paper, pledge: &Pledge| match (paper, *pledge) {
            (Paper::Opening(it), _) => *pledge == Pledge::Promise(it.round, it.payer, it.seq),
            (_, Pledge::Promise(round, payer, seq)) => paper
                .orders()
                .iter()
                .any(|it| (it.round.max(paper.turn().0), it.payer, it.seq) == (round, payer, seq)),
            (
                _,
                Pledge::Prevote(_, order)
                | Pledge::DirectVote(order)
                | Pledge::ClearedVote(_, order)
                | Pledge::ChainedVote(order, _),
            ) => paper.orders().contains(&order),
        };
        let is_on_paper = |pledge| {
            self.catch_up.memory != Memory::Lost
                && self.catch_up.papers.iter().any(|it| is_behind(it, pledge))
        };
        let unrefuted = self.unrefuted();
        unrefuted.iter().any(|(pledge, it)| it.bearers.count() < VOUCHERS && !is_on_paper(pledge))
    }

    /// What it may have pledged since its disk was in this state, and what only if it lost that state first.
    /// Asked before it takes up any lock, which would then pass for its disk's word.
    pub(super) fn may_have_pledged(&self) -> (Vec<Pledge>, Vec<Pledge>) {
        // Such a vote cannot be taken up, and the upgrade restarts every relay, so all would doubt it for good.
        let cleared = BTreeSet::from_iter(self.catch_up.papers.iter().flat_map(Paper::cleared));
        let predates_prevotes = |pledge: &Pledge| {
            pledge.vote().is_some_and(|it| {
                it.mark.is_some_and(|it| it.is_legacy)
                    && self.is_warranted(pledge.round(), it)
                    && !cleared.contains(&(pledge.round(), *it))
            })
        };
        let is_lost = self.catch_up.memory == Memory::Lost;
        self.undenied()
            .into_keys()
            .filter(|it| is_lost || !predates_prevotes(it))
            .partition(|it| !self.is_excluded(it))
    }

    /// Those of these pledges that it may take up in spite of a curb or a move. Its vote could be the third beside two
    /// liars', so it only doubts one that it knew to be forbidden, or that enough current peers have not cast.
    pub(super) fn lawful(&self, pledges: &[Pledge], context: &Context) -> Vec<Pledge> {
        let heard = self.catch_up.testimonies();
        let is_lawful = |pledge: &Pledge| {
            let Pledge::DirectVote(order) = pledge.unchained() else { return true };
            !self.was_barred(&order, context)
                && !Denials::default().with(pledge, &heard).lack_only_certainty()
        };
        pledges.iter().copied().filter(is_lawful).collect()
    }

    /// After a comparison.
    pub(super) fn weigh_doubts(&mut self, context: &mut Context) {
        self.locks.weigh_doubts(&self.catch_up.testimonies(), &self.books, context.writes);
    }
}
