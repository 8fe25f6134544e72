//! One order of a batch, from its number on.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Amount, Charter, MemberId};

use super::Columns;
use crate::papers::{Deed, Mark, Order, PaidFor, Reason, SaleNumber, Wire};

/// Prices are mostly round, so an amount is written as digits times one of these, the commonest first. Beside each is
/// the order of its digits' code.
const SCALES: [(u64, u32); 3] = [(10, 6), (100, 3), (1, 9)];
const REASONS: [Reason; 3] = [Reason::Refused, Reason::Released, Reason::Fence];

/// The kinds of extended order.
const PAYS: u64 = 0;
const PAYS_TAGGED_SALE: u64 = 1;
const CLAIMS: u64 = 2;
const REFUNDS: u64 = 3;
const PAYS_NOTHING: u64 = 4;
/// Goes before the kind of a payment whose mark is derived.
const DERIVED: u64 = 5;
const PAYS_SALE: u64 = 6;
const LEASES: u64 = 7;

impl Order {
    /// Whether it is a payment with no optional field, as nearly all are.
    pub(super) fn is_plain(&self) -> bool {
        self.payment().is_some() && self.mark.is_none() && !self.is_extended()
    }

    pub(in crate::papers) fn emit_after_payer(&self, to: &mut Writer, columns: Columns, charter: &Charter) {
        to.ladder(self.seq.into(), columns.seq);
        to.flag(self.all_receipted);
        if columns.has_rare {
            to.flag(self.is_plain());
        }
        if self.is_extended() {
            self.emit_extension(to, charter);
        } else if !self.is_plain() {
            emit_mark(to, self.mark);
            to.flag(self.payment().is_some());
        }
        match self.deed {
            Deed::Claim => {}
            Deed::Lease(lease) => lease.emit(to, charter),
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

    /// It begins as would an unmarked payment that is not plain, which no release has written.
    fn emit_extension(&self, to: &mut Writer, charter: &Charter) {
        emit_mark(to, None);
        to.flag(true);
        to.number(self.round.into(), 0);
        emit_mark(to, self.mark);
        if self.names_its_request() {
            to.number(DERIVED, 0);
        }
        match (self.deed, self.paid_for) {
            (Deed::Pay { .. }, PaidFor::Anything) => to.number(PAYS, 0),
            (Deed::Pay { .. }, PaidFor::Sale(sale)) if sale.is_unique() => {
                to.number(PAYS_SALE, 0);
                sale.emit(to, charter);
            }
            (Deed::Pay { .. }, PaidFor::Sale(sale)) => {
                to.number(PAYS_TAGGED_SALE, 0);
                to.fixed(sale.0, u16::BITS);
            }
            (Deed::Pay { .. }, PaidFor::Refund(seq)) => {
                to.number(REFUNDS, 0);
                to.number(seq.into(), 5);
            }
            (Deed::Claim, _) => to.number(CLAIMS, 0),
            (Deed::Lease(_), _) => to.number(LEASES, 0),
            (Deed::Void(_) | Deed::Heed { .. }, _) => to.number(PAYS_NOTHING, 0),
        }
    }

    pub(in crate::papers) fn parse_after_payer(
        from: &mut Reader,
        payer: MemberId,
        columns: Columns,
        charter: &Charter,
    ) -> Result<Self, Malformed> {
        let (seq, all_receipted) = (from.ladder(columns.seq)?, from.flag()?);
        let (mut mark, mut round, mut kind) = (None, 0, PAYS);
        if columns.has_rare && !from.flag()? {
            mark = parse_mark(from, true)?;
            if !from.flag()? {
                kind = PAYS_NOTHING;
            } else if mark.is_none() {
                (round, mark, kind) = (from.small(0)?, parse_mark(from, false)?, from.number(0)?);
            }
        }
        if kind == DERIVED {
            kind = from.number(0)?;
            let pays = matches!(kind, PAYS | PAYS_TAGGED_SALE | PAYS_SALE | REFUNDS);
            mark.as_mut().filter(|_| pays).ok_or(Malformed)?.is_derived = true;
        }
        let paid_for = match kind {
            PAYS_TAGGED_SALE => PaidFor::Sale(SaleNumber(from.fixed(u16::BITS)?)),
            PAYS_SALE => match SaleNumber::parse(from, charter)? {
                sale if sale.is_unique() => PaidFor::Sale(sale),
                _ => return Err(Malformed),
            },
            REFUNDS => PaidFor::Refund(from.small(5)?),
            _ => PaidFor::Anything,
        };
        let deed = match kind {
            PAYS | PAYS_TAGGED_SALE | PAYS_SALE | REFUNDS => {
                Deed::Pay { payee: columns.parse_payee(from, charter)?, amount: parse_amount(from)? }
            }
            CLAIMS => Deed::Claim,
            LEASES => Deed::Lease(Wire::parse(from, charter)?),
            PAYS_NOTHING => match REASONS.get(from.index(REASONS.len() + 1)?) {
                Some(&reason) => Deed::Void(reason),
                None => Deed::Heed { amendment: from.small(4)?, limit: from.small(12)? },
            },
            _ => return Err(Malformed),
        };
        Ok(Self { payer, seq, deed, mark, all_receipted, round, paid_for })
    }
}

fn emit_mark(to: &mut Writer, mark: Option<Mark>) {
    to.flag(mark.is_some());
    if let Some(mark) = mark {
        to.flag(mark.is_guest);
        to.fixed(mark.random.into(), 32);
    }
}

fn parse_mark(from: &mut Reader, is_legacy: bool) -> Result<Option<Mark>, Malformed> {
    let is_marked = from.flag()?;
    is_marked
        .then(|| {
            Ok(Mark { is_guest: from.flag()?, random: from.fixed(32)? as u32, is_legacy, is_derived: false })
        })
        .transpose()
}

pub fn emit_amount(to: &mut Writer, amount: Amount) {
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

pub fn parse_amount(from: &mut Reader) -> Result<Amount, Malformed> {
    let (scale, order) = SCALES[if from.flag()? { 1 + usize::from(from.flag()?) } else { 0 }];
    from.ladder::<u64>(order)?.saturating_mul(scale).try_into().map_err(|_| Malformed)
}
