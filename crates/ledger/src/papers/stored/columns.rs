//! How the orders of one batch write their numbers. A frame holds one batch, so each bit saved on an order is
//! some 4% more payments that a market can carry.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer, ladder_bits, number_bits};
use harrow_charter::{Charter, MemberId};

use crate::papers::{Order, listed};

const ORDER_BITS: u32 = 4;
/// In the place of the payees' Golomb order, this says that they are counted from some other member than the first.
const REBASED: u32 = 15;
const BASE_ORDER: u32 = 12;

/// The Golomb orders of each column.
#[derive(Clone, Copy)]
pub struct Columns {
    pub gap: u32,
    pub seq: u32,
    payee: u32,
    /// Payees are counted from this member on, and round again at the capacity. With several markets, counting from the first
    /// made batches a fifth smaller.
    base: u32,
    /// Whether any order is not a plain payment.
    pub has_rare: bool,
}

impl Columns {
    /// For an order that is in no batch.
    pub const ALONE: Self = Self { gap: 0, seq: 5, payee: 11, base: 0, has_rare: true };

    /// Those in which these orders, with these gaps between their payers, are shortest.
    pub fn fit(orders: &[Order], gaps: &[u64], charter: &Charter) -> Self {
        let seqs: Vec<_> = orders.iter().map(|order| order.seq.into()).collect();
        let payees: Vec<_> = orders.iter().filter_map(Order::payment).map(|(payee, _)| payee).collect();
        let from = |base| {
            let places: Vec<_> = payees.iter().map(|&payee| place(payee, base, charter)).collect();
            let (bits, order) = shortest(&places, number_bits);
            (
                bits + if base == 0 { 0 } else { ORDER_BITS + number_bits(base.into(), BASE_ORDER) },
                order,
                base,
            )
        };
        let (_, payee, base) = payees.iter().map(|payee| from(payee.0)).fold(from(0), Ord::min);
        let ((_, gap), (_, seq)) = (shortest(gaps, ladder_bits), shortest(&seqs, ladder_bits));
        Self { gap, seq, payee, base, has_rare: !orders.iter().all(Order::is_plain) }
    }

    pub fn emit_payee(self, to: &mut Writer, payee: MemberId, charter: &Charter) {
        to.number(place(payee, self.base, charter), self.payee);
    }

    pub fn parse_payee(self, from: &mut Reader, charter: &Charter) -> Result<MemberId, Malformed> {
        let capacity = charter.capacity().members;
        let payee = (self.base as usize + listed(from.small(self.payee)?, capacity)?) % capacity;
        listed(payee, charter.members.len()).map(MemberId::at)
    }

    pub fn emit(&self, to: &mut Writer) {
        to.flag(self.has_rare);
        to.fixed(self.gap.into(), ORDER_BITS);
        to.fixed(self.seq.into(), ORDER_BITS);
        if self.base != 0 {
            to.fixed(REBASED.into(), ORDER_BITS);
            to.number(self.base.into(), BASE_ORDER);
        }
        to.fixed(self.payee.into(), ORDER_BITS);
    }

    pub fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let order = |from: &mut Reader| from.fixed(ORDER_BITS).map(|order| order as u32);
        let has_rare = from.flag()?;
        let mut columns =
            Self { gap: order(from)?, seq: order(from)?, payee: order(from)?, base: 0, has_rare };
        if columns.payee == REBASED {
            columns.base = listed(from.small(BASE_ORDER)?, charter.members.len())? as u32;
            columns.payee = order(from)?;
        }
        Ok(columns)
    }
}

fn place(payee: MemberId, base: u32, charter: &Charter) -> u64 {
    let wrap = if payee.0 < base { charter.capacity().members as u64 } else { 0 };
    u64::from(payee.0) + wrap - u64::from(base)
}

/// The fewest bits that the column can take, and the Golomb order in which it does.
fn shortest(column: &[u64], length: fn(u64, u32) -> u32) -> (u32, u32) {
    let in_order = |order| (column.iter().map(|&value| length(value, order)).sum(), order);
    (1..REBASED).map(in_order).fold(in_order(0), Ord::min)
}
