//! The till's day and the age of a balance. The wallet's methods of the same names say more.

use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_payments::wallet::midnight_before;

use super::Handset;
use crate::Day;
use crate::pairing::Run;

impl Handset {
    pub fn day(&mut self, member: MemberId, now: Time) -> Option<Day> {
        self.chassis.with_turn(now, |turn| self.wallet.day(turn, member))
    }

    pub fn end_day(&mut self, member: MemberId, now: Time) {
        self.chassis.with_turn(now, |turn| self.wallet.end_day(turn, member));
    }

    pub fn may_be_incomplete(&self, member: MemberId, day: Day) -> bool {
        self.wallet.may_be_incomplete(member, day)
    }

    pub fn run(&self, member: MemberId) -> Option<Run> {
        self.wallet.run(member)
    }

    pub fn balance_checked_at(&self, member: MemberId) -> Option<Time> {
        self.wallet.balance_checked_at(member)
    }

    pub fn check_balance(&mut self, member: MemberId, now: Time) {
        self.chassis.with_turn(now, |turn| self.wallet.check_balance(turn, member));
    }

    pub fn is_checking_balance(&self, member: MemberId) -> bool {
        self.wallet.is_checking_balance(member)
    }

    pub(super) fn heed_day(&mut self, now: Time) {
        let midnight = self.known_date(now).map(midnight_before);
        if core::mem::replace(&mut self.midnight, midnight) != midnight {
            self.chassis.with_turn(now, |turn| self.wallet.handle_new_day(turn));
        }
    }
}
