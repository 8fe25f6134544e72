//! Passing numbers unseen, as a device must that is blank, far behind, or behind closed books.
//!
//! A request may have ended at a number that is skipped. The caller searches for it, by statements and by asking its payee,
//! and is trusted for that: to [set it aside](Payer::set_aside) before it skips, and to [bring it back](Payer::rejoin) only
//! if it was not paid. Whatever the caller says, a request that has ended stays ended.

use harrow_base::RequestId;
use harrow_charter::Charter;

use super::{Account, Payer};
use crate::papers::{Certificate, Statement, Verified};
use crate::rules::Seq;
use crate::wallet::{Context, Epoch, Keyed, Stage};

/// A number to go on from, and all that was paid before it, as five witnesses have stated them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Resumption {
    next: Seq,
    spent: i128,
}

impl Resumption {
    pub fn next(self) -> Seq {
        self.next
    }

    pub fn spent(self) -> i128 {
        self.spent
    }
}

impl Payer {
    /// By a statement of the member's own ward: where its closed books end, and where it offers to resume.
    pub fn resumptions(&self, statement: Verified<&Statement>, charter: &Charter) -> Option<[Resumption; 2]> {
        let is_own = (statement.member, statement.ward) == (self.member, charter.member(self.member).ward);
        let figures = statement.figures;
        (is_own && statement.has_quorum()).then(|| {
            [figures.closed, (figures.resume_at, figures.spent)]
                .map(|(next, spent)| Resumption { next, spent })
        })
    }

    /// Goes on from there, or from the open number if that is later. What was signed has lost its number.
    pub fn skip_to(&mut self, cx: &mut Context, to: Resumption) {
        let (next, spent) = (to.next, to.spent).max((self.account.next, self.account.spent));
        if next > self.account.next || self.account.signed.is_none() {
            (self.is_blank, self.held) = (false, None);
            let epoch = if next > self.account.next { Epoch::Unknown } else { self.account.epoch };
            self.move_on(
                cx,
                Account {
                    next,
                    spent,
                    last_was_foreign: true,
                    must_read_first: true,
                    epoch,
                    ..Account::default()
                },
            );
        }
    }

    /// The same, for a device that is to stay blank if it is, until it knows where to resume.
    pub fn skip_closed(&mut self, cx: &mut Context, to: Resumption) {
        let is_blank = self.is_blank;
        self.skip_to(cx, to);
        self.is_blank = is_blank;
    }

    /// Takes a request out of the line, since it may have ended at a number that was skipped.
    pub fn set_aside(&mut self, cx: &mut Context, request: RequestId) {
        self.move_unended(cx, request, Stage::Lapsed);
    }

    /// Puts it back, at the end.
    pub fn rejoin(&mut self, cx: &mut Context, request: RequestId) {
        self.move_unended(cx, request, Stage::InLine);
    }

    /// Its payee says that it was not paid, and nothing bears that out.
    pub fn note_unpaid(&mut self, cx: &mut Context, request: RequestId) {
        self.move_unended(cx, request, Stage::LapsedUnpaid);
    }

    pub(super) fn move_unended(&mut self, cx: &mut Context, request: RequestId, stage: Stage) {
        if self.payments.get(request).is_some_and(Keyed::is_open) {
            self.payments.move_to(cx, request, stage);
        }
    }

    /// Ends a request by the certified order at this place, whose number the device has passed.
    pub fn end_skipped(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        certificate: Verified<&Certificate>,
        place: usize,
    ) {
        let Some((_, &order)) = certificate.certified().find(|(at, _)| *at == place) else { return };
        let is_passed = order.payer == self.member && order.seq < self.account.next;
        if is_passed && self.payments.get(request).is_some_and(|it| it.is_open() && it.fits(&order)) {
            self.conclude(cx, Some(request), order, &certificate);
        }
    }
}
