//! Whether this handset holds its members' accounts.

use harrow_base::Time;
use harrow_charter::{MemberId, Tenancy};
use harrow_ledger::wallet::Delivery;

use super::{Purse, Wallet};
use crate::turn::Turn;

impl Wallet {
    pub fn tenancy(&self, member: MemberId) -> Tenancy {
        self.purse_of(member).map_or(Tenancy::StoodDown, |purse| purse.payer.tenancy())
    }

    /// The members whose accounts another handset has taken over from this one.
    pub fn stood_down(&self) -> impl Iterator<Item = MemberId> {
        self.purses.iter().filter(|purse| purse.payer.has_stood_down()).map(|purse| purse.member)
    }

    /// The members of whose accounts it has passed another handset's takeover, since this was last asked.
    pub fn take_other_takeovers(&mut self) -> impl Iterator<Item = MemberId> {
        self.purses.iter_mut().filter_map(|purse| purse.payer.take_other_takeover().then_some(purse.member))
    }

    /// The dates of the takeovers by which it has come to hold an account, or has stood down, since this was last asked.
    pub fn take_takeover_dates(&mut self) -> impl Iterator<Item = (MemberId, Time)> {
        self.purses.iter_mut().filter_map(|purse| Some((purse.member, purse.payer.take_takeover_date()?)))
    }

    /// The member wants this handset to hold the account again. Its held payments stay held.
    pub fn take_back(&mut self, turn: &mut Turn, member: MemberId) {
        self.with_purse(turn, member, |purse, turn| purse.payer.take_back(&mut turn.context()));
    }

    /// Someone says that a later handset holds the account. They may be lying, so the handset asks its witnesses.
    pub fn suspect_takeover(&mut self, turn: &mut Turn, member: MemberId) {
        self.with_purse(turn, member, |purse, turn| purse.suspect_takeover(turn.now));
    }

    /// Whether it is doing so now.
    pub fn is_following_up(&self, member: MemberId) -> bool {
        self.purse_of(member).is_some_and(Purse::is_following_up)
    }

    /// Whether it may have been replaced since then for all that it knows, and could [ask](Self::ask_if_replaced).
    pub fn lacks_word_since(&self, turn: &Turn, member: MemberId, since: Time) -> bool {
        self.purse_of(member).is_some_and(|purse| purse.lacks_word_since(turn, since))
    }

    pub fn ask_if_replaced(&mut self, turn: &mut Turn, member: MemberId) {
        self.with_purse(turn, member, |purse, turn| purse.ask_if_replaced(turn.now));
    }

    /// The member is looking at the balance, which lacks whatever a replacement has done.
    pub fn note_balance_shown(&mut self, turn: &mut Turn, member: MemberId) {
        self.with_purse(turn, member, |purse, turn| purse.note_balance_shown(turn));
    }

    /// The payees who have a payment of this handset's, and are not known to have its note. No other device has that.
    pub fn awaiting_notes(&self) -> impl Iterator<Item = MemberId> {
        let deliveries = self.purses.iter().flat_map(|purse| purse.payer.deliveries().iter());
        let has_note = |it: &&Delivery| it.link.as_ref().is_some_and(|(memo, _)| !memo.note.is_empty());
        deliveries.map(|(_, it)| it).filter(has_note).map(|it| it.payee)
    }

    fn with_purse(&mut self, turn: &mut Turn, member: MemberId, act: impl FnOnce(&mut Purse, &mut Turn)) {
        if let Some(purse) = self.purses.iter_mut().find(|purse| purse.member == member) {
            act(purse, turn);
            self.handle_timeout(turn);
        }
    }
}
