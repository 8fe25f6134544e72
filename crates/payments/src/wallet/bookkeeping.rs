//! What a member asks of the wallet about their till's day, their shelves, and the age of their balance.

use alloc::vec::Vec;

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_ledger::wallet::crossing::Shelved;

use super::pairing::{DayBook, GivenBack, Run};
use super::{Calendar, PayError, Purse, Wallet};
use crate::papers::SaleNumber;
use crate::turn::Turn;

impl Wallet {
    pub(super) fn purse_of(&self, member: MemberId) -> Option<&Purse> {
        self.purses.iter().find(|purse| purse.member == member)
    }

    pub(super) fn purse_of_mut(&mut self, member: MemberId) -> Option<&mut Purse> {
        self.purses.iter_mut().find(|purse| purse.member == member)
    }

    /// `None` for another handset's member.
    pub fn day_book(&mut self, turn: &mut Turn, member: MemberId) -> Option<DayBook> {
        self.purse_of_mut(member).map(|purse| purse.day_book(turn))
    }

    /// How many more of the member's payments can be keyed in before some have ended.
    pub fn room_in_line(&self, member: MemberId) -> usize {
        self.purse_of(member).map_or(0, Purse::room_in_line)
    }

    pub fn end_day(&mut self, turn: &mut Turn, member: MemberId) {
        self.purse_of_mut(member).into_iter().for_each(|purse| purse.end_day(turn));
        self.sign_owed_voids(turn);
    }

    fn sign_owed_voids(&mut self, turn: &mut Turn) {
        if self.purses.iter().any(|purse| purse.payer.owes_order()) {
            self.handle_timeout(turn);
        }
    }

    /// Says when the valley's dates begin, from now on.
    pub fn keep_calendar(&mut self, calendar: &Calendar) {
        self.purses.iter_mut().for_each(|purse| purse.calendar().clone_from(calendar));
    }

    /// By that calendar.
    pub fn midnight_before(&mut self, date: Time) -> Option<Time> {
        Some(self.purses.first_mut()?.calendar().midnight_before(date))
    }

    /// The date by radio has become another day's.
    pub fn handle_new_day(&mut self, turn: &mut Turn) {
        self.purses.iter_mut().for_each(|purse| purse.tend_day(turn));
        self.sign_owed_voids(turn);
    }

    /// A sale with this number has been saved, so a payment for it counts in the day whatever its stamp says.
    pub fn note_sale(&mut self, seller: MemberId, number: SaleNumber) {
        self.purse_of_mut(seller).into_iter().for_each(|purse| purse.note_sale(number));
    }

    /// A backup is being saved, so no release of what waits now is sure.
    pub fn note_backup(&mut self) {
        self.purses.iter_mut().for_each(|purse| purse.payer.note_backup());
    }

    /// Whether the member has made payments that neither this disk nor the witnesses can show.
    pub fn has_lost_past(&self, member: MemberId) -> bool {
        self.purse_of(member).is_some_and(|purse| purse.payer.has_lost_past())
    }

    /// Keys in a payment that was waiting on a shelf, as `request`. It is paid only if the history shows that it was not.
    pub fn pay_shelved(
        &mut self,
        turn: &mut Turn,
        request: RequestId,
        shelved: Shelved,
    ) -> Result<(), PayError> {
        if self.purses.iter().any(|purse| purse.payer.payments().get(request).is_some()) {
            return Err(PayError::NumberReused);
        } else if !turn.charter.is_member(shelved.purchase().payee) {
            return Err(PayError::UnknownPayee);
        }
        let purse = self.purse_of_mut(shelved.purchase().payer).ok_or(PayError::NotOurMember)?;
        if !purse.payer.has_passed(&shelved) {
            return Err(PayError::NotCaughtUp);
        }
        purse.tend_day(turn);
        purse.payer.key_in_shelved(&mut turn.context(), request, shelved);
        purse.release_doubtful_refunds(turn);
        self.handle_timeout(turn);
        Ok(())
    }

    /// The member's refunds, whichever device made them.
    pub fn given_back(&self, member: MemberId) -> Vec<GivenBack> {
        self.purse_of(member).map(Purse::given_back).unwrap_or_default()
    }

    pub fn run(&self, member: MemberId) -> Option<Run> {
        self.purse_of(member)
            .map(|it| Run { first_tick: it.till.first_tick(), started_at: it.till.started_at })
    }

    /// The balance has every payment that was final by this reading of the handset's clock. `None` while it is unchecked.
    pub fn balance_checked_at(&self, member: MemberId) -> Option<Time> {
        self.purse_of(member)?.checked_at().filter(|_| self.is_balance_checked(member))
    }

    /// Has the witnesses prove the balance afresh. It is unchecked while they are being asked.
    pub fn check_balance(&mut self, turn: &mut Turn, member: MemberId) {
        self.purse_of_mut(member).into_iter().for_each(|purse| purse.ask_recheck(turn.now));
        self.handle_timeout(turn);
    }

    /// See [`harrow_ledger::wallet::Payer::skip_claims`].
    #[cfg(feature = "lying")]
    pub fn skip_claims(&mut self) {
        self.purses.iter_mut().for_each(|purse| purse.payer.skip_claims());
    }

    /// Whether a check is under way, or waits for the air to be quiet.
    pub fn is_checking_balance(&self, member: MemberId) -> bool {
        self.purse_of(member).is_some_and(Purse::is_checking)
    }
}
