//! A batch on the air. A frame holds one batch, so each bit saved on an order is 2% more payments that a market can carry.
//!
//! It has the stored form's heading and columns, with a short form for each common kind of entry. The sales' numbers follow:
//! see `sales_wire.rs`.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Amount, Charter, MemberId};

use super::stored::{self, Columns};
use super::{Batch, Deed, Mark, Order, PaidFor, Wire, sales_wire};

/// How an entry is written, once it is without its sale's number.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    /// A payment with no optional field.
    Plain,
    /// The same behind another order of its payer, from which its number follows.
    Chained,
    /// A payment with only a round.
    FirstOfEpoch,
    /// By the member's own handset.
    Claim,
    AsStored,
}

impl Form {
    /// The commonest first, since each takes one bit more.
    const ALL: [Self; 5] = [Self::Plain, Self::Chained, Self::FirstOfEpoch, Self::Claim, Self::AsStored];

    fn of(order: &Order, before: Option<&Order>) -> Self {
        let is_chained = !order.all_receipted && before.is_some_and(|before| order.follows(before));
        match (order.deed, order.mark, order.round) {
            _ if order.paid_for != PaidFor::Anything => Self::AsStored,
            (Deed::Pay { .. }, None, 0) if is_chained => Self::Chained,
            (Deed::Pay { .. }, None, 0) => Self::Plain,
            (Deed::Pay { .. }, None, _) => Self::FirstOfEpoch,
            (Deed::Claim, Some(mark), 1..) if mark == Mark::new(mark.random) => Self::Claim,
            _ => Self::AsStored,
        }
    }

    fn emit(self, order: &Order, gap: u64, columns: Columns, to: &mut Writer, charter: &Charter) {
        if columns.has_rare {
            to.ladder(self as u64, 0);
        }
        if self != Self::Chained {
            to.ladder(gap, columns.gap);
            if self == Self::AsStored {
                return order.emit_after_payer(to, columns, charter);
            }
            to.ladder(order.seq.into(), columns.seq);
            to.flag(order.all_receipted);
        }
        if order.round > 0 {
            to.number(u64::from(order.round) - 1, 0);
        }
        order.mark.inspect(|mark| to.fixed(mark.random.into(), u32::BITS));
        if let Some((payee, amount)) = order.payment() {
            columns.emit_payee(to, payee, charter);
            stored::emit_amount(to, amount);
        }
    }
}

fn parse_order(
    from: &mut Reader,
    members: &mut &[MemberId],
    columns: Columns,
    before: Option<&Order>,
    charter: &Charter,
) -> Result<Order, Malformed> {
    let place: usize = if columns.has_rare { from.ladder(0)? } else { 0 };
    let form = *Form::ALL.get(place).ok_or(Malformed)?;
    let (payer, seq, all_receipted) = if form == Form::Chained {
        let before = before.ok_or(Malformed)?;
        (before.payer, before.seq.checked_add(1).ok_or(Malformed)?, false)
    } else {
        let payer = stored::parse_payer(from, members, columns)?;
        if form == Form::AsStored {
            return Order::parse_after_payer(from, payer, columns, charter);
        }
        (payer, from.ladder(columns.seq)?, from.flag()?)
    };
    let round = if matches!(form, Form::FirstOfEpoch | Form::Claim) { from.number(0)? + 1 } else { 0 };
    let round = round.try_into().map_err(|_| Malformed)?;
    let (mark, deed) = match form {
        Form::Claim => (Some(Mark::new(from.fixed(u32::BITS)? as u32)), Deed::Claim),
        _ => (
            None,
            Deed::Pay { payee: columns.parse_payee(from, charter)?, amount: stored::parse_amount(from)? },
        ),
    };
    Ok(Order { mark, all_receipted, round, ..Order::plain(payer, seq, deed) })
}

impl Wire for Batch {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let mut bare = self.clone();
        let sales = Vec::from_iter(bare.orders.iter_mut().filter_map(|order| {
            let sale = order.paid_for.sale().filter(|sale| sale.is_unique());
            order.paid_for = sale.map_or(order.paid_for, |_| PaidFor::Anything);
            Some((unnamed_sum(order)?, sale))
        }));
        let forms = bare.orders.iter().enumerate().map(|(place, order)| Form::of(order, bare.before(place)));
        let entries = Vec::from_iter(forms.zip(stored::gaps(&bare, charter)));
        let gaps = Vec::from_iter(entries.iter().filter(|(form, _)| *form != Form::Chained).map(|it| it.1));
        let mut columns = Columns::fit(&bare.orders, &gaps, charter);
        columns.has_rare = entries.iter().any(|(form, _)| *form != Form::Plain);
        stored::emit_heading(&bare, columns, to);
        for (order, (form, gap)) in bare.orders.iter().zip(entries) {
            form.emit(order, gap, columns, to, charter);
        }
        sales_wire::emit(&sales, self.stamp, to);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let mut batch = stored::parse_batch_with(from, charter, |from, members, columns, before| {
            parse_order(from, members, columns, before, charter)
        })?;
        let unnamed = batch.orders.iter_mut().filter_map(|order| Some((unnamed_sum(order)?, order)));
        let (sums, orders): (Vec<_>, Vec<_>) = unnamed.unzip();
        for (order, sale) in orders.into_iter().zip(sales_wire::parse(&sums, batch.stamp, from)?) {
            order.paid_for = sale.map_or(PaidFor::Anything, PaidFor::Sale);
        }
        Ok(batch)
    }
}

/// That of a payment which does not say what it is for.
fn unnamed_sum(order: &Order) -> Option<Amount> {
    order.payment().filter(|_| order.paid_for == PaidFor::Anything).map(|(_, sum)| sum)
}
