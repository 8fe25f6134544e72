//! A device that is blank or far behind skips numbers, since at 1% duty a walk over a hundred of them takes hours.
//!
//! A forgotten life, or another device with a copy of this disk, may have ended a pending request at any of them. So
//! **a request is carried past a number only if a statement shows that it was not ended there.** Either the statement
//! came before the request was keyed in, or its signers were given the request's mark, and stopped short of any order
//! that bears it. For the numbers that the books are closed on, see `closed.rs`.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::RequestId;
use harrow_charter::{Address, SEATS, Urgency};
use harrow_ledger::wallet::{Keyed, Resumption};
use rand::Rng;

use super::Purse;
use crate::message::{Message, Nonce};
use crate::papers::{Marks, Statement, Verified};
use crate::query::Query;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::PaidFor;

/// A device asks for a statement after so many unknown orders in a row, and skips no fewer. A short walk is better,
/// since it shows whom the forgotten payments went to, and so which takings can still be refunded.
const WALK_MAX: Seq = 6;

#[derive(Default)]
pub(super) struct ShortCut {
    walked: Seq,
    /// The challenge of the statement that is awaited, and the marks that it must cover.
    pub asked: Option<(u32, Marks, Query)>,
    /// The furthest that any statement has given since the start.
    furthest: Option<Resumption>,
    /// The furthest before which each request is known not to have been ended.
    cleared: BTreeMap<RequestId, Resumption>,
}

impl ShortCut {
    pub fn note_keyed_in(&mut self, request: RequestId) {
        self.cleared.extend(self.furthest.map(|furthest| (request, furthest)));
    }
}

impl Purse {
    /// Those in line, those whose lapse is not yet recorded, and those that are being traced.
    fn unended(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        let traced =
            self.traces.keys().filter_map(|&request| Some((request, self.payer.payments().get(request)?)));
        self.payer.payments().line().chain(self.payer.payments().lapsing()).chain(traced)
    }

    /// What the ward is to look for, in case a statement is asked for now.
    pub(super) fn marks_to_seek(&self) -> Marks {
        let may_skip = self.payer.is_blank() || self.short_cut.walked >= WALK_MAX;
        if may_skip {
            self.unended().flat_map(|(_, keyed)| keyed.marks()).collect()
        } else {
            Marks::default()
        }
    }

    pub(super) fn ask_where_to_resume(&mut self, turn: &mut Turn) {
        let first = (turn.dice.random(), self.marks_to_seek(), Query::at(turn.now));
        self.short_cut.asked.get_or_insert(first).2.hurry(turn.now);
    }

    pub(super) fn tend_resumption(&mut self, turn: &mut Turn) {
        let (ward, member, sought) = (self.ward, self.member, self.marks_to_seek());
        if let Some((challenge, first_sought, query)) = &mut self.short_cut.asked
            && let Some(attempt) = query.poll(turn)
        {
            let seat = turn.charter.ward(ward).seats[usize::from(attempt.number) % SEATS];
            let to = if attempt.number == 0 { Address::Ward(ward) } else { Address::Relay(seat) };
            let (challenge, sought) = (Nonce(*challenge), sought.with(*first_sought));
            turn.send(
                to,
                Urgency::Payment,
                &Message::AskStatement { ward, member, challenge, is_urgent: true, sought },
            );
        }
    }

    pub(super) fn hear_statement(&mut self, turn: &mut Turn, statement: &Statement) {
        let is_answer = |&(challenge, sought, _): &(u32, Marks, Query)| {
            challenge == statement.challenge && statement.sought.covers(sought) && statement.has_quorum()
        };
        if self.short_cut.asked.as_ref().is_some_and(is_answer)
            && let Some(statement) = statement.verify(turn.charter, turn.verifier)
        {
            self.short_cut.asked = None;
            self.resume_by(turn, statement);
        }
    }

