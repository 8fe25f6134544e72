//! Which payments count towards a sale, and when they have paid it.
//!
//! A payer with altered firmware can link any order of theirs to any sale, and no till can know that it is the only one
//! with its key. Only the certified order is unique. So every sale has a random number, and is paid only by orders that
//! bear that number as their *tag*.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::Amount;
use serde::{Deserialize, Serialize};

use super::Tick;
use crate::papers::{Order, SaleNumber, Stamp};

/// What a till knew of its own disk as it opened a sale. New sales are `Alone`, `InDoubt` or `FirstTry`. The others asked for
/// no tag: earlier releases saved them, and they keep the rule under which they were opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    /// It held every taking that it ever had.
    Whole,
    /// A forgotten life, or another handset, may have given out the same number.
    InDoubt,
    /// This and the next are [`Self::ByStamps`] as formats 2 and 12 saved it. Those called such a sale paid, and it stays so.
    Unchecked(Time),
    Lacking {
        started_on: Time,
        until: Stamp,
    },
    /// It started at this date by radio. Nothing suggested that it had forgotten any taking, but for those that statements
    /// had counted, none of which is stamped after `until`.
    ByStamps {
        started_on: Time,
        until: Option<Stamp>,
    },
    /// It held every taking, and knew of no other handset with its key.
    Alone,
    /// As [`Self::InDoubt`], but no other disk has had this request.
    FirstTry,
}

/// How the till stood when a sale was opened. It is kept with the sale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaleOpening {
    /// What the till hears afterwards has this tick or a later one.
    pub tick: Tick,
    pub memory: Memory,
}

/// A taking that is put forward for a sale.
pub struct Tender<'a> {
    pub order: &'a Order,
    /// When the till stored its certificate.
    pub certified: Tick,
    pub stamp: Stamp,
    /// Its date, if it may be an old one that the handset had forgotten.
    pub recovered_from: Option<Time>,
    /// Those that have moved money or still may, each with the tick at which it was asked for.
    pub refunds: Vec<(Tick, Amount)>,
}

impl Tender<'_> {
    /// Whether a sum that comes at this tick pays the price, with what the stall still holds of the `earlier` parts.
    /// A refund after that is a return of goods, and leaves nothing owing.
    pub fn makes_up(price: Amount, earlier: &[Self], sum: i128, at: Tick) -> bool {
        let refunds = earlier.iter().flat_map(|it| &it.refunds).filter(|(asked, _)| *asked < at);
        let given_back: i128 = refunds.map(|&(_, amount)| i128::from(amount)).sum();
        earlier.iter().map(|it| it.order.amount()).sum::<i128>() - given_back + sum >= price.into()
    }
}

impl SaleOpening {
    /// `random` must be one that no payer can foresee.
    pub fn number(self, random: u16) -> SaleNumber {
        SaleNumber::new(random, self.asks_for_tag())
    }

    /// For a request that was first tried since the till's start.
    pub fn for_first_try(self) -> Self {
        if self.memory == Memory::InDoubt { Self { memory: Memory::FirstTry, ..self } } else { self }
    }

    fn asks_for_tag(self) -> bool {
        matches!(self.memory, Memory::Alone | Memory::InDoubt | Memory::FirstTry)
    }

    /// Whether the taking was made for the sale with this number, and is no earlier payment.
    pub fn accepts(self, number: SaleNumber, tender: &Tender) -> bool {
        let is_since = |started_on| tender.recovered_from.is_none_or(|date| started_on <= date);
        let is_unseen = match self.memory {
            Memory::Alone | Memory::InDoubt | Memory::FirstTry => number.is_borne_by(tender.order),
            Memory::Whole => true,
            Memory::Unchecked(started_on) => is_since(started_on),
            Memory::Lacking { started_on, until } => is_since(started_on) && until < tender.stamp,
            Memory::ByStamps { started_on, until } => is_since(started_on) && until < Some(tender.stamp),
        };
        is_unseen && self.tick <= tender.certified
    }

    /// For a taking that it does not accept: whether only the stamp speaks against it, which its clerk chose.
    pub fn may_accept(self, tender: &Tender) -> bool {
        !self.asks_for_tag() && self.memory != Memory::Whole && self.tick <= tender.certified
    }

    /// If so, a taking that bears the tag needs no link. Otherwise it may be an honest payment of another sale with that number.
    pub fn goes_by_tag_alone(self) -> bool {
        self.memory == Memory::Alone
    }

    /// If so, the till cannot prove that a payment is new to the account, and must not call the sale paid.
    pub fn goes_by_stamps(self) -> bool {
        matches!(self.memory, Memory::ByStamps { .. })
    }
}
