//! The till's day, standing orders and the age of a balance. The wallet's methods of the same names say more.

use alloc::vec::Vec;

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_ledger::wallet::crossing::Shelved;
use harrow_ledger::wallet::standing::StandingOrder;
use harrow_mesh::Port;
use harrow_payments::wallet::Occasion;
use harrow_payments::wallet::{Calendar, PayError};

use super::Handset;
use crate::SaleTerms;
use crate::pairing::{DayBook, GivenBack, Run, SALES, Sale};

impl Handset {
    pub fn day_book(&mut self, member: MemberId, now: Time) -> Option<DayBook> {
        self.chassis.with_turn(now, |turn| self.wallet.day_book(turn, member))
    }

    pub fn keep_calendar(&mut self, calendar: &Calendar) {
        self.wallet.keep_calendar(calendar);
    }

    pub fn end_day(&mut self, member: MemberId, now: Time) {
        self.chassis.with_turn(now, |turn| self.wallet.end_day(turn, member));
    }

    pub fn open_sale(&mut self, now: Time, terms: SaleTerms) -> Option<Sale> {
        self.chassis.with_turn(now, |turn| self.wallet.open_sale(turn, terms))
    }

    /// Saves a sale, and forgets another, in one transaction with any text that has just been written about it.
    pub fn save_sale(&mut self, now: Time, sale: &Sale, dropped: Option<RequestId>) {
        self.wallet.note_sale(sale.seller, sale.number);
        self.chassis.with_turn(now, |turn| {
            SALES.put(turn.writes(), &sale.id, sale);
            dropped.iter().for_each(|id| SALES.remove(turn.writes(), id));
        });
    }

    pub fn note_backup(&mut self) {
        self.wallet.note_backup();
    }

    pub fn room_in_line(&self, member: MemberId) -> usize {
        self.wallet.room_in_line(member)
    }

    pub fn has_lost_past(&self, member: MemberId) -> bool {
        self.wallet.has_lost_past(member)
    }

    pub fn pay_shelved(&mut self, now: Time, request: RequestId, shelved: Shelved) -> Result<(), PayError> {
        self.chassis.with_turn(now, |turn| self.wallet.pay_shelved(turn, request, shelved))
    }

    /// Whether a market or a jam is on, anywhere in the valley.
    pub fn is_air_busy(&self, now: Time) -> bool {
        self.chassis.mesh.is_market_day(now) || self.chassis.mesh.is_jammed(now, Port::Ledger)
    }

    pub fn run_standing_order(&mut self, now: Time, order: &StandingOrder, occasion: Occasion) {
        self.chassis.with_turn(now, |turn| self.wallet.run_standing_order(turn, order, occasion));
    }

    pub fn outdate_images(&mut self, now: Time, payer: MemberId) {
        self.chassis.with_turn(now, |turn| self.wallet.outdate_images(turn, payer));
    }

    pub fn given_back(&self, member: MemberId) -> Vec<GivenBack> {
        self.wallet.given_back(member)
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
        let midnight = self.known_date(now).and_then(|date| self.wallet.midnight_before(date));
        if core::mem::replace(&mut self.midnight, midnight) != midnight {
            self.chassis.with_turn(now, |turn| self.wallet.handle_new_day(turn));
        }
    }
}
