//! Finishing an order with no key. One that three witnesses report may have a certificate that its payee has lost.
//!
//! A witness reports to any peer that asks, which promises nothing. Once it has been shown an order under way, it promises
//! the ward's own round, or a later one that some key of the account has asked a peer for. The ballot needs no signature.

use alloc::vec::Vec;

use harrow_charter::signature::Signature;
use harrow_charter::{MemberId, QUORUM};

use super::{Paper, WitnessCore};
use crate::Context;
use crate::papers::{Batch, Grounds, Reports, Stamp, Submission};
use crate::proposal::{Proposal, finish};
use crate::rules::{LAST_ROUND, Report, Seq};

impl WitnessCore {
    /// Its signed report. There is none while it is waking or in doubt, nor at any number but the account's next.
    pub fn report(&self, context: &Context, payer: MemberId, seq: Seq) -> Option<Reports> {
        let report = if self.is_lying() {
            Report { promised: self.locks.round_to_finish_in(payer, &self.books).0, vote: None, opener: 0 }
        } else {
            self.locks.report(payer, &self.books).filter(|_| self.answers_for(context, payer, seq))?
        };
        let mut reports = Reports::none(payer, seq);
        reports.sign(self.seat, report, &self.secret, context.charter);
        Some(reports)
    }

    fn answers_for(&self, context: &Context, payer: MemberId, seq: Seq) -> bool {
        self.is_awake()
            && context.charter.member(payer).ward == self.ward
            && seq == self.books.account(payer).next
    }

    /// Promises the ward's round if these show an order under way, and says whether they do.
    pub fn hear_of_order_under_way(&mut self, context: &mut Context, reports: &Reports) -> bool {
        let Reports { payer, seq, .. } = *reports;
        let is_cause = self.answers_for(context, payer, seq)
            && reports.show_one_under_way(self.books.direct_round(payer, seq))
            && reports.are_genuine(context.charter, context.verifier);
        if is_cause {
            if self.under_way.insert(payer, seq) != Some(seq) {
                tracing::info!(payer = payer.0, seq, "an order is under way, and the ward will finish it");
            }
            self.locks.promise_wards_round(payer, &self.books, context.writes);
        }
        is_cause
    }

    /// Whether it has been shown that at the account's next number.
    pub fn knows_of_order_under_way(&self, payer: MemberId) -> bool {
        self.under_way.get(&payer) == Some(&self.books.account(payer).next)
    }

    /// Takes up the promise that a peer made on this paper, wherever it knows of an order under way. Returns those accounts.
    /// A key since moved will do, since the peer cannot take its promise back.
    pub fn follow_promise(&mut self, context: &mut Context, paper: &Paper) -> Vec<MemberId> {
        let Context { charter, verifier, .. } = *context;
        let mut payers = paper.payers();
        payers.retain(|&it| self.is_awake() && self.knows_of_order_under_way(it));
        if payers.is_empty() || !paper.was_genuine(self.ward, charter, verifier) {
            return Vec::new();
        }
        payers.retain(|&it| self.locks.follow_promise(it, paper, &self.books, charter, context.writes));
        payers
    }

    /// The ward's ballot on these genuine reports, if they justify one and five of their seats are free to back it.
    pub fn ballot_to_finish(&self, context: &Context, reports: &Reports) -> Option<Submission> {
        let Reports { payer, seq, .. } = *reports;
        let (round, _) = self.locks.round_to_finish_in(payer, &self.books);
        let free = reports.by_seat.values().filter(|it| it.promised <= round).count();
        if !self.answers_for(context, payer, seq) || round == LAST_ROUND || free < QUORUM {
            return None;
        }
        let vote = self.locks.report(payer, &self.books).and_then(|it| it.vote);
        let clearance = vote.and_then(|(round, _)| self.locks.paper_behind(payer, seq, round)?.clearance());
        let cleared = vote.filter(|(_, order)| clearance.as_ref().is_some_and(|it| it.clears(order)));
        let Proposal { value, cleared_in } =
            finish(round, self.books.direct_round(payer, seq), &reports.to_vec(), cleared.as_slice())?;
        Some(Submission {
            batch: Batch { ward: self.ward, stamp: Stamp::at(context.date), round, orders: [value].into() },
            signature: Signature::NONE,
            grounds: Some(Grounds { reports: reports.clone(), clearance: cleared_in.and(clearance) }.into()),
            prevotes: None,
        })
    }
}
