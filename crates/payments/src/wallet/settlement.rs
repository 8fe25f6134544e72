//! Whether a sale's parts have made up its price, and which of their refunds are owed again.
//!
//! A part that is refunded before the price is made up counts for nothing. A refund after that is a return of goods, and
//! leaves nothing owing. The till's ticks order what one disk has seen happen. What it has fetched since comes in any order,
//! so the certificates' stamps order that.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Amount, MemberId};
use harrow_ledger::wallet::{Held, Tick};

use super::pairing::{GivenBack, Paid};
use crate::papers::{DAY, Stamp};

/// Whether a taking's stamp is only the earliest that it can have been made, on that day.
pub type IsRough<'a> = &'a dyn Fn(&Held) -> bool;

/// A payment that was made for a sale.
pub(super) struct Part<'a> {
    pub held: &'a Held,
    /// When the till could tie it to the sale.
    pub tied: Tick,
    /// Those that have moved money, or still may.
    pub refunds: &'a [&'a GivenBack],
}

impl Part<'_> {
    /// Whether it was paid after this refund, of another part, was asked for. A rough stamp counts as late as it can be.
    fn follows(&self, GivenBack { entry, ticks, asked_on, .. }: &GivenBack, is_rough: IsRough) -> bool {
        let Held { taking, stamp, received_on, is_recovered, .. } = self.held;
        let made_on = match is_recovered {
            true if is_rough(self.held) => Time::from_secs(stamp.day() * DAY.as_secs()) + DAY,
            true => stamp.time(),
            false => Time::NEVER,
        };
        let paid_on = made_on.min(*received_on);
        let by_dates = |refunded_on: Time| refunded_on + Stamp::UNIT <= paid_on;
        // An earlier release's merge of two disks can leave several events at one tick.
        let by_ticks = ticks.asked < self.tied
            || ticks.asked == self.tied && ticks.moved.is_some_and(|(_, date)| date < *received_on);
        (entry.customer, entry.seq) != (taking.payer, taking.seq)
            && match ticks.made_on {
                Some(made_on) => by_dates(made_on) || by_ticks && !is_recovered,
                None => by_ticks && (!is_recovered || asked_on.is_none_or(by_dates)),
            }
    }
}

/// The parts of one sale that the till has met so far, in any order.
#[derive(Default)]
pub(super) struct Settlement<'a> {
    parts: Vec<Part<'a>>,
    /// Once the price is made up, the refunds that came before that.
    earlier_refunds: Option<Vec<&'a GivenBack>>,
}

impl<'a> Settlement<'a> {
    /// Says whether it is this part that surely makes up the price.
    pub fn add(&mut self, part: Part<'a>, price: Amount, is_rough: IsRough) -> bool {
        self.parts.push(part);
        if self.is_paid() {
            return false;
        }
        self.earlier_refunds = self.make_up(price, is_rough);
        self.is_paid()
    }

    /// Whether it would be paid, were every stamp exact.
    pub fn may_be_paid(&self, price: Amount) -> bool {
        self.make_up(price, &|_| false).is_some()
    }

    /// If the stall has ever held the price, the refunds that came before that.
    fn make_up(&self, price: Amount, is_rough: IsRough) -> Option<Vec<&'a GivenBack>> {
        // What it holds is at a peak just before a refund, or at the end.
        refunds_of(&self.parts).map(Some).chain([None]).find_map(|next| {
            let parts = Vec::from_iter(
                self.parts.iter().filter(|part| next.is_none_or(|it| !part.follows(it, is_rough))),
            );
            let is_earlier = |refund: &&GivenBack| parts.iter().any(|part| part.follows(refund, is_rough));
            let earlier = Vec::from_iter(refunds_of(parts.iter().copied()).filter(is_earlier));
            (net(parts.iter().copied(), earlier.iter().copied()) >= price.into()).then_some(earlier)
        })
    }

    pub fn is_paid(&self) -> bool {
        self.earlier_refunds.is_some()
    }

    /// What the stall holds of the parts, and is not giving back.
    pub fn held(&self) -> i128 {
        net(&self.parts, refunds_of(&self.parts))
    }

    /// The hundredths of this part that have gone back, and are no return of goods.
    pub fn undone(&self, refunds: &[&GivenBack]) -> u64 {
        let is_earlier = |refund: &GivenBack| {
            self.earlier_refunds.as_ref().is_none_or(|all| all.iter().any(|it| it.source == refund.source))
        };
        let undoing = refunds.iter().filter(|it| it.ticks.moved.is_some() && is_earlier(it));
        undoing.map(|it| it.entry.amount.hundredths()).sum()
    }
}

fn refunds_of<'p, 'a: 'p>(
    parts: impl IntoIterator<Item = &'p Part<'a>>,
) -> impl Iterator<Item = &'a GivenBack> {
    parts.into_iter().flat_map(|part| part.refunds.iter().copied())
}

fn net<'p, 'a: 'p>(
    parts: impl IntoIterator<Item = &'p Part<'a>>,
    refunds: impl Iterator<Item = &'a GivenBack>,
) -> i128 {
    let paid: i128 = parts.into_iter().map(|part| i128::from(part.held.taking.amount)).sum();
    paid - refunds.map(|it| i128::from(it.entry.amount)).sum::<i128>()
}

/// What a sale's customer cannot tell from their own payments, in hundredths. They owe the price, less those payments and
/// `by_others`, plus `owed_again`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// What the stall counts of other members' parts. `None` if there has been none.
    pub by_others: Option<u64>,
    /// What has gone back of the customer's own parts before the price was made up. `None` if they have had no refund, or
    /// paid the price at one go.
    pub owed_again: Option<u64>,
    /// What the stall counts of the customer's own parts.
    pub by_customer: u64,
    /// How many parts and refunds it rests on. That only grows, on whichever disk it is counted.
    pub certificates: u32,
    /// Another disk may have seen some of them first.
    pub is_recovered: bool,
}

impl Tally {
    pub(super) fn of(parts: &[&Paid], refunds: &[GivenBack], customer: MemberId) -> Self {
        let mut tally = Self::default();
        for &Paid { taking, undone, was_fetched, .. } in parts {
            let is_its = |it: &&GivenBack| (it.entry.customer, it.entry.seq) == (taking.payer, taking.seq);
            let moved = Vec::from_iter(refunds.iter().filter(is_its).filter(|it| it.ticks.moved.is_some()));
            let counted = taking.amount.hundredths().saturating_sub(*undone);
            if taking.payer != customer {
                tally.by_others = Some(tally.by_others.unwrap_or(0).saturating_add(counted));
            } else {
                tally.by_customer = tally.by_customer.saturating_add(counted);
                if *undone > 0 || !moved.is_empty() && parts.len() > 1 {
                    tally.owed_again = Some(tally.owed_again.unwrap_or(0).saturating_add(*undone));
                }
            }
            tally.certificates += 1 + moved.len() as u32;
            tally.is_recovered |= *was_fetched || moved.iter().any(|it| it.ticks.made_on.is_some());
        }
        tally
    }
}
