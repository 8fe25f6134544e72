//! What the steward's word means to a member's own device. `witness/terms.rs` has the reasons.
//!
//! A refusal is final, and the device may have missed a higher limit, a thaw or a member's return. So it refuses a request
//! only once a relay has said, since that request was made, that it lacks no amendment. Until then the request is pending.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Amount, MemberId};

use super::Wallet;
use super::attempt::Attempt;
use super::purse::Purse;
use crate::papers::{Deed, Order};
use crate::turn::Turn;

/// The last amendment that each account was seen to heed, and its limit.
const HEEDED: Table<MemberId, (u32, Amount)> = Table::new(0x2f);

pub fn load_heeded(member: MemberId, disk: &Disk) -> Result<Option<(u32, Amount)>, Damaged> {
    Ok(HEEDED.load::<Vec<_>>(disk)?.into_iter().find(|(of, _)| *of == member).map(|(_, heeded)| heeded))
}

/// Each field is a count of requests, in the order in which they were keyed in.
#[derive(Default)]
pub struct Inquiry {
    /// The last of these would be refused.
    wanted: usize,
    /// These were made before a relay was last asked,
    asked: usize,
    /// and these before it was asked and answered.
    answered: usize,
}

impl Inquiry {
    /// Whether the request at this place waits for the answer.
    pub fn holds_up(&self, place: usize) -> bool {
        (self.answered..self.wanted).contains(&place)
    }

    pub fn want(&mut self, place: usize) {
        self.wanted = self.wanted.max(place + 1);
    }

    pub fn vouch_for(&mut self, place: usize) {
        self.answered = self.answered.max(place + 1);
    }
}

impl Wallet {
    /// A few frames can sound like a crowd, as when the relays of a quiet market restart. Full batches do not.
    pub fn is_at_busy_market(&self, turn: &Turn) -> bool {
        self.bustle.is_thronged(turn) && turn.carrier.is_in_crowd() && !turn.are_relays_idle()
    }

    /// Whether a refusal waits for a relay's word, asked for or not.
    pub fn wants_terms(&self) -> bool {
        self.purses.iter().any(|purse| purse.inquiry.answered < purse.inquiry.wanted)
    }

    /// Whether a relay is to be asked for amendments afresh, since a request would be refused.
    pub fn take_question_of_terms(&mut self) -> bool {
        let mut is_wanted = false;
        for Purse { inquiry, payments, .. } in &mut self.purses {
            if inquiry.wanted > inquiry.asked.max(inquiry.answered) {
                (inquiry.asked, is_wanted) = (inquiry.wanted.max(payments.count()), true);
            }
        }
        is_wanted
    }

    /// Whether that question has yet to be answered.
    pub fn awaits_terms(&self) -> bool {
        self.purses.iter().any(|purse| purse.inquiry.answered < purse.inquiry.asked)
    }

    /// A relay has answered it, and the charter has all the amendments that the relay has.
    pub fn confirm_terms(&mut self, turn: &mut Turn) {
        for Purse { inquiry, .. } in &mut self.purses {
            inquiry.answered = inquiry.answered.max(inquiry.asked);
        }
        self.handle_timeout(turn);
    }
}

impl Purse {
    /// Whether the request at this place may be refused by this charter. No amendment brings a retired key back.
    pub(super) fn knows_terms_for(&self, turn: &Turn, place: usize) -> bool {
        turn.charter.steward().is_none() || self.is_retired || place < self.inquiry.answered
    }

    /// The same, and if not it has a relay asked.
    pub(super) fn seek_terms_for(&mut self, turn: &Turn, place: usize) -> bool {
        let is_known = self.knows_terms_for(turn, place);
        if !is_known {
            self.inquiry.want(place);
        }
        is_known
    }

    /// Payers give up on a member who has left, so one who is brought back may lack a certificate that nobody will show.
    /// A start needs no such rule, since every balance is checked after one.
    pub(super) fn review_return(&mut self, turn: &mut Turn) {
        let returned_by = turn.charter.returns().remove(&self.member);
        if core::mem::replace(&mut self.returned_by, returned_by) != returned_by && !self.is_guest {
            self.till.forget_ceilings();
            self.till.prove_all(turn);
        }
    }

    /// The deed that makes a lowered limit binding, once the balance is within it.
    pub(super) fn deed_to_heed(&mut self, turn: &mut Turn) -> Option<Deed> {
        let &(amendment, limit) = turn.charter.limits(self.member).last()?;
        let from_takings = -self.credit_left(turn);
        let is_ripe = !self.is_guest
            && turn.charter.binding_limit(self.member, self.heeded) > limit
            && self.heeded.is_none_or(|(heeded, _)| heeded < amendment)
            && from_takings <= self.till.at_least()
            && self.evidence.prove(turn, &mut self.till, self.ward, from_takings);
        is_ripe.then_some(Deed::Heed { amendment, limit })
    }

    pub(super) fn note_heeded(&mut self, turn: &mut Turn, order: &Order) {
        if let Some(heeded) = order.heeded().filter(|&heeded| Some(heeded) > self.heeded) {
            self.heeded = Some(heeded);
            HEEDED.put(turn.writes(), &self.member, &heeded);
        }
    }

    /// How much more than the charter's limit asks the witnesses must see, to vote for this order.
    pub(super) fn cost_of(&self, turn: &Turn, order: Order) -> i128 {
        match order.deed {
            Deed::Heed { limit, .. } => {
                i128::from(turn.charter.member(self.member).credit_limit) - i128::from(limit)
            }
            _ => order.amount(),
        }
    }

    /// A desk can take back an amendment that never left it, and no witness would vote to heed that one. The deed moves
    /// nothing, is never chained and is marked, so another order may take its place. Only at a start.
    pub(super) fn drop_baseless_heed(&mut self, turn: &Turn) {
        let limits = turn.charter.limits(self.member);
        self.account.signed.take_if(|order| order.heeded().is_some_and(|it| !limits.contains(&it)));
    }

    /// A payment that was signed before a curb was heard of, or under a higher limit that has been taken back, is refused
    /// if the witnesses still allow that.
    pub(super) fn refuse_if_curbed(&mut self, turn: &mut Turn) {
        let Some((payee, amount)) = self.account.signed.and_then(|order| order.payment()) else { return };
        let from_takings = i128::from(amount) - self.credit_left(turn);
        let is_covered = from_takings <= 0 || from_takings <= self.till.at_least();
        if is_covered && !turn.charter.bars(self.member, payee) || self.wish() != self.account.signed {
            return;
        }
        let place = self.payments.first_in_line().map(|(_, keyed)| keyed.place);
        if !self.is_surely_refused(turn, payee, amount.into()) {
            self.till.hurry_uncertain(turn);
        } else if place.is_none_or(|place| self.seek_terms_for(turn, place)) {
            self.curbed_at = Some(self.account.next);
            self.attempt = Some(Attempt::unlocking(turn.now));
        }
    }
}
