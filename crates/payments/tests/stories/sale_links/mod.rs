//! A payer ties an order to a sale, and the till learns of it whatever is lost on the way.

mod cheats;
mod dead_chains;
mod delivery;
mod leases;
mod two_tills;

use harrow_base::RequestId;
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Deed, Memo, Order, SaleLink, SaleNumber};
use harrow_payments::message::Message;
use harrow_payments::wallet::{Origin, PaidFor, SaleOpening, Tick};

use crate::exchange::*;

/// What a link names that its payer made for a sale which the order does not bear.
const NO_SALE: u64 = u64::MAX;

fn anns_order(seq: u32) -> Order {
    let deed = Deed::Pay { payee: VENDOR, amount: amount(450) };
    Order::plain(ANN, seq, deed)
}

fn memo(sale: u64, note: &str) -> Memo {
    Memo { paid_for: PaidFor::Sale(SaleNumber(sale)), note: note.into() }
}

fn buy(exchange: &mut Exchange, device: Address, sale: u64) -> RequestId {
    exchange.key_in(device, purchase(ANN, VENDOR, 450, PaidFor::Sale(SaleNumber(sale)))).unwrap()
}

/// Ann's handset says what it likes.
fn tell(exchange: &mut Exchange, order: Order, sale: u64) {
    let link = SaleLink::make(&order, &memo(sale, ""), &secret(ANN), &exchange.charter).unwrap();
    exchange.say(handset(ANN), handset(VENDOR), Message::Link { order, link, wants_receipt: false });
    exchange.wait_s(1);
}

/// Of each link at the vendor's till: the order's number, the sale, and whether the order is certified.
fn links(exchange: &mut Exchange) -> Vec<(u32, u64, bool)> {
    let linked = exchange.wallet(VENDOR).linked_orders(VENDOR).into_iter();
    linked
        .map(|it| (it.order.seq, it.sale().map_or(NO_SALE, |sale| sale.0), it.certified.is_some()))
        .collect()
}

/// As an earlier release opened it, with a number that asks for no tag.
fn open_untagged_sale(exchange: &mut Exchange, number: u64) -> (SaleOpening, SaleNumber) {
    let origin = Origin::Untagged { proven_until: Tick(u64::MAX), may_be_paid: false };
    (SaleOpening { origin, ..exchange.open_sale(VENDOR).0 }, SaleNumber(number))
}

fn open_four_sales(exchange: &mut Exchange, is_tagged: bool) -> [(SaleOpening, SaleNumber); 4] {
    [1, 2, 3, 4].map(|number| {
        if is_tagged { exchange.open_sale(VENDOR) } else { open_untagged_sale(exchange, number) }
    })
}

/// A busy till is in a crowd.
fn open_sale_among(exchange: &mut Exchange, seller: MemberId, is_busy: bool) -> (SaleOpening, SaleNumber) {
    exchange.market = is_busy.then_some(0.0);
    let sale = exchange.open_sale(seller);
    exchange.market = None;
    sale
}
