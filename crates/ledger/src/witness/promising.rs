//! Answering the opening of a round: the gate, the promise and the signed report, in one call.

use harrow_charter::Charter;

use super::WitnessCore;
use crate::Context;
use crate::papers::{Opening, Reports, Verified};
use crate::rules::Report;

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
