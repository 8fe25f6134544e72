//! Getting a relay's word on the terms, for which the ledger holds a refusal back, and acting on the steward's amendments.

use harrow_base::Time;

use super::attempt::Attempt;
use super::bustle::Bustle;
use super::checker::Demand;
use super::purse::Purse;
use super::{Purchase, Wallet};
use crate::message::Try;
use crate::turn::Turn;

impl Bustle {
    /// A few frames can sound like a crowd, as when the relays of a quiet market restart. Full batches do not.
    pub(super) fn is_at_busy_market(&self, turn: &Turn) -> bool {
        self.is_thronged(turn) && turn.carrier.is_in_crowd() && !turn.are_relays_idle()
    }
}

impl Wallet {
    pub fn is_at_busy_market(&self, turn: &Turn) -> bool {
        self.bustle.is_at_busy_market(turn)
    }

    /// A purchase that [may be refused](Self::may_refuse) is about to be keyed in.
    pub fn announce(&mut self, turn: &mut Turn, purchase: &Purchase) {
        for purse in self.purses.iter_mut().filter(|it| it.member == purchase.payer) {
            purse.announce(turn, purchase, &self.bustle);
        }
    }

    /// Whether the witnesses have been asked about that purchase, and have yet to answer.
    pub fn awaits_witnesses(&mut self, turn: &mut Turn, purchase: &Purchase) -> bool {
        let mut own = self.purses.iter_mut().filter(|it| it.member == purchase.payer);
        own.any(|purse| purse.awaits_witnesses(turn, purchase, &self.bustle))
    }

    /// Asks each member's witnesses once for their views, which give their editions.
    pub fn ask_for_editions(&mut self, turn: &mut Turn, attempt: Try) {
        self.purses.iter_mut().for_each(|it| it.till.ask_for_views(turn, Demand::Any, None, attempt));
    }

    /// When five witnesses of a member were last asked, and knew of no amendment beyond this edition.
    pub fn level_at(&self, edition: u32) -> Option<Time> {
        self.purses.iter().filter_map(|it| it.till.checker.views.level_at(edition)).max()
    }

    /// Whether a relay is to be asked for amendments afresh, since a request would be refused.
    pub fn take_question_of_terms(&mut self) -> bool {
        let mut is_wanted = false;
        for Purse { payer, .. } in &mut self.purses {
            let (count, inquiry) = (payer.payments().count(), &mut payer.inquiry);
            if inquiry.wanted > inquiry.asked.max(inquiry.answered) {
                (inquiry.asked, is_wanted) = (inquiry.wanted.max(count), true);
            }
        }
        is_wanted
    }

    /// Whether that question has yet to be answered.
    pub fn awaits_terms(&self) -> bool {
        self.purses.iter().any(|purse| purse.payer.inquiry.answered < purse.payer.inquiry.asked)
    }

    /// For the steward's handset, which can be hours ahead of its own witnesses: the first amendment that they lack.
    pub fn note_ward_lacks(&mut self, turn: &mut Turn, first: Option<u32>) {
        let mut is_news = false;
        for purse in &mut self.purses {
            is_news |= core::mem::replace(&mut purse.payer.inquiry.ward_lacks, first) != first;
        }
        if is_news {
            self.handle_timeout(turn);
        }
    }

    /// A relay has answered it, and the charter has all the amendments that the relay has.
    pub fn confirm_terms(&mut self, turn: &mut Turn) {
        for inquiry in self.purses.iter_mut().map(|purse| &mut purse.payer.inquiry) {
            inquiry.answered = inquiry.answered.max(inquiry.asked);
        }
        self.handle_timeout(turn);
    }
}

impl Purse {
    /// Payers give up on a member who has left, so one who is brought back may lack a certificate that nobody will show.
    /// A start needs no such rule, since every balance is checked after one.
    pub(super) fn review_return(&mut self, turn: &mut Turn) {
        let returned_by = turn.charter.returns().remove(&self.member);
        if core::mem::replace(&mut self.returned_by, returned_by) != returned_by && !self.is_guest {
            self.till.doubt(turn.now);
        }
    }

    /// Whether a lowered limit is to be made binding, and the ward has seen that the balance is within it.
    pub(super) fn can_heed(&mut self, turn: &mut Turn) -> bool {
        let from_takings = -self.credit_left(turn);
        self.payer.limit_to_heed(turn.charter).is_some()
            && from_takings <= self.till.at_least()
            && self.evidence.prove(turn, &mut self.till, self.ward, from_takings)
    }

    /// For a signed payment that the terms have since barred, or left uncovered.
    pub(super) fn refuse_if_curbed(&mut self, turn: &mut Turn) {
        let Some((payee, amount)) = self.payer.account().signed.and_then(|order| order.payment()) else {
            return;
        };
        let from_takings = i128::from(amount) - self.credit_left(turn);
        let is_covered = from_takings <= 0 || from_takings <= self.till.at_least();
        if is_covered && !turn.charter.bars(self.member, payee)
            || self.payer.wish() != self.payer.account().signed
        {
            return;
        }
        if !self.is_surely_refused(turn, payee, amount.into()) {
            self.till.hurry_check(turn.now);
        } else if self.payer.refuse_if_curbed(self.till.bounds(), turn.charter) {
            self.attempt = Some(Attempt::new(turn.now));
            // A life that an old disk has forgotten may have refused it already, for another reason.
            if let Some((request, _)) = self.payer.payments().first_in_line().filter(|_| self.is_current()) {
                self.note_obstacle(turn, request, 0);
            }
        }
    }
}