    /// `None` until there is a statement for every request.
    fn resumption(&self) -> Option<Resumption> {
        let cleared = self.unended().map(|(request, _)| self.short_cut.cleared.get(&request).copied());
        cleared.chain([self.short_cut.furthest]).min().flatten()
    }

    /// A ward has answered, which matters here if it is the member's own.
    pub(super) fn resume_by(&mut self, turn: &mut Turn, statement: Verified<&Statement>) {
        let Some([closed, offered]) = self.payer.resumptions(statement, turn.charter) else { return };
        let cleared = self.unended().filter_map(|(request, keyed)| {
            let by_search = statement.sought.covers(Marks::from_iter(keyed.marks())).then_some(offered);
            Some((request, self.short_cut.cleared.get(&request).copied().max(by_search)?))
        });
        self.short_cut.cleared = Vec::from_iter(cleared).into_iter().collect();
        self.short_cut.furthest = self.short_cut.furthest.max(Some(offered));

        let is_closed_out = self.payer.account().next < closed.next();
        if is_closed_out {
            self.trace_line(turn, statement.figures.takeovers);
        }
        if is_closed_out && !self.payer.is_blank() {
            self.attempt = None;
            self.fence_at = self.fence_at.or((!self.is_guest).then_some(turn.now));
        }
        // One that is being traced may have had no mark, and then only a walk finds it. A blank device marks them all.
        let may_skip = self.payer.is_blank() || is_closed_out && self.traces.is_empty();
        if let Some(resumption) = self.resumption().filter(|_| may_skip) {
            self.skip_to(turn, resumption.max(closed));
        } else if is_closed_out {
            self.note_skipped_payments(turn, closed);
            self.payer.skip_closed(&mut turn.context(), closed);
        }
    }

    /// The open number has been settled.
    pub(super) fn count_step(&mut self, turn: &mut Turn) {
        let walked = if self.is_walking() { self.short_cut.walked.saturating_add(1) } else { 0 };
        self.short_cut.walked = walked;
        // It asks again if a request was keyed in while the question was on its way.
        if walked == WALK_MAX || walked > 0 && walked.is_multiple_of(WALK_MAX) && self.resumption().is_none()
        {
            self.ask_where_to_resume(turn);
        }
    }

    /// Only while nothing is signed, so that whatever this run has sent has lost its number.
    pub(super) fn take_short_cut(&mut self, turn: &mut Turn) {
        let is_worth_it = |to: &Resumption| to.next().saturating_sub(self.payer.account().next) >= WALK_MAX;
        let Some(resumption) = self.is_walking().then(|| self.resumption()).flatten().filter(is_worth_it)
        else {
            return;
        };
        // The ward cannot find an order with no mark. And only a walk shows a rival's takeover, or an earlier refund.
        let needs_walk = |keyed: &Keyed| {
            let is_refund = matches!(keyed.purchase.paid_for, PaidFor::Refund(_));
            keyed.binding.was_at_head()
                || !keyed.wants_release && (is_refund || self.fears_takeover(turn, keyed))
        };
        // One that is being traced is most likely among the first open numbers, if at any. Failing that its payee is asked.
        let has_searched = (self.short_cut.walked / WALK_MAX) as usize >= self.traces.len();
        if has_searched && !self.payer.payments().line().any(|(_, keyed)| needs_walk(keyed)) {
            self.payer.suspect_rival(&mut turn.context());
            self.skip_to(turn, resumption);
        }
    }

    fn skip_to(&mut self, turn: &mut Turn, to: Resumption) {
        self.note_skipped_payments(turn, to);
        self.payer.skip_to(&mut turn.context(), to);
    }

    fn note_skipped_payments(&mut self, turn: &mut Turn, until: Resumption) {
        if until.spent() > self.payer.account().spent {
            self.note_forgotten_payment(turn, None);
            self.note_spending_elsewhere(turn, false);
        }
    }
}
