//! Signing a till's [lease](crate::wallet::Leases).

use harrow_charter::Amount;

use super::Payer;
use crate::papers::{Deed, Hour, Order, SaleNumber};
use crate::wallet::Context;

impl Payer {
    /// See [`Leases::take_number`](crate::wallet::Leases::take_number).
    pub fn take_sale_number(&mut self, cx: &mut Context, hour: Hour, price: Amount) -> Option<SaleNumber> {
        self.leases.take_number(cx.writes, hour, price)
    }

    pub fn wants_lease(&self) -> bool {
        self.is_holder() && self.leases.wanted(self.account.next).is_some()
    }

    /// Chooses the order for that lease, if the open number is free.
    pub fn sign_lease(&mut self, cx: &mut Context) -> Option<Order> {
        let order = self.sign_upkeep(cx, Deed::Lease(self.leases.wanted(self.account.next)?))?;
        self.leases.note_signed(order);
        Some(order)
    }
}
