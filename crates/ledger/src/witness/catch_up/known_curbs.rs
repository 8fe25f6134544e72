//! Votes that a waking witness does not take up on few peers' word, since its disk shows that the steward had forbidden them.
//!
//! It doubts them all the same. The disk may be an image from before a thaw, or from before it lost the curb.

use alloc::vec::Vec;

use harrow_charter::stewardship::{Amendment, Change, Membership, Move};
use harrow_charter::{Amount, Charter, MemberId};

use crate::Context;
use crate::papers::{Order, Pledge};
use crate::witness::WitnessCore;
use crate::witness::paper::Paper;

impl WitnessCore {
    /// Whether a curb or a move that it held while awake has forbidden a direct vote for this order ever since.
    pub(super) fn was_barred(&self, order: &Order, context: &Context) -> bool {
        let (charter, retired_by) = (context.charter, self.retiring_move(order, context));
        let log = charter.amendments().iter().filter(|it| retired_by.is_none_or(|number| it.number < number));
        let has_stood = |member: MemberId, is_bar: &dyn Fn(&Change) -> Option<bool>| {
            let words = log.clone().rev().filter_map(|it| Some((it.number, is_bar(&it.change)?)));
            words.take_while(|&(_, is_bar)| is_bar).any(|(number, _)| self.knew(number, member))
        };
        let was_frozen = has_stood(order.payer, &|change| match *change {
            Change::Freeze { member, is_frozen } if member == order.payer => Some(is_frozen),
            Change::Move(Move { member, .. }) if member == order.payer => Some(false),
            _ => None,
        }) || charter
            .curbs_ahead()
            .any(|it| it.limit.is_none() && it.member == order.payer && self.knew(it.number, it.member));
        let was_gone = |party: MemberId| {
            has_stood(party, &|change| match *change {
                Change::Membership { member, membership } if member == party => {
                    Some(membership != Membership::Staying)
                }
                _ => None,
            })
        };
        retired_by.is_some_and(|number| self.knew(number, order.payer))
            || order.payment().is_some_and(|(payee, _)| {
                was_frozen || was_gone(order.payer) || was_gone(payee) || self.was_over_limit(order, charter)
            })
    }

    fn knew(&self, amendment: u32, member: MemberId) -> bool {
        let editions = &self.catch_up.editions;
        amendment <= editions.of(self.seat) || editions.had_early_curb(amendment, member)
    }

    fn papers_with(&self, order: &Order) -> impl Iterator<Item = &Paper> {
        self.catch_up.papers.iter().filter(move |it| it.orders().contains(order))
    }

    /// The amendment that retired the latest key with which the order is known to be signed.
    fn retiring_move(&self, order: &Order, context: &Context) -> Option<u32> {
        let Context { charter, verifier, .. } = *context;
        let is_move = |it: &&Amendment| matches!(&it.change, Change::Move(it) if it.member == order.payer);
        let moves = Vec::from_iter(charter.amendments().iter().filter(is_move));
        let on_paper = self.papers_with(order).map(|it| it.moves_before(order.payer, charter, verifier));
        moves.get(on_paper.max()?).map(|it| it.number)
    }

    /// Whether only a lower limit stands in its way, by the takings that it can prove.
    fn was_over_limit(&self, order: &Order, charter: &Charter) -> bool {
        let verdicts = Vec::from_iter(self.papers_with(order).map(|it| self.is_covered(order, it, charter)));
        verdicts.contains(&[true, false]) && !verdicts.contains(&[true, true])
    }

    /// The orders on this paper that it may have voted for, by these `pledges`, before it heard of a curb or a move.
    pub(super) fn uncurbed(&self, paper: &Paper, pledges: &[Pledge], charter: &Charter) -> Vec<Order> {
        let is_direct = |order: &&Order| {
            pledges.iter().any(|it| it.unchained() == Pledge::DirectVote(**order))
                && order.payment().is_none_or(|(payee, _)| charter.is_member(payee))
                && self.is_covered(order, paper, charter) != [true, false]
        };
        let cleared = paper
            .cleared()
            .into_iter()
            .filter(|&(round, it)| pledges.contains(&Pledge::ClearedVote(round, it)));
        paper.orders().iter().filter(is_direct).copied().chain(cleared.map(|(_, order)| order)).collect()
    }

    /// By the binding limit, and by the highest that has stood since it stopped.
    fn is_covered(&self, order: &Order, paper: &Paper, charter: &Charter) -> [bool; 2] {
        let binding = charter.binding_limit(order.payer, self.books.account(order.payer).heeded);
        [binding, self.highest_limit(order.payer, charter)]
            .map(|it| self.is_within(it, order, paper, charter))
    }

    fn highest_limit(&self, payer: MemberId, charter: &Charter) -> Amount {
        let limits = charter.limits(payer);
        let known = limits.iter().rposition(|&(number, _)| self.knew(number, payer));
        let highest = known.and_then(|known| limits[known..].iter().map(|&(_, limit)| limit).max());
        let early = charter.curbs_ahead().filter(|it| it.member == payer && self.knew(it.number, payer));
        let binding = charter.binding_limit(payer, self.books.account(payer).heeded);
        early.filter_map(|it| it.limit).chain(highest).fold(binding, Ord::min)
    }

    fn is_within(&self, limit: Amount, order: &Order, paper: &Paper, charter: &Charter) -> bool {
        let binding = charter.binding_limit(order.payer, self.books.account(order.payer).heeded);
        let chain = self.books.chain_before(order, paper.orders());
        self.books.admits_with(i128::from(limit) - i128::from(binding), order, &chain, true, charter).is_ok()
    }
}
