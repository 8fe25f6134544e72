//! One order of a batch, from its number on.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Amount, Charter, MemberId};

use super::Columns;
use crate::papers::{Deed, Mark, Order, Reason};

/// Prices are mostly round, so an amount is written as digits times one of these, the commonest first. Beside each is
/// the order of its digits' code.
const SCALES: [(u64, u32); 3] = [(10, 6), (100, 3), (1, 9)];
const REASONS: [Reason; 3] = [Reason::Refused, Reason::Released, Reason::Fence];

impl Order {
    /// Whether it is an unmarked payment, as nearly all are.
    pub(super) fn is_plain(&self) -> bool {
        self.payment().is_some() && self.mark.is_none()
    }

    pub(in crate::papers) fn emit_after_payer(&self, to: &mut Writer, columns: Columns, charter: &Charter) {
        to.ladder(self.seq.into(), columns.seq);
        to.flag(self.all_receipted);
        if columns.has_rare {
            to.flag(self.is_plain());
        }
        if !self.is_plain() {
            to.flag(self.mark.is_some());
            if let Some(mark) = self.mark {
                to.flag(mark.is_guest);
                to.fixed(mark.random.into(), 32);
            }
            to.flag(self.payment().is_some());
        }
        match self.deed {
            Deed::Void(reason) => to.index(reason as usize, REASONS.len() + 1),
            Deed::Heed { amendment, limit } => {
                to.index(REASONS.len(), REASONS.len() + 1);
                to.number(amendment.into(), 4);
                to.number(limit.hundredths(), 12);
            }
            Deed::Pay { payee, amount } => {
                columns.emit_payee(to, payee, charter);
                emit_amount(to, amount);
            }
        }
    }

    pub(in crate::papers) fn parse_after_payer(
        from: &mut Reader,
        payer: MemberId,
        columns: Columns,
        charter: &Charter,
    ) -> Result<Self, Malformed> {
        let (seq, all_receipted) = (from.ladder(columns.seq)?, from.flag()?);
        let (mut mark, mut pays) = (None, true);
        if columns.has_rare && !from.flag()? {
            if from.flag()? {
                mark = Some(Mark { is_guest: from.flag()?, random: from.fixed(32)? as u32 });
            }
            pays = from.flag()?;
        }
        let deed = if pays {
            Deed::Pay { payee: columns.parse_payee(from, charter)?, amount: parse_amount(from)? }
        } else if let Some(&reason) = REASONS.get(from.index(REASONS.len() + 1)?) {
            Deed::Void(reason)
        } else {
            Deed::Heed { amendment: from.small(4)?, limit: from.small(12)? }
        };
        Ok(Self { payer, seq, deed, mark, all_receipted })
    }
}

fn emit_amount(to: &mut Writer, amount: Amount) {
    let amount = amount.hundredths();
    let place = if amount.is_multiple_of(100) {
        1
    } else if amount.is_multiple_of(10) {
        0
    } else {
        2
    };
    to.flag(place > 0);
    if place > 0 {
        to.flag(place > 1);
    }
    let (scale, order) = SCALES[place];
    to.ladder(amount / scale, order);
}

fn parse_amount(from: &mut Reader) -> Result<Amount, Malformed> {
    let (scale, order) = SCALES[if from.flag()? { 1 + usize::from(from.flag()?) } else { 0 }];
    from.ladder::<u64>(order)?.saturating_mul(scale).try_into().map_err(|_| Malformed)
}
