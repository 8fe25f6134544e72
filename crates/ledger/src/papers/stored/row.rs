//! An order in a row of a node's disk. One that is not extended has the bytes that every release has written.

use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use crate::papers::{Deed, Mark, Order, PaidFor};
use crate::rules::{Round, Seq};

#[derive(Serialize, Deserialize)]
pub struct OrderRow {
    payer: MemberId,
    seq: Seq,
    deed: Deed,
    options: Options,
    all_receipted: bool,
}

/// A mark's random number, and whether it is a guest's.
type MarkRow = (u32, bool);

/// The first two variants are written as an `Option` is.
#[derive(Serialize, Deserialize)]
enum Options {
    None,
    LegacyMark(MarkRow),
    Extended(Option<MarkRow>, Round, PaidFor),
    DerivedMark(MarkRow, Round, PaidFor),
}

impl From<Order> for OrderRow {
    fn from(order @ Order { payer, seq, deed, mark, all_receipted, round, paid_for }: Order) -> Self {
        let mark = mark.map(|it| (it.random, it.is_guest));
        let options = match mark {
            Some(mark) if order.names_its_request() => Options::DerivedMark(mark, round, paid_for),
            _ if order.is_extended() => Options::Extended(mark, round, paid_for),
            _ => mark.map_or(Options::None, Options::LegacyMark),
        };
        Self { payer, seq, deed, options, all_receipted }
    }
}

impl From<OrderRow> for Order {
    fn from(OrderRow { payer, seq, deed, options, all_receipted }: OrderRow) -> Self {
        let is_legacy = matches!(options, Options::LegacyMark(_));
        let is_derived = matches!(options, Options::DerivedMark(..));
        let (mark, round, paid_for) = match options {
            Options::None => (None, 0, PaidFor::Anything),
            Options::LegacyMark(mark) => (Some(mark), 0, PaidFor::Anything),
            Options::Extended(mark, round, paid_for) => (mark, round, paid_for),
            Options::DerivedMark(mark, round, paid_for) => (Some(mark), round, paid_for),
        };
        let mark = mark.map(|(random, is_guest)| Mark { random, is_guest, is_legacy, is_derived });
        Self { payer, seq, deed, mark, all_receipted, round, paid_for }
    }
}
