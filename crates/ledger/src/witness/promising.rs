//! Answering the opening of a round: the gate, the promise and the signed report, in one call.

use harrow_charter::{Charter, MemberId};

use super::WitnessCore;
use crate::Context;
use crate::papers::{Opening, Reports, Seats, Submission, Verified};
use crate::rules::{Report, Round};

impl WitnessCore {
    /// The key holder shows these to each seat before it opens the last round.
    pub fn hear_of_deadlock(&mut self, context: &Context, reports: &Reports) {
        let Reports { payer, seq, .. } = *reports;
        let Some(cause) = reports.cause() else { return };
        let is_news =
            seq == self.books.account(payer).next && self.deadlocked.get(&payer) < Some(&(seq, cause));
        let is_genuine = |then: &Charter| reports.are_genuine(then, context.verifier);
        if context.charter.member(payer).ward == self.ward
            && is_news
            && context.charter.ever(self.ward, &[], is_genuine)
        {
            self.deadlocked.insert(payer, (seq, cause));
        }
    }

    /// The round of a doubted vote that keeps it from reporting, and that nothing forbids any more, as after a thaw.
    /// These peers have the paper for [`Self::own_to_doubted_votes`].
    pub fn doubted_vote_to_own(&self, payer: MemberId, charter: &Charter) -> Option<(Round, Seats)> {
        let (order, bearers) = self.locks.unowned_vote(payer, &self.books)?;
        self.books.admits(&order, &[], false, charter).is_ok().then_some((order.round, bearers))
    }

    /// Reports as its own each doubted vote that it would cast on this paper, had it promised no later round.
    /// So the key holder can finish that order, which no report could rule out.
    pub fn own_to_doubted_votes(&mut self, context: &mut Context, paper: &Submission) {
        let Context { charter, verifier, .. } = *context;
        for (place, order) in paper.batch.orders.iter().enumerate() {
            let is_settled = |it| self.books.settled(order.payer, order.seq.wrapping_sub(1)) == Some(it);
            let is_castable = self.is_awake()
                && self.locks.unowned_vote(order.payer, &self.books).is_some_and(|(it, _)| it == *order)
                && self.doubted_vote_to_own(order.payer, charter).is_some()
                && !paper.batch.needs_clearance(place)
                && paper.batch.before(place).is_none_or(is_settled)
                && !self.abstentions(paper, context).contains(&order)
                && paper
                    .verify_in_part(charter, verifier)
                    .is_some_and(|it| it.is_current_for(order.payer, charter));
            if is_castable && !self.lost_numbers.bars(context, order.payer, &self.books) {
                tracing::info!(
                    payer = order.payer.0,
                    seq = order.seq,
                    "reporting a doubted vote that is lawful again"
                );
                self.locks.note_castable(*order);
            }
        }
    }

    /// Makes the promise that the opening asks for, and adds this seat's report to `reports`. Any that do not verify are
    /// discarded first. Says whether it reported: it does not while waking, nor at any number but the account's next.
    pub fn promise(
        &mut self,
        context: &mut Context,
        opening: Verified<&Opening>,
        reports: &mut Option<Reports>,
    ) -> bool {
        let Context { charter, verifier, .. } = *context;
        let Opening { payer, seq, round, opener, .. } = **opening;
        reports.take_if(|it| (it.payer, it.seq) != (payer, seq) || !it.are_genuine(charter, verifier));
        let report = if self.is_lying() {
            Some(Report { promised: round, vote: None, opener })
        } else if self.is_awake() && opening.is_current(charter) && charter.member(payer).ward == self.ward {
            let cause = self.deadlocked.get(&payer).filter(|(at, _)| *at == seq).map(|(_, cause)| *cause);
            self.locks.promise(&opening, cause, &self.books, charter, context.writes)
        } else {
            None
        };
        let Some(report) = report else { return false };
        reports.get_or_insert(Reports::none(payer, seq)).sign(self.seat, report, &self.secret, charter);
        true
    }
}
